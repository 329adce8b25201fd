"""The workers behind all of a leader's gateways, and which version of them a round should use."""

import random
from collections import Counter
from collections.abc import Callable, Mapping
from itertools import groupby, takewhile, zip_longest
from operator import attrgetter

from tallyhouse.model.job import ANY_VERSION, UNCHOSEN, UNDECIDED, JobSpec, Need
from tallyhouse.rounds.leading.open_rounds import OpenRound
from tallyhouse.rounds.leading.presence.cells import Cells
from tallyhouse.rounds.leading.presence.gateways import NO_SUPPLY, Session
from tallyhouse.rounds.leading.presence.late_trials import TRIAL_ROUNDS, LateTrial
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.rounds.leading.starting.bad_inputs import BadInputs
from tallyhouse.rounds.leading.starting.setbacks import Setbacks
from tallyhouse.rounds.leading.starting.throttles import Throttles
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.entry import Open
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import OTHER_VERSION_S, Job, Round, is_unchosen
from tallyhouse.rounds.replicated.versions import unchosen
from tallyhouse.wire.mesh import IDLE_BEAT_S, Supply, round_key

RUN_ROUNDS = 256  # a job's latest, among which a run's open ones are looked for

_LIVE, _ABLE = attrgetter("live"), attrgetter("able")


