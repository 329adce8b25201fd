"""The jobs and rounds that a shard keeps in memory."""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import Annotated, Literal, TypeGuard

import numpy as np
from msgspec import Struct, field

from tallyhouse import limits
from tallyhouse.formats.older import Since
from tallyhouse.model.job import ANY_VERSION, JobInfo, JobSpec
from tallyhouse.model.job import UNDECIDED as UNDECIDED
from tallyhouse.model.notes import Amounts, Meta, describe
from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import SealRecord, SourceRound, Trail
from tallyhouse.model.slowdown import Slowdown
from tallyhouse.rounds.replicated.parts.failing import Failing
from tallyhouse.rounds.replicated.parts.following import Followed, Following
from tallyhouse.rounds.replicated.parts.held import Held
from tallyhouse.rounds.replicated.parts.lifetimes import Lifetimes, Raise
from tallyhouse.rounds.replicated.parts.runs import Run
from tallyhouse.rounds.replicated.parts.spool import Spool, Terms
from tallyhouse.rounds.replicated.stamps import Stamps

ERROR_SAMPLES = 3  # of one round
RECENT_ROUNDS = 8
UNCHOSEN = "\0"  # begins the version of some inputs of formats 7 to 9: see versions/unchosen.py

Earlier = Sequence[tuple[int, bytes]]  # a key's earlier rounds, each with its input's hash
FrozenEarlier = tuple[tuple[int, bytes], ...]  # an empty list for each open round would slow the collector


def is_unchosen(version: str | None) -> TypeGuard[str]:
    return version is not None and version.startswith(UNCHOSEN)


def bound_of(version: str | None) -> str | None:
    return UNDECIDED if version == ANY_VERSION or is_unchosen(version) else version


class Saved(Struct, array_like=True, gc=False):
    """A seat's state, and what orders it among others: see notes.py."""

    state: bytes
    attempt: int = -1
    worker: int = 0
    serial: int = 0
    at: float = -math.inf
    made_by: bytes = b""  # if it was restored: the `workers_of` its round then
    replaced: tuple[tuple[int, int], ...] = ()  # the seat's other savers, each with its last serial
    is_ended: Annotated[bool, Since(10)] = False  # its worker no longer had the seat


class Account(Struct, array_like=True, gc=False):
    """What has been counted of one worker's latest spend on a job."""

    number: int
    totals: Amounts
    at: float
    charged: Annotated[int, Since(10)] = 0  # the serial of its latest note with charges


class Queued(Struct, array_like=True, gc=False):
    input: bytes
    key: str | None
    label: bytes  # what a repeated submit is recognised by: its key, or else its request id
    request: bytes = b""  # of the submit that queued it
    input_hash: bytes = b""  # see model.question
    version: str | None = UNDECIDED  # that its caller is bound to, which counts if the job names none
    earlier: FrozenEarlier = ()
    is_withdrawn: bool = False  # by a cancel. It has lost its input, and its key no longer leads to it.
    owners: tuple[bytes, ...] = ()  # the runs that were given it, unless any other caller was
    is_excused: bool = False  # it was restored past the limits on inputs, and its bytes do not count
    meta: Meta | None = None
    saved: dict[int, Saved] | None = None  # by seat, once its round has opened
    is_single: Annotated[bool, Since(10)] = False  # in no backlog, so it starts even with too few workers
    is_chosen: Annotated[bool, Since(10)] = False  # no caller has named its version
    source: Annotated[SourceRound | None, Since(10)] = None  # of a following job, whose `input` has that seal

    @property
    def size(self) -> int:
        """Roughly, in a snapshot."""
        states = sum([len(each.state) for each in self.saved.values()]) if self.saved else 0
        return len(self.input) + states + (limits.META_BYTES if self.meta else 0)

    @property
    def withdrawn(self) -> "Queued":
        label = self.label if self.key is None else b""
        return Queued(b"", self.key, label, b"", self.input_hash, is_withdrawn=True, source=self.source)

    @property
    def withheld(self) -> str | None:
        """Why a follower's input counts as withdrawn, unless that is by its own job's cancel."""
        return self.source.withheld if self.source else None

    @property
    def terms(self) -> Terms:
        return Terms(self.owners, self.version, self.is_single, self.is_chosen)

    @property
    def bound_version(self) -> str | None:
        """For a job that names none. Versions mix only while the job says so."""
        return bound_of(self.version)


