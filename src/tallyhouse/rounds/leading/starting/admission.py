"""Promise 3: when a submitted input starts. Its deadline counts from then, so it waits here for busy slots.

Jobs that need the same workers stand in one line, by priority and weighted share. The job at its head starts
a round as soon as one of these holds:

- Its quorum of workers have a slot free, besides those for rounds that have just started. Only workers that
  exist are counted, so with too few alive a single submit starts, and seals short on time.
- Its recent rounds had time to spare, and few seats are waiting. A short queue at gateways
  keeps slots from idling between tasks. Beside periodic seats it is one for each worker, since gateways can
  give a job its priority and its share only while some of its seats are there.
- Others have taken, since it came to the head, as many slots as it would have had to wait for in that queue.
  That counts only once enough workers for its quorum have had a slot come free meanwhile.
- It can save free slots no longer, a lower priority would take them, and its own open rounds will free the
  rest in time. Its seats then wait at gateways, which give each slot to the highest priority.

Workers that are awaited do exist, and the job's open rounds have their slots. So while its floor needs them,
it has no more rounds start. Otherwise its whole queue would, and their deadlines would pass in line.

A job with a panel starts when one of them holds for each of its tags. Only the first counts while a job in
another line is ahead of it: see rivals.py.

A job behind the head passes it when its own slots are free. Those that the head could use are first saved up
for it, for SAVE_S whatever its priority. Jobs that pass count among the others, so they cannot keep it
waiting for ever.

A job stands aside, and saves no slots, while its rate or its throttle holds it back (throttles.py), or while
its backlog lacks workers or a version (versions.py).
"""

import bisect
import heapq
import itertools
import math
from collections import Counter
from collections.abc import Callable
from operator import attrgetter

from msgspec.structs import replace

from tallyhouse.model.fairness import Rank
from tallyhouse.model.job import ANY_VERSION, UNDECIDED, JobSpec, Need
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.quiet_rounds import Demand
from tallyhouse.rounds.leading.starting import rivals
from tallyhouse.rounds.leading.starting.arrears import Arrears
from tallyhouse.rounds.leading.starting.budgets import Budgets
from tallyhouse.rounds.leading.starting.capacity import cost_of, memory_refusal, parts_of
from tallyhouse.rounds.leading.starting.line import SAVE_S, Line
from tallyhouse.rounds.leading.starting.memory import Memory
from tallyhouse.rounds.leading.starting.overload import Overload
from tallyhouse.rounds.leading.starting.rivals import ALONE, UNSEEN, Announcer, Crowd, Rival
from tallyhouse.rounds.leading.starting.schedule import may_start
from tallyhouse.rounds.leading.starting.slots import (
    QUEUE_S,
    are_waves_crowded,
    has_room,
    has_slots_to_spare,
    has_spare_time,
    has_waited_enough,
    needed_of,
    seats_lacking,
)
from tallyhouse.rounds.leading.starting.team_shares import TeamShares
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.entry import Open
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.calls import Submit
from tallyhouse.wire.mesh import Claim, Supply

ENTRY_OPENS = 200  # rounds, or panels' tags
SMALL_SEATS = 16
SMALL_OPENS = 4  # of so few seats, opened together, that count as one of those
TURNS = 2  # at least, that each job in line has in one entry's openings
NEWS_S = 0.1  # in which a new line's rivals hear of it, and it of their last starts
PASS_GAP_S = 0.0002  # between looks behind a line's head, for each job in it, which bounds the work


