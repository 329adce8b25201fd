"""Gives waiting seats to workers that have a free slot, and makes their tasks.

A round's seats are tried once as they arrive. Rounds that arrive together share a stretch of the ring, and
so share frames. Seats that find no worker then join one queue for all shards, in order of priority and
weighted share. Each of those rounds has been tried on every worker that is free now, so the queue is looked
at only when another worker comes free, and waiting costs nothing. A bundle never joins it: those of its
rounds that cannot fill all their seats at once go on one by one.

A submitted input is started on the prospect of slots, and has no other chance. So if a higher priority comes
between, its seats wait only until their `patience` ends. Admission sees to it that few are in that position.
"""

import bisect
import itertools
import math
from collections.abc import Hashable, Sequence
from dataclasses import dataclass
from operator import attrgetter

import numpy as np
from msgspec.msgpack import encode
from msgspec.structs import astuple, replace

from tallyhouse import limits
from tallyhouse.gateway.epochs import TAG_SHIFT
from tallyhouse.gateway.outbox import GIVEN, Outbox
from tallyhouse.gateway.presence.leases import Leases
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating import _dealing, overlaps
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.gateway.seating.extras import extra_of, optional_items, resumed, with_source
from tallyhouse.gateway.seating.places import Places
from tallyhouse.gateway.seating.tags import are_several, tags_of
from tallyhouse.gateway.seating.together import may_go_together, seat_together
from tallyhouse.model.fairness import FairShares, Rank
from tallyhouse.model.job import ANY_VERSION, Need
from tallyhouse.timers import ANSWER_S, LONGEST_GRACE_S
from tallyhouse.wire.bitmaps import Bitmap, of_numbers
from tallyhouse.wire.columns import Column
from tallyhouse.wire.mesh import HURRY_S, TICK_S, Claim, Terms, by_bar, job_of
from tallyhouse.wire.worker import PLAIN_ITEMS, Offer

STACK = 9  # tasks in a frame; more would pile aligned jobs onto a few workers, and delay their receipts
STACK_BYTES = 64 << 10  # of inputs; a larger one goes alone
FEW_TIMES = 8  # a submitted round's seats. Of fewer workers, a stack takes only a share of the free slots,
FEW_SHARE = 4  # one in so many, or the last slots would be on too few workers for any round
EARLY_S = 0.025  # before its start, a task must be on its way
LATE_SHARE = 0.25  # of the deadline, after which a worker has not had a fair chance
GAP_S = 0.014  # between dispatches, at most
FRAME_S = 0.00008  # and for each frame of the last, so that a quiet gateway dispatches at once
FRAMES = 3000  # in one dispatch, so that results are read in between,
SENT_BYTES = 16 * limits.MIB  # and bytes of inputs
INTRODUCTION_S = 0.25  # in which leaders say what a worker that has reconnected had answered
IMPATIENT = Rank(-(1 << 30), 0.0)  # ahead of any job's priority

_saved = attrgetter("saved")


@dataclass(slots=True)
class _Charge:
    """The seats of a round that its job has been charged for, and that no worker has been given."""

    priority: int
    weight: float
    seats: int = 0