class Fleet:
    """Its answers stand until `recount`, which the leader calls when a supply or a session may change."""

    def __init__(
        self, machine: Machine, sessions: Sessions, surroundings: Surroundings, rng: random.Random
    ) -> None:
        self._machine, self._sessions, self._rng = machine, sessions, rng
        self.cells = Cells(sessions, machine.jobs, surroundings)
        self.bad_inputs = BadInputs()
        self.setbacks = Setbacks(machine.jobs, self.bad_inputs)
        self.throttles = Throttles(machine, self.served, self.bad_inputs)
        self._totals: dict[Need, Supply] = {}
        self._late_trials: dict[int, LateTrial] = {}  # by job
        self._passable_since: dict[int, float] = {}  # by restored job: a later input has had its workers
        self._versions: dict[Need, list[Need]] | None = None

    def recount(self) -> None:
        self._totals, self._versions = {}, None

    def total(self, need: Need) -> Supply:
        if need not in self._totals:
            others, resting = self._sessions.bystanders.set_apart(list(self._sessions))
            if resting.sessions and need not in resting.totals:
                resting.totals[need] = _total(resting.sessions, need)
            self._totals[need] = _total(others, need, resting.totals.get(need))
        return self._totals[need]

    def at_hand(self, spec: JobSpec, need: Need) -> Supply:
        """The part of the total that such a round would be dealt to."""
        cell = self.cells.of(spec, need)
        return _total(cell, need) if cell else self.total(need)

    def consult(
        self, open_round: OpenRound, labels: Labels, is_in_doubt: bool, lacks: bool, clock: float
    ) -> None:
        """Get from bystanders whatever the round is waiting to hear."""
        seats, bystanders = open_round.seats, self._sessions.bystanders
        is_blocked = seats.blocked and not self.cells.of(open_round.round.spec, open_round.need)
        if lacks or is_blocked or (is_in_doubt and labels.unknown & ~seats.taken(self._sessions.outlook)):
            bystanders.recall(clock)
        elif is_in_doubt:
            bystanders.await_horizon(open_round, labels, clock)

    def eligible(self, spec: JobSpec) -> int:
        """The most live workers that one round of such a job could use."""
        return max(self.live_by_version(spec).values(), default=0)

    def live_by_version(self, spec: JobSpec) -> dict[str | None, int]:
        """Of the versions that such a job could use."""
        return {need.version: self._usable(spec, need, _LIVE) for need in self._needs_of(spec)}

    def served(self, job: Job) -> list[str | None]:
        """The versions that have its floor of live workers, or else those that have any."""
        live = self.live_by_version(job.spec) if job.takes_inputs else {}
        at_floor = [version for version in live if live[version] >= job.spec.floor_count]
        return at_floor or [version for version in live if live[version]]

    def for_a_run(
        self, job: Job, graded: Mapping[str | None, tuple[int, int]], others: Counter[str | None]
    ) -> list[str | None]:
        """The served versions, the best first, given how many first keys, keys and others each has graded."""
        sound = [need.version for need in self.sound(job, job.spec)]
        live = self.live_by_version(job.spec)

        def merit(version: str | None) -> tuple[int, ...]:
            works = not self.setbacks.is_broken(job.id, version, self._machine.clock)
            first, every = graded.get(version, (0, 0))
            is_last = version == job.last_version
            return first, every, works, version in sound, others[version], is_last, live[version]

        return sorted(self.served(job), key=merit, reverse=True)

    def is_regathering(self, job: Job, graded: list[str | None]) -> bool:
        """Whether workers may yet be reported who would change which version a call takes.

        `graded` are the versions that have graded its keys, in the order in which it would take them.
        """
        if not job.takes_inputs:
            return False
        if self._is_half_counted(job.spec.need):
            return True
        if not graded:
            return False
        outlook, served = self._sessions.outlook, self.served(job)
        is_blind = outlook.outage or outlook.taking_over
        has_lost_some = self._sessions.may_lack_workers
        lately = self._lately_live(job.spec)
        if not served:
            has_other = any(count for version, count in lately.items() if version != graded[0])
            return is_blind or has_other or (has_lost_some and graded[0] != job.last_version)
        enough = job.spec.floor_count if self.eligible(job.spec) >= job.spec.floor_count else 1
        missing = takewhile(lambda version: version not in served, graded)
        return any(is_blind or has_lost_some or lately[version] >= enough for version in missing)

    def may_regain_rival(self, job: Job) -> bool:
        """Whether a version that is not served may only be reconnecting.

        Where it cannot see, it expects none beside that of the job's last grade, or workers that state none.
        """
        served, lately = self.served(job) or self._at_floor(job.spec), self._lately_live(job.spec)
        if any(count >= job.spec.floor_count for version, count in lately.items() if version not in served):
            return True
        return not self._sessions.knows_fleet and not {None, job.last_version}.issuperset(served)

    def _is_half_counted(self, need: Need) -> bool:
        """As for a moment after its first job is created. A gateway that has gone quiet is left out."""
        lately = max((session.heard for session in self._sessions), default=0.0) - 2 * IDLE_BEAT_S
        return len({session.has_counted(need) for session in self._sessions if session.heard > lately}) > 1

    def _lately_live(self, spec: JobSpec) -> Counter[str | None]:
        """As `live_by_version`, of the last few seconds."""
        sessions, wanted = self._sessions, spec.need.untimed

        def count(need: Need) -> int:
            return sum(session.lately_live(need, sessions.judged_at) for session in sessions)

        known = {need for session in sessions for need in (*session.supply, *session.peaks)}
        needs = [need for need in known if need.version != ANY_VERSION and need.at(ANY_VERSION) == wanted]
        return Counter({need.version: _usable_by(spec, need, count) for need in needs})

    def lacks_floor(self, job: Job) -> bool:
        """Whether it is a restored job whose workers have yet to come, of any version that it awaits."""
        if not job.awaits_workers:
            self._passable_since.pop(job.id, None)
            return False
        live = self.live_by_version(job.spec)
        live[UNDECIDED], spec, now = self.eligible(job.spec), job.spec, self._sessions.judged_at
        floor = (spec.with_seats(min(spec.wave, spec.fanout)) if spec.wave else spec).floor_count
        if live.get(job.awaited_version, 0) >= floor:
            return False
        if any(live.get(version, 0) >= floor for version in job.later_versions):
            return now < self._passable_since.setdefault(job.id, now) + OTHER_VERSION_S
        self._passable_since.pop(job.id, None)
        return True

    def is_away(self, spec: JobSpec, need: Need) -> bool:
        """Whether it lacks its floor of such workers only for want of some that are awaited."""
        need = need.at(ANY_VERSION) if need.version == UNDECIDED else need
        lacking = spec.floor_count - self.total(need).able
        return lacking > 0 and lacking <= self._sessions.awaited(need, spec.patience_s)

    def is_uncounted(self, spec: JobSpec) -> bool:
        """Whether some gateway has yet to say how many workers it has for a new job."""
        need = spec.need.untimed
        return any(need not in session.supply for session in self._sessions)

    def choices(self, job: Job, spec: JobSpec) -> list[Need]:
        """What the workers of the job's next round may have, the best first.

        An input may be bound to a version. Otherwise a submitted one tries that of the job's last grade,
        which is known to work. Next, a job keeps to its last round's while that has room, so that late work
        can join, and is spread over sound versions by their free workers.
        """
        bound = _bound_version(job, 0)
        if is_unchosen(bound):
            bound = self._for_unchosen(job, bound)
        return self.free_choices(job, spec) if bound == UNDECIDED else [spec.need.at(bound)]

    def late_choice(self, job: Job, round_: Round, clock: float) -> Need | None:
        """For a round that opened with no workers. Unchosen ones keep together, and get None in a trial."""
        asked, spec = round_.asked.version, round_.spec
        if not is_unchosen(asked) or job.spec.version is not None:
            return self.free_choices(job, spec)[0]
        live = self._at_floor(spec) or {version: n for version, n in self.live_by_version(spec).items() if n}
        known = unchosen.as_bound(job, asked, round_.number), *self.proven(job, round_.number, asked)
        if proven := [version for version in known if version in live]:
            return spec.need.at(proven[0])
        if (best := self.free_choices(job, spec)[0]).version not in live:
            return best
        trial = self._late_trials.get(job.id)
        if trial is None or trial.began < round_.started:
            jobs = self._machine.jobs
            trial = LateTrial.among(jobs.open_rounds(job), asked, best.version, clock)
            self._late_trials = {id: old for id, old in self._late_trials.items() if id in jobs} | {
                job.id: trial
            }
        is_admitted = trial.admits(round_, list(live), self._machine.open, clock)
        return spec.need.at(trial.version) if is_admitted else None

    def awaits_trial(self, job: Job, opening: int) -> bool:
        """Whether an unchosen input must wait to see a version grade the job's open and opening rounds."""
        if not is_unchosen(asked := _bound_version(job, 0)):
            return False
        if (awaited := self.awaited(job, job.opened + 1, asked)) and self.is_regathering(job, awaited):
            return True
        if not (live := self._at_floor(job.spec)):
            return False
        version, probed = self._for_unchosen(job, asked), unchosen.trying(asked)
        latest = self._machine.jobs.open_rounds(job, after=job.opened - RUN_ROUNDS)
        its_own = (each for each in latest if each.asked.version == asked or each.version == probed)
        if any(each.version not in (version, UNDECIDED) for each in its_own):
            return True  # even silent workers may yet grade them
        has_rival = len(live) > 1 or self.may_regain_rival(job)
        if not has_rival or version in self.proven(job, job.opened + 1, asked):
            return False
        is_other = (round_.version != version for round_ in self._machine.jobs.open_rounds(job))
        return job.open_count + opening >= TRIAL_ROUNDS or any(is_other)

    def _for_unchosen(self, job: Job, asked: str) -> str | None:
        """A version that is known to grade, or else the one to try. UNDECIDED if none has its floor."""
        live = self._at_floor(job.spec)
        sound = [need.version for need in self.sound(job, job.spec)]
        merits = {each: (each in sound, each != job.last_version, count) for each, count in live.items()}
        if (to_try := self._still_tried(job, asked)) == UNDECIDED:
            to_try = max(merits, key=merits.__getitem__, default=UNDECIDED)
        return next((each for each in self.proven(job, job.opened + 1, asked) if each in live), to_try)

    def _still_tried(self, job: Job, asked: str) -> str | None:
        """The version of a run's probes, unless that has since failed the job or left. Then UNDECIDED."""
        if (probed := unchosen.trying(asked)) == UNDECIDED or probed not in self._at_floor(job.spec):
            return UNDECIDED
        return (
            UNDECIDED if self.setbacks.has_failed_since_before(job.id, probed, job.submitted + 1) else probed
        )

    def proven(self, job: Job, number: int, asked: str = UNCHOSEN) -> list[str | None]:
        """The versions that this round's input may take with no trial, the best first.

        The job's last grade shows nothing for a run that began after its version had started to fail.
        """
        if self._still_tried(job, asked) != UNDECIDED:
            return []
        is_failing = self.setbacks.has_failed_since_before(job.id, job.last_version, number)
        return [
            each for each in unchosen.proven(job, asked) if not is_failing or asked == f"{UNCHOSEN}{each}"
        ]

    def awaited(self, job: Job, number: int, asked: str = UNCHOSEN) -> list[str | None]:
        """Those of `proven` that are worth a short wait, as another version would get the input."""
        return self.proven(job, number, asked) if self.served(job) else []

    def _at_floor(self, spec: JobSpec) -> dict[str | None, int]:
        return {version: n for version, n in self.live_by_version(spec).items() if n >= spec.floor_count}

    def free_choices(self, job: Job, spec: JobSpec) -> list[Need]:
        """As `choices`, for a round whose input is bound to no version."""
        needs, last = self._needs_of(spec), self._machine.rounds.get(round_key(job.id, job.opened))
        if spec.version is None and not any(self.total(need).able for need in needs):
            return self._with_no_able_worker(spec, needs) or [spec.need.at(UNDECIDED)]
        if len(needs) == 1:
            return needs

        def merit(need: Need) -> tuple[bool, bool, float]:
            free = self.total(need).free
            is_proven = spec.every is None and need.version == job.last_version
            stays = last is not None and last.version == need.version and free >= spec.fanout
            return is_proven, stays, self._rng.random() ** (1 / (free + 1))

        return sorted(self.sound(job, spec), key=merit, reverse=True)

    def _with_no_able_worker(self, spec: JobSpec, needs: list[Need]) -> list[Need]:
        """Workers that are only benched will be probed, and those that drain may yet bring late work.

        A submitted input has no other round, so it waits for any version unless its job is all for late work.
        """
        are_benched = self.total(spec.need).able  # under any version, for which they are not benched
        expects_late_work = spec.late == "carry" or (spec.late == "auto" and spec.every is not None)
        live = [need for need in needs if self.total(need).live] if are_benched or expects_late_work else []
        return sorted(live, key=lambda need: -self.total(need).live)

    def sound(self, job: Job, spec: JobSpec) -> list[Need]:
        """The versions with enough workers, of those that reach the floor and are not failing the job."""
        able = {need: self._usable(spec, need, _ABLE) for need in self._needs_of(spec)}
        viable = [need for need in able if able[need] >= spec.floor_count] or list(able)
        working = self.setbacks.least_failing(job.id, viable, self._machine.clock)
        enough = min(spec.fanout, max((able[need] for need in working), default=0))
        return [need for need in working if able[need] >= enough]

    def is_sure_choice(self, job: Job, version: str | None) -> bool:
        """Whether `choices` suits an input for this version that is not yet in the job's queue."""
        if version == UNDECIDED or job.spec.version is not None:
            return True
        return [need.version for need in self.free_choices(job, job.spec)] == [version]

    def while_fitting(self, opens: list[Open]) -> list[Open]:
        """`choices` goes by the head of a job's queue, so an input for another version waits to get there."""
        fitting: list[Open] = []
        places: Counter[int] = Counter()
        stopped: set[int] = set()
        for opening, alike in groupby(opens):
            job, count = self._machine.jobs[opening.job], len(list(alike))
            fit = 0 if job.id in stopped else _count_fitting(job, places[job.id], count)
            fitting += [opening] * fit
            places[job.id] += fit
            if fit < count:
                stopped.add(job.id)
        return fitting

    def _usable(self, spec: JobSpec, need: Need, count: Callable[[Supply], int]) -> int:
        return _usable_by(spec, need, lambda part: count(self.total(part)))

    def _needs_of(self, spec: JobSpec) -> list[Need]:
        if spec.version is not None:
            return [spec.need]
        if self._versions is None:
            self._versions = {}
            for need in dict.fromkeys(need for session in self._sessions for need in session.supply):
                if need.version != ANY_VERSION:
                    self._versions.setdefault(need.at(ANY_VERSION), []).append(need)
        return [spec.need.at(need.version) for need in self._versions.get(spec.need.untimed, [])]


