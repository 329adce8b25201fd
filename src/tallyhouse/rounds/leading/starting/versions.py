"""Which version grades a job's inputs, and whether the next input has the workers to start.

A version is **served** while the job's floor of its workers is live, leaving out those that drain.

**An input that names no version takes the only one served, or the only served one that has graded the job.**
If that leaves several, nothing is guessed: a call is refused, and a queued input stays queued.

**While none is served, only the rounds of a version that last was can answer such an input:** see `present`.
The log may be a moment behind, so the leader must also be sure that none is: see `may_hide_rival`.

**The inputs of a backlog stay queued until their version is served.** A single submit starts all the same.
They also wait while too many of those workers are benched. One that is due a probe is not, so that wait ends.

A round that has to start now, as a periodic one does, takes the best that it can get: see `free_choices`.
"""

import random
import shlex
from collections import Counter
from collections.abc import Collection, Sequence
from itertools import groupby, takewhile

from msgspec.structs import replace

from tallyhouse.errors import Conflict
from tallyhouse.model.job import NO_VERSION, UNDECIDED, JobSpec, Need, describe_version
from tallyhouse.rounds.leading.presence.fleet_counts import FleetCounts
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tallyhouse.rounds.leading.starting.setbacks import Setbacks
from tallyhouse.rounds.replicated.entry import Open
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.text import counted
from tallyhouse.wire.calls import Submit
from tallyhouse.wire.mesh import round_key

Version = str | None  # None is that of workers that state none


def candidates(served: list[Version], graders: Collection[Version]) -> list[Version]:
    """The rule. A version is chosen only if it is the one that this leaves."""
    return [version for version in served if version in graders] or served