class Dispatch:
    def __init__(self, roster: Roster, leases: Leases, outbox: Outbox) -> None:
        self.tasks = 0
        self._strained_until = -math.inf
        self.behind_since = math.inf  # from then, every dispatch has had more frames to make than it may
        self._roster, self._leases, self._outbox = roster, leases, outbox
        self._shares = FairShares()
        self._unserved: dict[Assignment, _Charge] = {}
        self._arrived: list[Assignment] = []  # not yet tried
        self._set_aside: list[Assignment] = []  # see `_await_news`
        self._queue: list[Assignment] = []  # tried, and still waiting; in order of rank
        self._tried = np.zeros(len(roster.worker), bool)  # free workers that no round in the queue can use
        self._bench_reviews = 0  # that `_tried` takes account of
        self._available = np.zeros(0, bool)
        self._unfinished = False  # the last dispatch left some free workers untried
        self._next = self._last_return = self._awaiting_until = -math.inf
        self._frames = self._bytes = 0  # of this dispatch
        self._unmatched: set[Hashable] = set()  # panels that need no matching, as far as it has got

    @property
    def wake_at(self) -> float:
        """Tasks that are not yet due wait for enough company to fill a frame."""
        if self._unfinished or len(self._arrived) >= STACK:
            return self._next
        return max(self._next, _due(self._arrived) - self._outbox.spacing_s)

    @property
    def due_at(self) -> float:
        """When some task can wait no longer."""
        return self._next if self._queue else max(self._next, _due(self._arrived) - self._outbox.spacing_s)

    def is_strained(self, now: float) -> bool:
        """Whether seats wait for workers, or a round that may be open took over half of those it could."""
        return bool(self._queue) or now < self._strained_until

    def add(self, round_: Assignment) -> None:
        """Call it whenever the leader has changed a round's waiting seats."""
        if round_.panel and round_.rank is not None and round_.added:
            self._add_to_panel(round_)
        if round_.rank is not None or not round_.waiting:
            # Seats that have yet to be tried would look blocked, and so their slots free for other rounds.
            if round_.is_queued or round_.withdrawn or not round_.waiting:
                round_.note_change()
            return
        if not self._queue and not self._arrived:
            self._shares.idle()
        round_.rank = self._charge(round_, round_.waiting.bit_count() * (1 + len(round_.alike)))
        self._arrived.append(round_)

    def try_all_again(self) -> None:
        self._tried[:] = False

    def run(self, backlogged: Sequence[int], now: float) -> None:
        """A worker whose connection has a backlog is given nothing until that has been sent."""
        if self._set_aside or self._roster.backlog.is_outdated(-math.inf, now):
            self._await_news(now)
        if self._last_return < self._roster.last_return:
            self._last_return = self._roster.last_return
            if any(round_.waiting for round_ in self._queue):
                self._awaiting_until = self._last_return + INTRODUCTION_S
        if now < self.wake_at:
            self.behind_since = math.inf
        if not self._queue and now < self.wake_at:
            return
        roster, top = self._roster, slice(self._roster.top)
        roster.review_benching(now)
        if self._bench_reviews != roster.benching.reviews:
            self._tried[roster.benching.changed_since(self._bench_reviews)] = False
            self._bench_reviews = roster.benching.reviews
        self._available = roster.able() & roster.free(top)
        self._available[[connection for connection in backlogged if connection < roster.top]] = False
        if roster.paused_until:
            roster.paused_until = {each: until for each, until in roster.paused_until.items() if now < until}
            self._available[[each for each in roster.paused_until if each < roster.top]] = False
        if not self._queue:
            self._available[self._outbox.spared] = False
        if now < self._awaiting_until:
            self._await_introductions(now)
        self._tried[top] &= self._available
        self._unfinished = bool(self._queue) and bool((self._available & ~self._tried[top]).any())
        if now < self.wake_at:
            return
        self._frames = self._bytes = 0
        if self._unfinished:
            self._serve_queue(now)
        self._serve_arrivals(now)
        self.behind_since = min(self.behind_since, now) if self._frames >= FRAMES else math.inf
        self._unfinished = self._is_spent and bool(self._queue)
        self._tried[top] = False if self._is_spent else self._available
        self._next = now if self._is_spent else now + min(GAP_S, self._frames * FRAME_S)

    def tidy(self, now: float) -> None:
        """Drop the rounds that have sealed, or need no worker, and review those that still wait."""
        self._queue = [round_ for round_ in self._queue if self._keeps_waiting(round_, now)]
        for round_ in self._queue:
            terms = _terms(round_)
            if round_.zero + terms.patience <= now:
                round_.rank = IMPATIENT
            for need, seats in round_.parts:
                if round_.waiting & seats:
                    claim = Claim(need, terms.priority, is_periodic=terms.patience == math.inf)
                    self._roster.claims.note_waiting(claim, now)
        self._queue.sort(key=_rank)
        self._roster.benching.tidy(now)

    @property
    def _is_spent(self) -> bool:
        return self._frames >= FRAMES or self._bytes >= SENT_BYTES

    def _await_introductions(self, now: float) -> None:
        """A returner may have answered a round that waits here. It pauses, unless one is short of time."""
        if all(round_.due > now + ANSWER_S for round_ in self._unserved):
            self._available &= self._roster.returned_at[: self._roster.top] <= now - INTRODUCTION_S

    def _await_news(self, now: float) -> None:
        """After a freeze, seats that have time wait for the states that others have saved for them since."""
        is_outdated, unhurried = self._roster.backlog.is_outdated, now + LONGEST_GRACE_S + ANSWER_S
        arrived = self._set_aside + self._arrived
        self._set_aside = [
            each
            for each in self._queue + arrived
            if each.terms and each.due > unhurried and is_outdated(each.zero + each.terms.start, now)
        ]
        aside = set(self._set_aside)
        self._arrived = [each for each in arrived if each not in aside]
        self._queue = [each for each in self._queue if each not in aside]

    def _charge(self, round_: Assignment, seats: int) -> Rank:
        terms = _terms(round_)
        self._unserved.setdefault(round_, _Charge(terms.priority, terms.weight)).seats += seats
        return self._shares.rank(job_of(round_.key), terms.priority, terms.weight, seats)

    def _keeps_waiting(self, round_: Assignment, now: float) -> bool:
        """A round that does not is no longer the dispatcher's, and the caller must drop it.

        Its job is let off the seats that it never got, or its debt could grow without bound.
        """
        if not round_.waiting or round_.zero + _terms(round_).due < now:
            round_.rank, round_.is_queued = None, False
            if charge := self._unserved.pop(round_, None):
                self._shares.charge(job_of(round_.key), charge.priority, charge.weight, -charge.seats)
        return round_.rank is not None

    def _add_to_panel(self, round_: Assignment) -> None:
        """Each tag's seats are dealt apart. Workers that could not take the others may take these."""
        self._charge(round_, round_.added.bit_count())
        if round_.is_queued:
            self._tried[:] = False

    def _serve_queue(self, now: float) -> None:
        roster, self._unmatched = self._roster, set()
        freed = self._available & ~self._tried[: roster.top]
        unmet: set[Need] = set()  # by any worker that has come free
        still_waiting, served = [], 0
        for round_ in self._queue:
            if self._is_spent:
                break
            served += 1
            if not self._keeps_waiting(round_, now):
                continue
            is_matched = self._offer_by_matching(round_, now, freed)
            for need, seats in () if is_matched else round_.parts:
                if not round_.waiting & seats or need in unmet:
                    continue
                if roster.unbenched(freed & roster.matches(need), need).any():
                    self._offer([round_], need, seats, now)
                    freed &= self._available
                else:
                    unmet.add(need)
            if round_.seats_each > 1:
                self._offer_further(round_, now, freed)
                freed &= self._available
            if self._keeps_waiting(round_, now):
                still_waiting.append(round_)
            if not freed.any():
                break
        self._queue[:served] = still_waiting

    def _serve_arrivals(self, now: float) -> None:
        arrived, self._arrived, self._unmatched = self._arrived, [], set()
        stacks = _stacks([round_ for round_ in arrived if self._keeps_waiting(round_, now)])[::-1]
        while stacks:
            stack = stacks.pop()
            if self._is_spent or (len(stack) < STACK and _due(stack) - self._outbox.spacing_s > now):
                self._arrived += stack
                continue
            if stack[0].alike:
                stacks += _stacks(self._offer_bundle(stack[0], now))[::-1]
                continue
            rest = [round_ for round_ in stack if not self._offer_by_matching(round_, now, self._available)]
            for need, seats in rest[0].parts if rest else ():
                self._offer(rest, need, seats, now)
            for round_ in stack:
                if round_.seats_each > 1:
                    self._offer_further(round_, now, self._available)
                round_.note_change()
                if self._keeps_waiting(round_, now):
                    round_.is_queued = True
                    bisect.insort(self._queue, round_, key=_rank)

    def _offer_bundle(self, bundle: Assignment, now: float) -> list[Assignment]:
        """Each set of workers takes as many rounds as fit its slots and one frame. Returns what is left."""
        roster, need, keys = self._roster, _terms(bundle).need.untimed, sorted(bundle.keys)
        seats, count = bundle.waiting, bundle.waiting.bit_count()
        while keys and not roster.benching.needs_review:
            if self._is_spent:
                return [bundle]
            turns = roster.next_in_ring(need, self._available)
            if len(turns) < count:
                break
            if len(turns) < 2 * count:
                self._strained_until = max(self._strained_until, bundle.due)
            connections = np.sort(turns[:count])
            size = min(
                self._most_stacked(bundle, count, turns), _dealing.fewest_slots(roster.table, connections)
            )
            some, keys = self._part(bundle, keys[:size]), keys[size:]
            rows = np.frombuffer(self._seat(some, seats, connections, 0, now), GIVEN)
            roster.pass_turn(need, int(turns[count - 1]))
            self._write([some], _for_each_offer(rows, 1 + len(some.alike)), now)
            self._keeps_waiting(some, now)
        return [self._part(bundle, [key]) for key in keys]

    def _most_stacked(self, round_: Assignment, seats: int, turns: Column) -> int:
        """How many such rounds the workers whose turn it is may take together."""
        if _terms(round_).patience == math.inf or not 0 < seats < len(turns) < FEW_TIMES * seats:
            return STACK
        return min(STACK, max(1, _dealing.fewest_slots(self._roster.table, turns[:seats]) // FEW_SHARE))

    def _part(self, bundle: Assignment, keys: list[int]) -> Assignment:
        """With its share of the bundle's charge."""
        some, charge = bundle.part(keys), self._unserved[bundle]
        if some is not bundle:
            some.rank, seats = bundle.rank, some.waiting.bit_count() * len(keys)
            self._unserved[some] = _Charge(charge.priority, charge.weight, seats)
            charge.seats -= seats
        return some

    def _offer_by_matching(self, round_: Assignment, now: float, freed: Column) -> bool:
        """Returns whether it is a panel that needed that. Only the `freed` workers are new to it."""
        if not round_.panel or round_.parts in self._unmatched:
            return False
        tags = tags_of(self._roster, _terms(round_).need)
        if not are_several(tags).any() or not tags[freed].any():
            self._unmatched.add(round_.parts)
            return False
        planned = overlaps.plan(round_, self._roster, tags, self._available)
        for seats, workers in planned or ():
            if len(workers := workers[: self._affordable(round_)]):
                given = self._seat(round_, seats, workers, 0, now)
                self._write([round_], _as_rows([given]), now)
        freed &= self._available
        return planned is not None

    def _offer_further(self, round_: Assignment, now: float, freed: Column) -> None:
        """To workers that have had some of its seats. Only the `freed` workers are new to it."""
        roster, terms = self._roster, _terms(round_)
        frame_tasks = min(STACK, max(1, STACK_BYTES // max(1, len(terms.input))))
        for need, part in round_.parts:
            for bar, seats in by_bar(round_.waiting & part, round_.bars or {}):
                allowed = freed & (tags_of(roster, terms.need) & np.uint64(bar) == 0) if bar else freed
                while round_.waiting & seats and not self._is_spent:
                    available = roster.unbenched(allowed & self._available, terms.need)
                    if not len(turns := roster.next_in_ring(need.untimed, available)):
                        break
                    places = Places(round_.holds, round_.seats_each, roster)
                    filling = places.fill(round_.waiting & seats, turns, frame_tasks)
                    if not (filled := dict(itertools.islice(filling, self._affordable(round_)))):
                        break
                    workers = np.array(list(filled.values()), "i8")
                    given = self._seat(round_, of_numbers(np.array(list(filled))), workers, 0, now)
                    self._write([round_], _as_rows([given]), now)

    def _affordable(self, round_: Assignment) -> int:
        return max(1, (SENT_BYTES - self._bytes) // max(1, len(_terms(round_).input)) + 1)

    def _offer(self, stack: list[Assignment], need: Need, seats: Bitmap, now: float) -> None:
        """Those of these seats that wait in each round, which all have this need."""
        roster, need = self._roster, need.untimed
        turns = roster.next_in_ring(need, self._available)
        if (most := self._most_stacked(stack[0], (stack[0].waiting & seats).bit_count(), turns)) < len(stack):
            self._offer(stack[:most], need, seats, now)
            self._offer(stack[most:], need, seats, now)
            return
        if self._offer_together(stack, need, turns, now):
            return
        given, furthest = [], -1
        for index, round_ in enumerate(stack):
            waiting = round_.waiting & seats
            if 2 * (waiting.bit_count() + round_.size) > len(turns):
                self._strained_until = max(self._strained_until, round_.due)
            places = self._pick(round_, waiting.bit_count(), turns)
            if len(places):
                furthest = max(furthest, int(places[-1]))
                given.append(self._seat(round_, waiting, turns[places], index, now))
        if given:
            roster.pass_turn(need, turns[furthest])
            self._write(stack, _as_rows(given), now)

    def _offer_together(self, stack: list[Assignment], need: Need, turns: Column, now: float) -> bool:
        """New rounds take the same workers, if those have the slots. Returns whether so."""
        roster, most = self._roster, max(round_.waiting.bit_count() for round_ in stack)
        if len(stack) == 1 or 2 * most > len(turns) or not all(map(may_go_together, stack)):
            return False
        if most * sum(len(_terms(each).input) for each in stack) > SENT_BYTES - self._bytes:
            return False
        connections, benching = turns[:most], roster.benching
        free_slots = _dealing.fewest_slots(roster.table, connections)
        if free_slots < len(stack) or benching.needs_review or benching.has_missed(need, connections):
            return False
        for round_ in stack:
            self._note_offer(round_, round_.waiting.bit_count(), now)
        roster.pass_turn(need, int(turns[most - 1]))
        self._write(stack, _as_rows(seat_together(stack, connections, roster, self._available)), now)
        return True

    def _pick(self, round_: Assignment, seats: int, turns: Column) -> Column:
        """The places in `turns` of the first workers that are free, and have had no seat in this round."""
        wanted = min(seats, self._affordable(round_))
        available = self._roster.unbenched(self._available, _terms(round_).need)
        return np.frombuffer(_dealing.pick(self._roster.table, round_.rows, turns, available, wanted), "i8")

    def _seat(
        self, round_: Assignment, waiting: Bitmap, connections: Column, index: int, now: float
    ) -> bytes:
        """Give each of these workers one of these seats. Returns their GIVEN rows."""
        roster, terms = self._roster, _terms(round_)
        is_late, keys, due = (
            self._note_offer(round_, len(connections), now),
            round_.keys,
            round_.zero + terms.due,
        )
        roster.note_tasks(connections, terms.need, keys, due, is_late, now)
        _dealing.count_tasks(roster.table, connections, len(keys), due, self._available)
        given = round_.seat(connections, waiting, index, roster)
        roster.review_benching(now)  # a probe is one task
        return given

    def _note_offer(self, round_: Assignment, workers: int, now: float) -> bool:
        """So many get a task of this round, and of any alike. Returns whether they have too little time."""
        terms, keys = _terms(round_), round_.keys
        is_late = now - round_.zero - terms.start > LATE_SHARE * (terms.due - terms.start)
        is_late |= self._roster.detector.stalled_at > round_.zero + terms.start
        round_.offered_at = now
        round_.offered_late |= is_late
        self._shares.served(_rank(round_))
        self._unserved[round_].seats -= workers * len(keys)
        self._bytes += workers * len(keys) * len(terms.input)
        return is_late

    def _write(self, stack: list[Assignment], given: Column, now: float) -> None:
        self.tasks += len(given)
        offers = [_make_offer(round_, self._outbox.spacing_s, now) for round_ in stack]
        if alike := stack[0].alike:
            offers += [
                replace(offers[0], key=key, input=data) for _, key, data in filter(None, alike.values())
            ]
        if _terms(stack[0]).need.follows:
            offers = list(map(with_source, offers))
        if any(map(_saved, stack)):
            for some, theirs, rows in resumed(stack, offers, given):
                self._send(some, theirs, rows, now)
        else:
            self._send(stack, offers, given, now)

    def _send(self, stack: list[Assignment], offers: list[Offer], given: Column, now: float) -> None:
        parts = [(given, 0)]
        if most := max(map(optional_items, offers)):
            wanted = np.minimum(self._roster.extras.take(given["connection"]), most)
            kinds = range(wanted.min(initial=most), wanted.max(initial=0) + 1)
            parts = [(given[wanted == extras] if len(kinds) > 1 else given, extras) for extras in kinds]
        addresses = []
        for round_ in stack:
            shard, due_ms = round_.shard | round_.tag << TAG_SHIFT, _due_ms(round_, now)
            addresses += [(shard, key, due_ms) for key in round_.keys]
        for rows, extras in parts:
            if len(rows):
                encoded = [
                    (shard, key, encode(astuple(offer)[: PLAIN_ITEMS + extras]), due_ms)
                    for (shard, key, due_ms), offer in zip(addresses, offers, strict=True)
                ]
                self._frames += self._outbox.send_tasks(rows, encoded, now)


def _as_rows(given: list[bytes]) -> Column:
    return np.frombuffer(bytearray().join(given), GIVEN)


def _for_each_offer(rows: Column, offers: int) -> Column:
    """These GIVEN rows of the first offer, and the same for the others."""
    given: Column = rows.view("<u8")[:, None] + (np.arange(offers, dtype="<u8") << 32)
    return given.ravel().view(GIVEN)


def _terms(round_: Assignment) -> Terms:
    assert round_.terms, "a round's terms come with its first seats, and stay while any wait"
    return round_.terms


def _rank(round_: Assignment) -> Rank:
    assert round_.rank
    return round_.rank


def _due(rounds: list[Assignment]) -> float:
    starts = (round_.zero + round_.terms.start if round_.terms else -math.inf for round_ in rounds)
    return min(starts, default=math.inf) - EARLY_S


def _due_ms(round_: Assignment, now: float) -> int:
    return max(0, int((round_.zero + _terms(round_).due - now) * 1000))


def _stacks(rounds: list[Assignment]) -> list[list[Assignment]]:
    """Rounds of one need whose tasks may share a frame, the most deserving first."""
    stacks: list[list[Assignment]] = []
    filling: dict[Hashable, list[Assignment]] = {}
    for round_ in sorted(rounds, key=_rank):
        terms = _terms(round_)
        if round_.alike:
            stacks.append([round_])
            filling.pop(terms.need.untimed, None)
            continue
        kind = (round_.parts, terms.need.follows) if terms.panel else terms.need.untimed
        stack = filling.get(kind, [])
        input_bytes = len(terms.input) + sum(len(_terms(other).input) for other in stack)
        if not stack or len(stack) == STACK or input_bytes > STACK_BYTES:
            stack = filling[kind] = []
            stacks.append(stack)
        stack.append(round_)
    return stacks


def _make_offer(round_: Assignment, spacing_s: float, now: float) -> Offer:
    """The leader takes a hold from seals' times, and allows for a tick but not for a longer spacing."""
    terms, clock = _terms(round_), now - round_.zero
    start_ms = max(0, math.ceil((terms.start - clock) * 1000))

    def after_start_ms(moment: float) -> int:
        return max(0, int((moment - clock) * 1000) - start_ms)

    may_be_hurried = terms.lull - clock > HURRY_S  # or else the round's hurry may have passed already
    return Offer(
        job=terms.job,
        handler=terms.need.handler,
        version=None if terms.need.version == ANY_VERSION else terms.need.version,
        input=terms.input,
        start_ms=start_ms,
        remaining_ms=after_start_ms(terms.due),
        hold_ms=after_start_ms(terms.hold - spacing_s if spacing_s > TICK_S else terms.hold),
        expires_ms=after_start_ms(terms.expires),
        lull_ms=after_start_ms(min(terms.lull, terms.due) if may_be_hurried else terms.due),
        key=terms.key,
        once=terms.once,
        extra=extra_of(terms) if terms.meta or terms.timeout or terms.need.seats_each > 1 else None,
    )