def _total(sessions: list[Session], need: Need, more: Supply | None = None) -> Supply:
    """Only gateways that are prompt count toward its free slots."""
    every = [session.offers(need) for session in sessions]
    prompt = [supply for session, supply in zip(sessions, every, strict=True) if session.is_prompt]
    if more is not None:
        every, prompt = [*every, more], [*prompt, more]
    return Supply(
        live=sum(supply.live for supply in every),
        able=sum(supply.able for supply in every),
        free=sum(supply.free for supply in prompt),
        unsure=sum(supply.unsure for supply in every),
        room=tuple(map(sum, zip(NO_SUPPLY.room, *(supply.room for supply in prompt), strict=True))),
        given=sum(supply.given for supply in every),
        excused=sum(supply.excused for supply in every),
        claims=tuple(claim for supply in prompt for claim in supply.claims),
        stalled=sum(supply.stalled for supply in prompt),
        overdue=sum(supply.overdue for supply in prompt),
        held=tuple(map(sum, zip_longest(*(supply.held for supply in every), fillvalue=0))),
        slots=sum(supply.slots for supply in every),
    )


def _usable_by(spec: JobSpec, need: Need, count: Callable[[Need], int]) -> int:
    """Workers. For a panel, it is under the job's floor if any tag's workers are under theirs."""
    workers = count(need)
    if not spec.panel:
        return workers
    tags = [(count(need.of(tag)), part) for tag, part in spec.by_tag.items()]
    if any(theirs < part.floor_count for theirs, part in tags):
        return min(workers, sum(min(theirs, part.floor_count) for theirs, part in tags))
    return min(workers, sum(min(theirs, part.fanout) for theirs, part in tags))


def _count_fitting(job: Job, place: int, count: int) -> int:
    """Of so many inputs from this place in its queue: those before the first that its head is unlike."""
    versions = [each.version for each in job.queue[place : place + count]]
    if versions and versions.count(job.queue[0].version) == count:
        return count
    unlike = (n for n in range(count) if _bound_version(job, place + n) != _bound_version(job, 0))
    return next(unlike, count)


def _bound_version(job: Job, place: int) -> str | None:
    """Of the input at this place in its queue. The job's own version overrides any."""
    if job.spec.version is not None or place >= len(job.queue):
        return UNDECIDED
    queued = job.queue[place]
    return queued.version if is_unchosen(queued.version) else queued.bound_version