class Stretch(Struct, frozen=True, array_like=True, gc=False):
    """Rounds that sealed later than their records allow for: see keeping/."""

    first: int
    last: int
    since: float  # their workers' names were all in history at some time after this
    sealed_from: float
    sealed_by: float
    seals_until: float
    lists_until: float


class Trim(Struct, frozen=True, array_like=True, gc=False):
    """See keeping/trims.py."""

    last: int
    outcomes_until: float
    seq: int  # no record of those rounds has a higher number


class Job(Struct, array_like=True):
    id: int
    name: str
    spec: JobSpec
    first_spec: JobSpec
    state: Literal["running", "paused", "closed", "deleted"]
    input: bytes | None
    next_start: float  # of a periodic job
    queue: list[Queued] = []
    labels: dict[bytes, tuple[int, bytes]] = {}  # the latest round and its input's hash, until that retires
    serials: dict[bytes, int] = {}  # the last change of each recent client
    opened: int = 0
    sealed: int = 0
    retired: int = 0  # the highest round that has left memory
    retire_at: float = 0.0  # by when all of its sealed rounds have
    skipped: int = 0
    unreported_skips: int = 0
    short: int = 0
    partial: int = 0
    recent: list[tuple[str, float]] = []
    last_labels: dict[int, bytes] = {}  # the furthest key and request id in history, by their first byte
    awaits_workers: bool = False  # it was restored, and opens no round until its floor of workers is live
    input_hash: bytes = b""  # of the standing input, once a round has needed it
    closing: bool = False  # it was closed with inputs queued, and runs until the last of them opens
    late_until: float = 0.0  # the end of its sealed rounds' windows for late work
    last_version: str | None = UNDECIDED  # of its latest round that was not short
    needs_in_format_2: tuple[str, ...] | None = None  # if it has changed since: such seals do not say
    stamps: Stamps = field(default_factory=Stamps)
    kept_until: float = math.inf  # when its longest-kept seal expires; unknown if it began before format 4
    has_chosen_start: bool = False  # a driver gave `next_start`, so another period does not move it
    held: bool = False  # by `restore --paused`. Only a resume ends that, and a close abandons nothing for it.
    had_opened: int = 0  # before a restore, which put such rounds back in the queue
    withdrawn: int = 0  # sealed rounds whose inputs were cancelled, counted from format 4
    recent_deadlines: list[float] = []  # of the last of `recent`, likewise
    opened_by_epoch: tuple[tuple[int, int], ...] = ()  # `opened`, as each of the last few epochs ended
    was_cancelled: bool = False  # as a whole, while it awaited workers, so any version's will do
    has_old_default: bool = True  # before format 5, `keep_contributors` was a day if a job did not say
    # A byte for each round after `sealed`, up to the last that has settled: 1 if it has.
    early: bytearray = field(default_factory=bytearray)
    early_count: int = 0  # of those, up to `opened`. A restore leaves the others in the queue, as withdrawn.
    early_labels: dict[bytes, int] = {}  # the latest such round of each key that has an unsettled one too
    latest_due: float = 0.0  # of its rounds' deadlines
    retired_place: int = 0  # the highest `Round.place` that has left memory
    spent: Amounts = {}
    accounts: dict[int, Account] = {}  # by worker, the oldest first
    has_kept_inputs: bool = False  # in any round
    spool: Spool = field(default_factory=Spool)  # the inputs behind `queue`, which are on disk
    timeouts: tuple[tuple[float, bytes], ...] = ()  # of runs whose drivers left early, the soonest first
    has_had_keep: bool = False  # other than its present one, since format 7
    former_lifetimes: Lifetimes = Lifetimes()
    last_settled_unopened: int = 0  # as a withdrawn input can
    stretches: tuple[Stretch, ...] = ()
    failing: tuple[Failing, ...] = ()  # since format 9
    unchosen: tuple[Run, ...] = ()  # only in format 9
    last_of_unknown_keep: int = 0  # rounds up to this one may have opened with any
    slowdown: Slowdown | None = None  # since format 9
    past_budget: int = 0  # tasks that were out as its budget ran out, or dealt after. Since format 10.
    # The versions that have graded it. UNDECIDED stands for any from before format 10, or too long ago.
    graders: tuple[str | None, ...] = (UNDECIDED,)
    chosen: tuple[str | None, ...] = ()  # the versions that its queued inputs may have without naming them
    trims: tuple[Trim, ...] = ()  # the latest is last
    objects: dict[bytes, Held] = {}  # by id, since format 10: see objects/
    following: Following | None = None
    followed: Followed | None = None
    has_beside: bool = False  # any record of beside.py's, since format 10
    arrivals: tuple[tuple[int, float], ...] = ()  # of its unsealed rounds' inputs: see times.py
    untimed: int = 0  # the rounds up to this one were submitted before format 10
    served: tuple[str | None, ...] = ()  # the versions that last were, if known: see replica/served.py
    raises: tuple[Raise, ...] = ()  # since format 10: see keeping/raises.py
    # Spans, from first to last, in which a restore started rounds in front of others that had settled.
    reopened: tuple[tuple[int, int], ...] = ()

    @property
    def trimmed(self) -> int:
        """The rounds up to this one have expired, whatever their records say."""
        return self.trims[-1].last if self.trims else 0

    @property
    def needed_from(self) -> float:
        """Its oldest round that a follower has yet to be fed."""
        return self.followed.needed_from if self.followed else math.inf

    def was_missed(self, number: int) -> bool:
        """Whether some follower may lack a round for this one."""
        return self.followed is not None and self.followed.was_missed(number)

    @property
    def is_owed_inputs(self) -> bool:
        """Whether it is a follower that has more to come from its source."""
        return self.following is not None and not self.following.is_done

    @property
    def submitted(self) -> int:
        return self.opened + len(self.queue) + len(self.spool)

    @property
    def has_queued(self) -> bool:
        return bool(self.queue or self.spool.rows)

    def queued(self, number: int) -> Queued:
        """Of a spooled input, it has only the terms, or that it was withdrawn."""
        if number not in self.spool:
            return self.queue[number - self.opened - 1]
        if terms := self.spool.terms_of(number):
            return Queued(b"", None, b"", **terms._asdict())
        return Queued(b"", None, b"", is_withdrawn=True)

    @property
    def over_budget(self) -> str:
        """Why its budget lets it start no round, or ""."""
        for name, most in self.spec.budget.items() if self.spec.budget else ():
            if (spent := self.spent.get(name, 0)) >= most:
                return f"it has spent {describe(spent)} {name}, and its budget is {describe(most)}"
        return ""

    @property
    def is_halted(self) -> bool:
        """Whether it opens only the rounds that a restore put back."""
        return self.state == "paused" or (self.spec.budget is not None and bool(self.over_budget))

    @property
    def settled(self) -> int:
        """How many rounds have, the sealed ones included."""
        return self.sealed + self.early_count

    @property
    def open_count(self) -> int:
        return self.opened - self.settled

    def has_settled(self, number: float) -> bool:
        place = number - self.sealed - 1
        return place < 0 or (place < len(self.early) and bool(self.early[int(place)]))

    def needs_until(self, number: int, is_of_list: bool = False) -> float:
        """A record of that round lasts at least so long, whatever expiry it was stored with."""
        if number > self.sealed:
            return -math.inf if self.ended and number > self.opened else math.inf
        if number >= self.needed_from and not is_of_list:
            return math.inf
        return self.stretched_until(number, is_of_list)

    def stretched_until(self, number: int, is_of_list: bool = False) -> float:
        """The same for a sealed round, whatever any follower needs."""
        covering = (each for each in self.stretches if each.first <= number <= each.last)
        return max(
            (each.lists_until if is_of_list else each.seals_until for each in covering), default=-math.inf
        )

    def next_unsettled(self, after: int) -> int:
        """For `sealed` or a later round."""
        place = self.early.find(0, after - self.sealed)
        return self.sealed + 1 + place if place >= 0 else max(after, self.sealed + len(self.early)) + 1

    def settle(self, number: int) -> None:
        """If every round before it has settled, it is sealed, with those that were waiting for it."""
        place = number - self.sealed - 1
        if place:
            if place >= len(self.early):
                self.early.extend(bytes(place + 1 - len(self.early)))
            self.early[place], self.early_count = 1, self.early_count + 1
            return
        if not self.early:
            self.sealed = number
            return
        count = min(self.next_unsettled(number) - 1, self.opened) - self.sealed
        del self.early[:count]
        self.sealed, self.early_count = self.sealed + count, self.early_count + 1 - count

    def settle_all(self, numbers: list[int]) -> None:
        """They are in order."""
        first, is_next = self.sealed + 1, numbers[0] == self.sealed + 1
        if others := numbers[is_next:]:
            self.early.extend(bytes(max(0, others[-1] + 1 - first - len(self.early))))
            for number in others:
                self.early[number - first] = 1
            self.early_count += len(others)
        if is_next:
            self.settle(first)

    def labels_for(self, rounds: Iterable[tuple[int, Queued]]) -> dict[bytes, tuple[int, bytes]]:
        """`labels` for these rounds, each with its number, in order."""
        return {
            asked.label: (number, asked.input_hash)
            for number, asked in rounds
            if asked.label and number >= self.early_labels.get(asked.label, 0)
        }

    @property
    def ended(self) -> bool:
        return self.state in ("closed", "deleted")

    @property
    def takes_inputs(self) -> bool:
        return not self.ended and not self.closing

    @property
    def runs(self) -> bool:
        return self.state == "running" and not (self.held or self.is_halted)

    @property
    def to_reopen(self) -> int:
        """Inputs at the head of its queue that stand for open rounds, which no pause or cancel stops."""
        return max(0, self.had_opened - self.opened)

    @property
    def is_free_to_start(self) -> bool:
        """As far as a pause, a hold or its budget goes."""
        return not self.held and (not self.is_halted or self.to_reopen > 0)

    @property
    def may_open(self) -> int:
        """How many more rounds its state and its room let it open."""
        if self.held:
            return 0
        return min(self.room, self.to_reopen) if self.is_halted else self.room

    @property
    def known_graders(self) -> tuple[str | None, ...]:
        is_listed = self.last_version == UNDECIDED or self.last_version in self.graders
        return self.graders if is_listed else (*self.graders, self.last_version)

    @property
    def restored_wait(self) -> str:
        return "it was restored with --paused, and waits to be resumed" if self.held else ""

    @property
    def has_input(self) -> bool:
        return self.has_queued or (self.input is not None and self.spec.every is not None)

    @property
    def most_open(self) -> int:
        most = limits.OPEN_ROUNDS + 1
        if self.spec.every is None:
            most = max(most, min(limits.SUBMITTED_ROUNDS, limits.SUBMITTED_SEATS // self.spec.fanout))
        return most

    @property
    def room(self) -> int:
        """How many more rounds it may have open."""
        most = self.most_open
        if self.spool.rows:
            most = min(most, self.open_count + len(self.queue))
        last = min(self.sealed + limits.UNSEALED_ROUNDS, limits.ROUNDS)
        return max(0, min(most - self.open_count, last - self.opened))

    @property
    def load(self) -> float:
        """Seats a second that it asks for, as far as that is known ahead."""
        return 0.0 if self.ended else load_of(self.spec)

    def may_have_sealed(self, label: bytes) -> bool:
        """Keys often count up, and then a new one is known to be new without a look at history."""
        last = self.last_labels.get(label[0], b"")
        return (len(label), label) <= (len(last), last)

    def note_stored(self, label: bytes) -> None:
        if not self.may_have_sealed(label):
            self.last_labels[label[0]] = label

    def info(self, shard: int, blocked: str = "") -> JobInfo:
        state = "paused" if self.held else self.state
        return JobInfo(
            name=self.name,
            id=self.id,
            shard=shard,
            spec=self.spec,
            state="closed" if state == "deleted" or self.closing else state,
            submitted=self.submitted,
            opened=self.opened,
            sealed=self.sealed,
            settled=self.settled,
            skipped=self.skipped,
            short=self.short,
            partial=self.partial,
            recent=self.recent,
            withdrawn=self.withdrawn,
            recent_deadlines=self.recent_deadlines,
            blocked=blocked,
            spent=self.spent,
            changes=self.stamps.count,
            trimmed=self.trimmed,
        )


class SeatLog(Struct, array_like=True, gc=False):
    """What a new leader must know of an open round's seats, even if their gateways are lost with the old one.

    Seats are wire.bitmaps. leading/seating/attempts.py says what the sets mean.
    """

    zones: dict[str, bytes] = {}  # the seats that have been offered, by their workers' zones
    retries: list[bytes] = []  # item n has the seats that have used up more than n attempts
    unsent: bytes = b""
    version: str | None = UNDECIDED
    numbers: list[bytes] = []  # item n has the seats whose current attempt's number is over n
    outdated: bytes = b""  # seats in `zones` that have not been sent in their current attempt
    redealt: bytes = b""
    reached: bytes = b""
    dropped: bytes = b""
    handed_back: bytes = b""
    drained: bytes = b""
    gone: bytes = b""  # seats whose workers had ended, or were no longer awaited
    awaited: list[tuple[float, bool, bytes]] = []  # since when, and whether their connections had closed
    started: bytes = b""
    excused: bytes = b""
    offers: list[bytes] = []  # item n has the seats that had more than n offers before their latest
    unshared: bytes = b""  # redealt seats whose earlier workers had all let them go
    grace_ends: float | None = None  # once the round has had its quorum, unless its job's `grace` is brief


class Round(Struct, array_like=True, gc=False):
    """Kept from its opening until no late work can come from it. Its results are on its sheet.

    It counts as `sealed` here once its seal is logged, even if that only settles it.
    """

    key: int
    spec: JobSpec  # the job's, when it opened
    asked: Queued  # the input is dropped at the seal
    question: bytes
    started: float
    eligible: int
    skipped: int
    sealed: bool = False
    errors: tuple[str, ...] = ()  # samples, from failed seats
    seats: SeatLog | bytes = b""  # as last logged, until the seal; see Entry.seats
    version: str | None = ANY_VERSION  # of its workers; None is that of a handler that states no version
    stood_still: float = 0.0  # the shard's clock had, for this long in all, when it opened
    pages: int = 0  # of its values that are in history already
    shelved_bytes: int = 0  # of its input, once that has moved to history
    held_s: float = 0.0  # see `held_by`
    is_reviewed: bool = False  # it comes up early for retirement, and goes then if every seat is taken
    has_twin: bool = True  # an earlier round with no key and the same input was in memory when it opened
    stopped_with: int = 0  # once a cancel or a delete has stopped it: the refusal for its further results
    place: int = 0  # among its job's rounds, in the order of settling
    is_whole: bool = False  # its seats were all fresh at its seal, and its detail says so
    trail: Trail | None = None  # until its seal, if it keeps its values
    most_seats: int = 0  # of all its waves. The fan-out in its `spec` is that of those offered so far.
    opening: int = 0  # orders it among the shard's rounds, with its key

    @property
    def next_fanout(self) -> int:
        """With another wave, if it has one left."""
        return max(self.spec.fanout, min(self.most_seats, self.spec.fanout + (self.spec.wave or 0)))

    @property
    def number(self) -> int:
        return self.key & 0xFFFFFFFF

    @property
    def input_bytes(self) -> int:
        return self.shelved_bytes or len(self.asked.input)

    @property
    def seat_log(self) -> SeatLog:
        if isinstance(self.seats, SeatLog):
            return self.seats
        if not self.seats:
            return SeatLog()
        offered = np.unpackbits(np.frombuffer(self.seats, "u1"))  # format 1 has the highest bit first
        return SeatLog({"": np.packbits(offered, bitorder="little").tobytes()})

    def held_by(self, previous: SealRecord, clock: float) -> float:
        """For how long the round before, which seals now, has kept this one open within a longer deadline."""
        overdue_s = max(0.0, previous.elapsed - previous.deadline)
        return clock - overdue_s - self.started if previous.deadline > self.spec.deadline else 0.0

    @property
    def due(self) -> float:
        return self.started + self.spec.deadline

    @property
    def expires(self) -> float:
        """The end of its window for late work."""
        return self.due + self.spec.late_window

    @property
    def may_carry(self) -> bool:
        """Going by its policy alone, as `apply` does. A key's own rounds take none of each other's work."""
        late = self.spec.late
        return not self.stopped_with and (late == "carry" or (late == "auto" and self.asked.key is None))

    @property
    def carries(self) -> bool:
        """Whether its late work could join any round."""
        return self.may_carry and not self.spec.has_one_ballot_each

    @property
    def patience_s(self) -> float:
        """Promise 4's."""
        return self.spec.patience_s

    @property
    def may_take_late_work(self) -> bool:
        """Going by its policy alone too."""
        return self.may_carry and not self.asked.is_withdrawn and (self.spec.late == "carry" or self.has_twin)

    @property
    def may_settle(self) -> bool:
        """Whether no late work can join it, so that it need not wait for its job's earlier rounds."""
        return not self.may_take_late_work or self.spec.has_one_ballot_each

    @property
    def late_refusal(self) -> Code:
        """For a new result once it has sealed, if it does not carry or if every seat has answered."""
        return Code.SEAT_TAKEN if self.may_carry else self.policy_refusal

    @property
    def policy_refusal(self) -> Code:
        """For late work from it or to it, if it does not carry."""
        if self.stopped_with:
            return Code(self.stopped_with)
        return Code.LATE_REFUSED if self.spec.late == "refuse" else Code.OTHER_QUESTION

    def errors_with(self, more: list[str]) -> list[str]:
        return list(dict.fromkeys([*self.errors, *more]))[:ERROR_SAMPLES]


def load_of(spec: JobSpec, extra: int = 0) -> float:
    """Seats a second, with some more for each round."""
    return (spec.fanout + extra) / (spec.every or math.inf)


class OpenSpecs:
    """The definitions of the open rounds, so that nobody need go through those."""

    def __init__(self) -> None:
        self._counts: dict[int, tuple[JobSpec, int]] = {}  # by identity

    def __iter__(self) -> Iterator[JobSpec]:
        return (spec for spec, _ in self._counts.values())

    @property
    def seats(self) -> int:
        return sum(spec.fanout * count for spec, count in self._counts.values())

    def add(self, spec: JobSpec, rounds: int) -> None:
        """A negative number takes some away."""
        if count := self._counts.get(id(spec), (spec, 0))[1] + rounds:
            self._counts[id(spec)] = spec, count
        else:
            self._counts.pop(id(spec), None)