class Versions:
    def __init__(
        self, machine: Machine, fleet: FleetCounts, sessions: Sessions, setbacks: Setbacks, rng: random.Random
    ) -> None:
        self._machine, self._fleet, self._sessions, self._rng = machine, fleet, sessions, rng
        self._setbacks = setbacks

    def served(self, job: Job) -> list[Version]:
        return _at_floor(job.spec, self._fleet.staying(job.spec))

    def present(self, job: Job, or_last: bool = True) -> list[Version]:
        """Those whose stored grades may be read, or none if any may.

        They are the served ones, or else any that have a worker, or else those that were last served.
        A straggler does not bring back a version that the job has moved on from.
        """
        if not job.takes_inputs:  # it can ask no more, so one that never graded it has replaced nothing
            return [] if set(job.served).isdisjoint(job.known_graders) else list(job.served)
        staying = self._fleet.staying(job.spec)
        replaced = set(job.known_graders).difference(job.served) if job.served else ()
        arriving = [version for version, count in staying.items() if count and version not in replaced]
        return _at_floor(job.spec, staying) or arriving or list(job.served if or_last else ())

    def may_hide(self, job: Job, version: Version) -> bool:
        """Whether that one may be unserved only because its workers are uncounted or reconnecting."""
        if version in self.served(job):
            return False
        return self._fleet.is_uncounted(job.spec) or version in self.returning(job, [version])

    def choose(self, job: Job, graders: Collection[Version]) -> Version:
        """For a call that names none. UNDECIDED if none is served."""
        left = candidates(self.served(job), graders)
        if len(left) > 1:
            raise Conflict(
                f"job {job.name!r} cannot choose a version, since {_rivalry(left, graders)}. "
                "Name one with version= or --version, or give the job one"
            )
        return left[0] if left else UNDECIDED

    def returning(self, job: Job, expected: Collection[Version]) -> list[Version]:
        """The versions that may be unserved only because their workers are reconnecting."""
        lately, served = _at_floor(job.spec, self._fleet.lately(job.spec)), self.served(job)
        hidden = () if self._sessions.knows_fleet else expected
        return [each for each in dict.fromkeys([*lately, *hidden]) if each not in (*served, UNDECIDED)]

    def may_change(self, job: Job, graders: Collection[Version]) -> bool:
        """Whether a run must wait a moment, since a fault may be hiding workers who change its choice."""
        if self._fleet.is_half_counted(job.spec.need):
            return True
        if not (served := self.served(job)):
            return bool(graders) and self._awaits_rival(job, graders)
        left, returning = candidates(served, graders), self.returning(job, graders)
        is_new = left[0] is not None and left[0] not in graders
        return (is_new and not self._sessions.knows_fleet) or candidates(served + returning, graders) != left

    def may_hide_rival(self, job: Job, stored: Collection[Version]) -> bool:
        """Whether none is served, and a fault may be hiding workers who would rule out any of these.

        That is so until every gateway has counted the job's workers, and all have had a grace to come back.
        It is so throughout a split too. That may never end, so it holds up only a job that has had versions.
        """
        if not stored or self.served(job):
            return False
        has_versions = any(stored) or any(job.known_graders)
        return (has_versions and self._sessions.outlook.is_split) or self._awaits_rival(job, stored)

    def _awaits_rival(self, job: Job, stored: Collection[Version]) -> bool:
        if not self._sessions.knows_fleet or self._fleet.is_uncounted(job.spec):
            return True
        returning = self.returning(job, ())
        return bool(returning) and len({*stored, *returning, *self.present(job)}) > 1

    def may_hide_grader(self, job: Job, graded: Sequence[Version]) -> bool:
        """Whether some are served, and a fault may be hiding one with a better grade of a key than theirs.

        `graded` has the versions of the key's grades, the best first.
        """
        if not (served := self.served(job)):
            return False
        missing = set(takewhile(lambda version: version not in served, graded))
        is_missed = bool(missing and missing.intersection(self.returning(job, graded)))
        return is_missed or self._fleet.is_half_counted(job.spec.need)

    def may_strand(self, job: Job) -> bool:
        """Whether it is too soon to say that a version of its backlog has left, while another is served."""
        if not (job.has_queued and job.chosen and self.served(job)):
            return False
        return any(each in job.chosen for each in self.returning(job, job.chosen))

    def lack(self, job: Job, version: Version) -> str:
        """How the workers of that version, or with UNDECIDED of the best, fall short of the floor, or ""."""
        spec, staying = job.spec, self._fleet.staying(job.spec)
        is_bound = spec.version is None and version != UNDECIDED
        count = staying.pop(version, 0) if is_bound else max(staying.values(), default=0)
        if count >= _floor(spec):
            return ""
        wanted = replace(spec, version=version) if is_bound else spec
        others = [f"{n:,} with {describe_version(other)}" for other, n in staying.items() if n and is_bound]
        if spec.seats_per_worker > 1:
            return (
                f"its floor needs {counted(_floor(spec), 'seat')}, and the live workers with "
                f"{wanted.worker_needs} can take {count:,}: {spec.seats_per_worker:,} each, or 1 if from "
                "before 0.9.0"
            ) + (f". Seats of other workers: {', '.join(others)}" if others else "")
        return (
            f"its floor needs {counted(_floor(spec), 'live worker')} with {wanted.worker_needs}, "
            f"and there {'is' if count == 1 else 'are'} {count:,}"
        ) + (f". Live: {', '.join(others)}" if others else "")

    def why_held(self, job: Job) -> str:
        """Why its next round may not start, or ""."""
        head = job.queue[0] if job.queue else None
        if (head and head.is_withdrawn) or not (head or job.awaits_workers):
            return ""
        bound, is_backlog = _bound_version(job, head), _is_backlog(head)
        if job.was_cancelled and job.to_reopen:  # nobody waits for these, but they have to seal
            return self.lack(job, UNDECIDED)
        if (is_backlog or job.awaits_workers) and (lack := self.lack(job, bound)):
            since = "it was restored, and waits for enough" if job.awaits_workers else "its queue waits for"
            cure = _cure(job, head) if head and bound != UNDECIDED and self.served(job) else ""
            return f"{since} workers: {lack}{cure}"
        if job.spec.version is None and bound == UNDECIDED and (is_backlog or not job.spec.every):
            left = candidates(self.served(job), job.known_graders)
            if len(left) > 1:
                return (
                    f"its queue names no version, and {_rivalry(left, job.known_graders)}. "
                    f"Submit the inputs again with version=, or run: {_update(job)}"
                )
        return ""

    def why_benched(self, job: Job) -> str:
        """How benching keeps its backlog from its floor, or ""."""
        head = job.queue[0] if job.queue else None
        if not _is_backlog(head) or not self._is_benched(job.spec, _bound_version(job, head)):
            return ""
        return (
            f"too many workers with {job.spec.worker_needs} are benched for it to reach its floor, "
            "so its queue waits for their next probe. See `tallyhouse status`"
        )

    def holds(self, job: Job) -> bool:
        """Whether its next round may not start, if only for a moment."""
        head = job.queue[0] if job.queue else None
        must_choose = _is_backlog(head) and (job.spec.version or _bound_version(job, head)) == UNDECIDED
        is_held = bool(self.why_held(job) or self.why_benched(job))
        return is_held or (must_choose and self.may_change(job, job.known_graders))

    def choices(self, job: Job) -> list[Need]:
        """What the workers of the job's next round may have, the best first."""
        head = job.queue[0] if job.queue else None
        if (bound := _bound_version(job, head)) != UNDECIDED:
            return [job.spec.need.at(bound)]
        if job.spec.every and not _is_backlog(head):
            return self.free_choices(job, job.spec)
        return self.choices_for_unbound(job, job.spec)

    def choices_at_once(self, job: Job, call: Submit | None) -> list[Need]:
        """For an input that is about to be queued. There are none if it might have to stay there."""
        if call is None:
            return self._choices_for_fed(job)
        if call.is_backlog and (self.lack(job, call.version) or self._is_benched(job.spec, call.version)):
            return []
        if job.spec.version is not None:
            return [job.spec.need]
        if call.version != UNDECIDED:
            return [job.spec.need.at(call.version)]
        if call.is_backlog or len(candidates(self.served(job), job.known_graders)) > 1:
            return []
        return self.choices_for_unbound(job, job.spec)

    def _choices_for_fed(self, job: Job) -> list[Need]:
        """A follower's input is of a backlog, and names no version."""
        if self.lack(job, UNDECIDED) or self._is_benched(job.spec, UNDECIDED):
            return []
        if job.spec.version is not None:
            return [job.spec.need]
        left = candidates(self.served(job), job.known_graders)
        return (
            [job.spec.need.at(left[0])]
            if len(left) == 1 and not self.may_change(job, job.known_graders)
            else []
        )

    def choices_for_unbound(self, job: Job, spec: JobSpec) -> list[Need]:
        """Also for a round that opened with no workers. Its deadline runs, so it cannot wait for a name."""
        served = _at_floor(spec, self._fleet.staying(spec)) if spec.version is None else []
        left = candidates(served, job.known_graders)
        return [spec.need.at(left[0])] if len(left) == 1 else self.free_choices(job, spec)

    def free_choices(self, job: Job, spec: JobSpec) -> list[Need]:
        """A job keeps to its last round's version while that has room, so that late work can join.

        Otherwise it is spread by their free workers over the versions that are not failing it.
        """
        fleet = self._fleet
        needs, last = fleet.needs_of(spec), self._machine.rounds.get(round_key(job.id, job.opened))
        if spec.version is None and not any(fleet.total(need).able for need in needs):
            return self._with_no_able_worker(spec, needs) or [spec.need.at(UNDECIDED)]
        if len(needs) == 1:
            return needs

        def merit(need: Need) -> tuple[bool, bool, float]:
            free = fleet.total(need).free
            is_proven = spec.every is None and need.version == job.last_version
            stays = last is not None and last.version == need.version and free >= spec.fanout
            return is_proven, stays, self._rng.random() ** (1 / (free + 1))

        return sorted(self._sound(job, spec), key=merit, reverse=True)

    def while_fitting(self, opens: list[Open]) -> list[Open]:
        """All goes by the head of a job's queue, so an input that is unlike that waits to get there."""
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

    def _is_benched(self, spec: JobSpec, version: Version) -> bool:
        """Whether some are, and too few others are left. With UNDECIDED, that is so of every version."""
        is_bound = spec.version is None and version != UNDECIDED
        able = {
            need: n for need, n in self._fleet.able(spec).items() if not is_bound or need.version == version
        }
        return max(able.values(), default=0) < _floor(spec) and any(
            self._fleet.total(need).benched for need in able
        )

    def _with_no_able_worker(self, spec: JobSpec, needs: list[Need]) -> list[Need]:
        """Workers that are only benched will be probed, and those that drain may yet bring late work.

        A submitted input has no other round, so it waits for any version unless its job is all for late work.
        """
        total = self._fleet.total
        are_benched = total(spec.need).able  # under any version, for which they are not benched
        expects_late_work = spec.late == "carry" or (spec.late == "auto" and spec.every is not None)
        live = [need for need in needs if total(need).live] if are_benched or expects_late_work else []
        return sorted(live, key=lambda need: -total(need).live)

    def _sound(self, job: Job, spec: JobSpec) -> list[Need]:
        """The versions with enough workers, of those that reach the floor and are not failing the job."""
        able = self._fleet.able(spec)
        viable = [need for need in able if able[need] >= spec.floor_count] or list(able)
        working = self._setbacks.least_failing(job.id, viable, self._machine.clock)
        enough = min(spec.fanout, max((able[need] for need in working), default=0))
        return [need for need in working if able[need] >= enough]