class Admission:
    """For each entry, call `begin`, then `open_queued`, and then `open_at_once` for each new input."""

    def __init__(
        self,
        machine: Machine,
        fleet: Fleet,
        overload: Overload,
        arrears: Arrears,
        memory: Memory,
        budgets: Budgets,
        surroundings: Surroundings,
        must_wait: Callable[[JobSpec, float], bool],
    ) -> None:
        self._memory = memory
        self._arrears, self._budgets, self._surroundings = arrears, budgets, surroundings
        self._jobs, self._fleet, self._overload, self._must_wait = machine.jobs, fleet, overload, must_wait
        self._lines: dict[Need, Line] = {}
        self._shares = TeamShares(machine, self._lines)
        self._places: dict[int, int] = {}  # of the jobs in line; a line skips any other entry for a job
        self._serials = itertools.count()
        self._aside: set[int] = set()  # jobs that are out of line for now: see `_stands_aside`
        self._cancelled: set[int] = set()  # jobs whose next inputs were withdrawn
        self._demand: dict[Need, Demand] = {}
        self._started = 0.0  # the virtual time of the last round that any line started
        self._opened = self._clock = 0.0
        self._opened_by_job: Counter[int] = Counter()
        self._announcer = Announcer()
        self._rivals: dict[tuple[Need, Need], list[Rival]] = {}  # in this entry, by line and need

    @property
    def has_jobs(self) -> bool:
        return bool(self._lines or self._aside or self._cancelled)

    def review(self, job: Job) -> None:
        spec = job.spec
        if (spec.every is None or not may_start(job)) and job.queue and job.queue[0].is_withdrawn:
            self.withdraw(job.id)
            if job.room > 0:
                self._cancelled.add(job.id)
            return
        if job.id in self._aside:
            return
        if job.id in self._places or spec.every is not None or not may_start(job) or job.room <= 0:
            return
        self._join(self._lines.setdefault(spec.need.untimed, Line(started=self._started)), job)

    def withdraw(self, job_id: int) -> None:
        """For a job whose definition or state has changed. Review it afterwards."""
        self._places.pop(job_id, None)
        self._aside.discard(job_id)
        self._cancelled.discard(job_id)

    def charge_wave(self, job: Job) -> None:
        """One of its rounds has gone on to another."""
        if line := self._lines.get(job.spec.need.untimed):
            self._charge(line, job, self._first_seats(job.spec))

    def begin(self, demand: dict[Need, Demand]) -> None:
        self._demand, self._opened, self._opened_by_job = {}, 0, Counter()
        self._rivals = {}
        for need, part in demand.items():
            self._demand.setdefault(need.untimed, Demand()).add(part)

    def open_queued(self, clock: float) -> list[Open]:
        self._clock = clock
        self._shares.begin(self._opened_by_job, clock)
        for job in [self._jobs[job_id] for job_id in self._aside]:
            if not self._stands_aside(job, clock):
                self._aside.remove(job.id)
                self.review(job)
        opens: list[Open] = []
        for need, line in sorted(self._lines.items(), key=lambda item: item[1].started):
            self._measure_flows(need, line, clock)
            opens += self._serve_in_order(line, clock)
            if len(line.jobs) > 1 and clock >= line.pass_at:
                opens += self._serve_past_head(line, clock)
            if not line.jobs and not self._lingers(line):
                del self._lines[need]
            if self._opened >= ENTRY_OPENS:
                break
        opens += self._open_withdrawn(clock)
        claims = [claim for line in self._lines.values() for claim in line.claims]
        is_due = self._announcer.is_due(
            claims, any(line.is_contested for line in self._lines.values()), clock
        )
        if self._fleet.cells.follow(claims, clock) or is_due:
            self._fleet.cells.tell(claims)
        return opens

    def open_at_once(self, job: Job, call: Submit | None, clock: float) -> Open | None:
        """For a round that can open in the entry that submits it, or with no call, that feeds it."""
        spec = job.spec
        if spec.every is not None or not job.runs or spec.need.untimed in self._lines:
            return None
        if job.id in self._aside or job.id in self._cancelled or self._stands_aside(job, clock):
            return None
        if opening := self._open(job, self._fleet.versions.choices_at_once(job, call), Line(), clock):
            self._opened_by_job[job.id] += 1
        return opening

    def _measure_flows(self, need: Need, line: Line, clock: float) -> None:
        head = self._jobs.get(line.claims[0].job) if line.claims else None
        if head and self._fleet.cells.of(head.spec, line.claims[0].need):
            line.flows[""].measure(self._fleet.at_hand(head.spec, line.claims[0].need), clock)
            return
        for tag, part in _parts(need):
            line.flows[tag].measure(self._fleet.total(part), clock)

    def _stands_aside(self, job: Job, clock: float) -> bool:
        """Whether it waits for anything but slots: memory, disk, its leader, workers, budget or pace."""
        if max(self._budgets.rounds_left(job), job.to_reopen) <= self._opened_by_job[job.id]:
            return True
        if memory_refusal(self._jobs, job, self._opened_by_job[job.id]) or self._arrears.holds(job):
            return True
        if not self._memory.rounds_left(job, self._opened_by_job[job.id]) or self._surroundings.disk_refusal(
            job
        ):
            return True
        if job.spec.rate and self._has_many_waiting(job):
            return True
        return self._fleet.versions.holds(job) or self._fleet.throttles.holds(job, clock)

    def _has_many_waiting(self, job: Job) -> bool:
        """They may all start at once, as when a hung call ends, so its rate allows only a short queue."""
        waiting = sum(demand.rated.get(job.id, 0) for demand in self._demand.values())
        return waiting >= max(job.spec.fanout, (job.spec.rate or 0) * QUEUE_S)

    def _open_withdrawn(self, clock: float) -> list[Open]:
        """Such rounds need no workers, so they open even in a paused job. It is reviewed again after."""
        opens: list[Open] = []
        while self._cancelled and len(opens) < ENTRY_OPENS:
            job = self._jobs[self._cancelled.pop()]
            withdrawn = itertools.takewhile(
                attrgetter("is_withdrawn"), job.queue[: min(job.room, ENTRY_OPENS)]
            )
            opens += [
                Open(job.id, clock, 0, UNDECIDED, is_unscheduled=bool(job.spec.every)) for _ in withdrawn
            ]
        return opens

    def _join(self, line: Line, job: Job) -> None:
        spec = job.spec
        rank = line.shares.rank(job.id, spec.priority, spec.weight, 0)  # it pays when it starts a round
        place = self._places[job.id] = next(self._serials)
        heapq.heappush(line.jobs, (rank, place, job.id))

    def _serve_in_order(self, line: Line, clock: float) -> list[Open]:
        opens: list[Open] = []
        while line.jobs:
            rank, place, job_id = line.jobs[0]
            if self._places.get(job_id) != place:
                line.pop_head()
                continue
            job = self._jobs[job_id]
            if self._stands_aside(job, clock):
                line.pop_head()
                del self._places[job_id]
                self._aside.add(job_id)
            elif opening := self._open(job, choices := self._fleet.versions.choices(job), line, clock):
                count = 1 + (self._open_more(job, choices[0], line) if len(choices) == 1 else 0)
                opens += [opening] * count
                line.pop_head()
                self._rejoin(line, job, rank, count)
            else:
                self._claim(line, job, choices[0], clock)
                break
        return opens

    def _claim(self, line: Line, head: Job, need: Need, clock: float) -> None:
        """For a head that has to wait. It saves all the slots that it is short of, and enough of others."""
        priority, turn, specs = head.spec.priority, line.turn(line.jobs[0][0]), _specs(head)
        parts = [(tag, part, self._supply(head, specs[tag], part)) for tag, part in _parts(need)]
        if any(supply.free for *_, supply in parts):
            line.saving_since = min(line.saving_since, clock)
            line.free_since = min(line.free_since, clock)
        else:
            line.free_since = math.inf
        others = [rival for _, part, _ in parts for rival in self._rivals_of(head, part)]
        line.is_contested, line.claimed_since = bool(others), min(line.claimed_since, clock)
        is_weighed = others or self._fleet.cells.are_allowed
        weight = self._waiting_weight(line, priority) if is_weighed else head.spec.weight
        if any(supply.claims for *_, supply in parts):
            line.set_stride(line.jobs[0][0], rivals.team_stride(Claim(need, priority, weight=weight), others))
            demands = [self._demand.get(part.untimed, Demand()) for _, part, _ in parts]
            self._shares.measure(head, others, demands, sum(supply.room[-1] for *_, supply in parts))
        line.claims, held = [], self._shares.held(head) if line.stride else 0.0
        for tag, part, supply in parts:
            demand = self._demand.get(part.untimed, Demand())
            is_short = seats_lacking(specs[tag], supply, demand, supply.room) > 0
            enough = min(specs[tag].fanout, supply.seats) + math.ceil(line.flows[tag].turnover * QUEUE_S)
            slots = rivals.ALL_SLOTS if is_short else enough
            saves = slots if line.is_saving(clock) else 0
            seats = needed_of(specs[tag], supply) if is_short or saves else 0
            claim = Claim(part, priority, head.id, turn, line.lead(head.spec), saves, weight, seats)
            line.claims.append(self._with_demand(replace(claim, held=held)))

    def _with_demand(self, claim: Claim) -> Claim:
        demand = self._demand.get(claim.need.untimed, Demand())
        return replace(claim, untried=demand.untried, blocked=demand.blocked)

    def _lingers(self, line: Line) -> bool:
        """For one with no jobs left. Its rivals must know of its last seats until those have workers."""
        claims = (self._with_demand(replace(claim, saves=0, seats=0)) for claim in line.claims)
        line.claims = [claim for claim in claims if claim.untried or claim.blocked]
        last = self._jobs.get(line.claims[0].job) if line.claims and line.is_contested else None
        return last is not None and bool(last.open_count or self._opened_by_job[last.id])

    def _waiting_weight(self, line: Line, priority: int) -> float:
        specs = (self._jobs[job].spec for _, place, job in line.jobs if self._places.get(job) == place)
        return sum(spec.weight for spec in specs if spec.priority == priority)

    def _rivals_of(self, job: Job, need: Need) -> list[Rival]:
        """`need` is that of some of its seats."""
        supply, own_line = self._fleet.at_hand(job.spec, need), job.spec.need.untimed
        if supply.claims and (own_line, need) not in self._rivals:
            self._rivals[own_line, need] = [
                rival for rival in rivals.rivals_in(supply) if not self._is_of_line(rival.claim, own_line)
            ]
        return self._rivals.get((own_line, need), [])

    def _is_of_line(self, claim: Claim, line: Need) -> bool:
        return claim.job in self._jobs and self._jobs[claim.job].spec.need.untimed == line

    def _standing(
        self, job: Job, need: Need, line: Line | None, needed: int, more: tuple[int, int] = (0, 0)
    ) -> tuple[list[Rival], Crowd]:
        """The rivals that are ahead of it, and what they all may take, after `more` rounds and their seats.

        A head waits its turn only once its rivals can see its claim, by which they catch up with it.
        One whose claim was left out among many keeps its own clock near theirs.
        """
        others, spec, untried = self._rivals_of(job, need), job.spec, self._demand[need.untimed].untried
        untried += more[1]
        if not others and line and line.stride and not self._is_seen(job, need):
            return [], UNSEEN
        if not others:
            return [], self._unheard_of(job, need, untried, needed)
        turn, lead = -math.inf, 0.0
        if line and line.jobs:
            rank = line.jobs[0][0]
            line.catch_up(rank, rivals.front_turn(others, spec.priority))
            if self._is_seen(job, need):
                turn, lead = line.turn(rank) + more[1] / spec.weight, line.lead(spec)
            elif any(rival.claim.team for rival in others) and not self._is_new(job):
                lead = line.lead(spec)
                turn = min(line.turn(rank), rivals.last_turn(others, spec.priority) + 2 * lead)
                line.advance(rank, turn - line.turn(rank))
        place = turn if lead and not self._is_new(job) else math.inf
        own = Claim(need, spec.priority, job.id, place, untried=untried, seats=needed)
        others = self._shares.in_order(job, own, others)
        return rivals.ahead_of(others, spec.priority, turn, lead), rivals.crowd_of(others, own)

    def _unheard_of(self, job: Job, need: Need, untried: int, needed: int) -> Crowd:
        """Until a line's claim comes back alone, every other shard may be starting as much as this one."""
        if not self._is_new(job) or self._is_seen(job, need):
            return ALONE
        seats = (untried + (0 if has_spare_time(job) else needed)) * (self._surroundings.place[1] - 1)
        return Crowd(seats, seats)

    def _is_seen(self, job: Job, need: Need) -> bool:
        claims = self._fleet.total(need).claims
        return any(self._is_of_line(claim, job.spec.need.untimed) for claim, _ in claims)

    def _is_new(self, job: Job) -> bool:
        line = self._lines.get(job.spec.need.untimed)
        return line is None or self._clock < line.claimed_since + NEWS_S

    def _serve_past_head(self, line: Line, clock: float) -> list[Open]:
        """The jobs behind the head are served in their own order, for as long as any has free slots."""
        opens: list[Open] = []
        line.pass_at = clock + PASS_GAP_S * len(line.jobs)
        still_waiting = [heapq.heappop(line.jobs)]
        head = self._jobs[still_waiting[0][-1]]
        wanted = self._fleet.versions.choices(head)
        while line.jobs:
            rank, place, job_id = heapq.heappop(line.jobs)
            if self._places.get(job_id) != place:
                continue
            job = self._jobs[job_id]
            is_overdue = job.spec.priority < head.spec.priority and clock >= line.free_since + SAVE_S
            saved = wanted if line.is_saving(clock) and not is_overdue else []
            if opening := self._pass(job, saved, clock):
                opens.append(opening)
                self._rejoin(line, job, rank)
            else:
                still_waiting.append((rank, place, job_id))
        line.jobs = sorted(still_waiting)
        return opens

    def _rejoin(self, line: Line, job: Job, rank: Rank, count: int = 1) -> None:
        """After it has opened so many rounds, if it can open another."""
        spec = job.spec
        line.shares.served(rank)
        self._shares.occupancy.started(spec, count)
        self._charge(line, job, count * self._first_seats(spec))
        self._started = max(self._started, line.started)
        line.started = self._started + count * cost_of(spec) / spec.weight
        del self._places[job.id]
        self._opened_by_job[job.id] += count
        if self._opened_by_job[job.id] < min(len(job.queue), job.may_open):
            self._join(line, job)

    def _first_seats(self, spec: JobSpec) -> int:
        """Those that a round gets as it starts."""
        seats = min(spec.wave or spec.fanout, spec.fanout)
        return min(seats, max(self._fleet.able(spec).values(), default=0)) or seats

    def _charge(self, line: Line, job: Job, seats: int) -> None:
        line.advance(Rank(-job.spec.priority, 0.0), seats * line.stride)
        line.shares.charge(job.id, job.spec.priority, job.spec.weight, seats)

    def _pass(self, job: Job, saved: list[Need], clock: float) -> Open | None:
        choices = self._fleet.versions.choices(job)
        choices = [need for need in choices if not any(_share_workers(need, other) for other in saved)]
        if not choices or self._stands_aside(job, clock):
            return None
        return self._open(job, choices, None, clock)

    def _open(self, job: Job, choices: list[Need], line: Line | None, clock: float) -> Open | None:
        """`line` is the one that the job heads. Without one, it starts only on slots that are free."""
        specs, number = _specs(job), job.opened + self._opened_by_job[job.id] + 1
        if self._opened >= ENTRY_OPENS or self._must_wait(job.spec, clock):
            return None
        if self._overload.holds_back(job.spec):
            return None
        open_count = job.open_count + self._opened_by_job[job.id]
        for need in choices:
            wants, may_open = [], True
            for tag, part in _parts(need):
                supply = self._supply(job, specs[tag], part)
                demand = self._demand.setdefault(part.untimed, Demand())
                wants.append((demand, min(specs[tag].fanout, supply.seats)))
                ahead, crowd = self._standing(job, part, line, needed_of(specs[tag], supply))
                if open_count and (
                    self._fleet.is_away(specs[tag], part) or are_waves_crowded(specs[tag], supply, open_count)
                ):
                    may_open = False
                elif ahead:
                    may_open &= has_slots_to_spare(job, specs[tag], supply, demand, crowd, ahead)
                elif not has_room(job, specs[tag], supply, demand, crowd, line.flows[tag] if line else None):
                    may_open &= line is not None and (
                        has_waited_enough(specs[tag], supply, demand, crowd, line.flows[tag], clock)
                        or self._takes_what_it_saved(job, part, crowd, line, clock)
                    )
            if may_open:
                for demand, seats in wants:
                    demand.rounds, demand.untried = demand.rounds + 1, demand.untried + seats
                self._opened += parts_of(job.spec)
                self._overload.started(job.spec)
                seats = sum(seats for _, seats in wants)
                self._arrears.values.started(job, seats)
                self._memory.started(job, seats, number - job.opened)
                self._fleet.throttles.started(job, number, clock)
                return Open(job.id, clock, self._fleet.total(need).live, need.version)
        return None

    def _open_more(self, job: Job, need: Need, line: Line) -> int:
        """How many small rounds a head opens with the one that it just has: its part of those that fit."""
        spec, opened = job.spec, self._opened_by_job[job.id] + 1
        supply, demand = self._supply(job, spec, need), self._demand.get(need.untimed)
        claims = [rival.claim for rival in self._rivals_of(job, need)]  # some are for its own waiting seats
        heads = [claim for claim in claims if claim.job]
        is_outranked = any(claim.priority > spec.priority for claim in claims)
        has_other_teams = any(line.stride or claim.team or claim.need.team != need.team for claim in heads)
        is_plain = spec.fanout <= SMALL_SEATS and not (spec.panel or is_outranked or has_other_teams)
        if demand is None or not is_plain:
            return 0
        if self._fleet.throttles.paces(job) or self._fleet.is_away(spec, need):
            return 0
        seats, room = min(spec.fanout, supply.seats), (ENTRY_OPENS - self._opened) * SMALL_OPENS
        left = min(len(job.queue), job.may_open, self._budgets.rounds_left(job)) - opened
        room = min(room, self._memory.rounds_left(job, opened))
        most = int(min(left, room, self._overload.bulk_openings(spec), self._arrears.values.rounds_left(job)))

        def is_too_many(count: int) -> bool:
            before = Demand(demand.rounds + count, demand.untried + count * seats, demand.blocked)
            ahead, crowd = list[Rival](), self._unheard_of(job, need, before.untried, seats)
            if heads:
                ahead, crowd = self._standing(
                    job, need, line, needed_of(spec, supply), (count, count * seats)
                )
            if ahead:
                fits = has_slots_to_spare(job, spec, supply, before, crowd, ahead)
            else:
                fits = has_room(job, spec, supply, before, crowd, line.flows[""])
            return not fits or bool(memory_refusal(self._jobs, job, opened + count))

        sharers = max(len(line.jobs), len(self._lines), 1 + len(heads))
        parts = TURNS * sharers if sharers > 1 else 1
        if most < parts or is_too_many(parts - 1):
            return 0
        count = bisect.bisect_left(range(most), True, key=is_too_many) // parts
        demand.add(Demand(count, count * seats))
        self._opened += count / SMALL_OPENS
        if count:
            self._overload.started(spec, count)
            self._arrears.values.started(job, seats, count)
            self._memory.started(job, seats, opened + count)
        return count

    def _supply(self, job: Job, spec: JobSpec, need: Need) -> Supply:
        """Once a round has waited in vain for stalled workers, they count as overdue if its floor allows."""
        supply = self._fleet.at_hand(job.spec, need)
        if supply.stalled > supply.overdue and _ran_out_of_time(job):
            is_spared = supply.able - supply.stalled >= spec.workers_for(spec.floor_count)
            return replace(supply, overdue=supply.stalled) if is_spared else supply
        return supply

    def _takes_what_it_saved(self, head: Job, need: Need, crowd: Crowd, line: Line, clock: float) -> bool:
        demand = self._demand[need.untimed]
        waiting = demand.blocked + demand.untried + crowd.blocked + crowd.wanting
        if line.is_saving(clock) or waiting or not _frees_slots_in_time(head):
            return False
        in_line = (-rank.negated_priority for rank, _, _ in line.jobs)
        elsewhere = (rival.claim.priority for rival in self._rivals_of(head, need))
        return min(itertools.chain(in_line, elsewhere)) < head.spec.priority


def _parts(need: Need) -> list[tuple[str, Need]]:
    """The needs of a round's seats, each under its tag in the panel, or under "" if there is none."""
    return [(tag, need.of(tag)) for tag in need.panel] or [("", need)]


def _specs(job: Job) -> dict[str, JobSpec]:
    """Under the same tags. With time to spare, a round's later waves can wait for their slots."""
    spec = job.spec
    if spec.wave and spec.seats_per_worker == 1 and has_spare_time(job):
        return {"": spec.with_seats(min(spec.wave, spec.fanout))}
    return spec.by_tag if spec.panel else {"": spec}


def _share_workers(need: Need, other: Need) -> bool:
    """For needs of one line, which have the same handler and tags."""
    return need.version == other.version or ANY_VERSION in (need.version, other.version)


def _ran_out_of_time(job: Job) -> bool:
    return any(status != "complete" and took >= job.spec.deadline for status, took in job.recent[-1:])


def _frees_slots_in_time(job: Job) -> bool:
    """Whether a round could wait for the slots of the job's open ones, which are at least SAVE_S old."""
    if not job.recent or job.opened == job.sealed:
        return False
    return 2 * min(took for _, took in job.recent) - SAVE_S <= job.spec.deadline
