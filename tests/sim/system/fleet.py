"""Which workers could take a job's seats, and when: who matches, who may be benched, and who has a slot."""

import math
from functools import cache

from tests.sim.system import intervals
from tests.sim.system.evidence import SETTLE_S

ANY_VERSION = "*"
STRIKES = 4


class Fleet:
    def __init__(self, seen, evidence):
        self._seen, self._evidence = seen, evidence
        self._benched, self._tasks = cache(self._find_benched), cache(self._find_tasks)

    def matching(self, plan, version, tag=None):
        tags = {tag} if tag else set(plan.spec.panel or ())
        return [
            name
            for name, profile in self._seen.workers.items()
            if plan.spec.handler in profile.handlers
            and version in (ANY_VERSION, profile.version)
            and (not tags or tags & set(profile.tags))
        ]

    def has_failed(self, plan, at):
        """Whether any of the job's tasks had failed by then."""
        return any(
            work.job == plan.id and sent.fault and sent.at <= at for work, sent in self._seen.sent.items()
        )

    def maybe_benched(self, worker, plan):
        """From a task like this job's that it let down, until its next good result for the same job.

        That is only once it has had four tasks for which it got no receipt.
        """
        return self._benched(worker, plan.id)

    def busy(self, worker, wanted=1):
        """When it had fewer than so many free slots, and an open round had one of the others."""
        slots = self._seen.workers[worker].slots + 1 - wanted
        return intervals.where(lambda held: len(held) >= slots and "open" in held, self._slots_in_use(worker))

    def idle(self, worker, plan, wanted=1):
        """When it surely was heard, had so many slots free and was not benched for this job."""
        slots = self._seen.workers[worker].slots + 1 - wanted
        full = intervals.where(lambda held: len(held) >= slots, self._slots_in_use(worker))
        unheard = intervals.gaps(self._evidence.audible(worker))
        return intervals.gaps(full + unheard + self._maybe_unable(worker, plan))

    def presence(self, worker, plan):
        """(start, end, "able") for each seat that it surely could take, and "awaited" where it may be."""
        evidence = self._evidence
        unable = intervals.gaps(evidence.audible(worker)) + self._maybe_unable(worker, plan)
        spans = [(start + SETTLE_S, end, "able") for start, end in intervals.gaps(unable)]
        return spans * self._seen.workers[worker].places(plan.spec) + [
            (*span, "awaited") for span in evidence.waits(worker, plan)
        ]

    def _maybe_unable(self, worker, plan):
        return [*self.maybe_benched(worker, plan), (self._seen.drains.get(worker, math.inf), math.inf)]

    def _slots_in_use(self, worker):
        """(start, end, "open" or "late"). A result that is still leaving the worker holds its slot."""
        spans = []
        for task, seal in self._tasks(worker):
            sealed_at = self._seen.sealed_at(seal) if seal else math.inf
            ends = min(task.finished_at, task.dropped_at, task.expired_at)
            for upload in self._seen.uploads[worker]:
                ends = upload.end if upload.start - SETTLE_S <= ends < upload.end else ends
            spans += [(task.issued_at, min(ends, sealed_at), "open"), (sealed_at, ends, "late")]
        return spans

    def _find_tasks(self, worker):
        """Each of its tasks, with the seal of that round if it has one."""
        seen = self._seen
        return [
            (task, seen.seal(*round_) if round_ in seen.seals else None)
            for round_, tasks in seen.assignments.items()
            for task in tasks
            if task.work.worker == worker
        ]

    def _find_benched(self, worker, job):
        seen, spans = self._seen, []
        good = [
            (work.job, seen.sent[work].at, outcomes[0][0])
            for work, outcomes in seen.outcomes.items()
            if work.worker == worker and outcomes[0][1] == work.origin
        ]
        for task, seal in self._tasks(worker):
            if self._counts_against(task, seal, seen.jobs[job].spec):
                struck_at = seen.sealed_at(seal) + SETTLE_S if seal else math.inf
                pardons = [told for of, sent, told in good if of == task.work.job and sent > struck_at]
                spans.append((task.issued_at, min(pardons, default=math.inf) + SETTLE_S))
        unanswered = sorted(task.issued_at for task, _ in self._tasks(worker) if not self._is_counted(task))
        since = unanswered[STRIKES - 1] if len(unanswered) >= STRIKES else math.inf
        return intervals.within(intervals.union(spans), since, math.inf)

    def _is_counted(self, task):
        return any(told == task.work.origin for _, told in self._seen.outcomes.get(task.work, []))

    def _counts_against(self, task, seal, spec):
        """A failure counts against its handler, and a missed deadline where the deadline is no longer."""
        seen, work = self._seen, task.work
        if self._is_counted(task):
            return False
        own_spec = seen.jobs[work.job].spec
        failed = work in seen.sent and seen.sent[work].fault
        missed = seal is None or seal.status != "complete" or seal.closed_by == "deadline"
        return (failed and own_spec.handler == spec.handler) or (
            missed and spec.deadline <= own_spec.deadline
        )