def _floor(spec: JobSpec) -> int:
    return (spec.with_seats(min(spec.wave, spec.fanout)) if spec.wave else spec).floor_count


def _at_floor(spec: JobSpec, workers: dict[Version, int]) -> list[Version]:
    floor = _floor(spec)
    return [version for version, count in workers.items() if count >= floor]


def _is_backlog(queued: Queued | None) -> bool:
    return queued is not None and not (queued.is_single or queued.is_withdrawn)


def _bound_version(job: Job, queued: Queued | None) -> Version:
    """The job's own version overrides any."""
    return UNDECIDED if queued is None or job.spec.version is not None else queued.bound_version


def _count_fitting(job: Job, place: int, count: int) -> int:
    """Of so many inputs from this place in its queue: those before the first that its head is unlike."""
    head, inputs = job.queue[0], job.queue[place : place + count]
    if not head.is_withdrawn and {(each.version, each.is_single) for each in inputs} == {
        (head.version, head.is_single)
    }:
        return count

    def fits(queued: Queued) -> bool:
        needs_no_more = _is_backlog(queued) <= _is_backlog(head)
        return needs_no_more and _bound_version(job, queued) == _bound_version(job, head)

    return next((n for n, queued in enumerate(inputs) if not fits(queued)), count)


def _rivalry(versions: list[Version], graders: Collection[Version]) -> str:
    *others, last = sorted(repr(version or NO_VERSION) for version in versions)
    graded = "each has" if versions[0] in graders else "none has"
    return f"versions {', '.join(others)} and {last} are served, and {graded} graded it"


def _cure(job: Job, head: Queued) -> str:
    again = "submit the inputs again with no version, " if head.is_chosen and job.takes_inputs else ""
    return f". To go on with another version, {again}cancel the queue, or run: {_update(job)}"


def _update(job: Job) -> str:
    return f"tallyhouse job update {shlex.quote(job.name)} --version VERSION"
