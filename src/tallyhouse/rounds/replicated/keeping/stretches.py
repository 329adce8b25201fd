"""Notes when rounds seal later than their records allow for."""

import math
from itertools import pairwise

from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated.parts.lifetimes import Lifetimes
from tallyhouse.rounds.replicated.state import Job, Round, Stretch

SPARE_S = 1.0  # by which a round may miss its deadline, and the guesses behind it still hold
OVER_SHARE = 0.125  # of its retention, by which a round that settles early may be kept too long
MOST_STRETCHES = 16  # of one job. With more, the two that are closest in time become one.


def guess(job: Job, clock: float, version: int) -> float:
    """By when every round that has opened should have sealed."""
    return max(clock, job.latest_due) + SPARE_S * (version > 6)


def guess_for(job: Job, spec: JobSpec, clock: float, version: int) -> float:
    """For the records of a round that settles now. If it seals later than that, a stretch extends them."""
    latest = guess(job, clock, version)
    return min(latest, clock + _over_s(spec) + SPARE_S) if version > 9 else latest


def note_change(job: Job, spec: JobSpec) -> None:
    """The job is about to take this definition. Its unsealed rounds keep their own."""
    job.has_had_keep |= job.spec.keep not in (None, spec.keep)
    if _own(spec) != _own(job.spec):
        last = max(job.opened, job.sealed + len(job.early))
        job.former_lifetimes = Lifetimes(last, *_longest(job, job.spec))


def note_sealing(job: Job, head: Round | None, clock: float, version: int) -> None:
    """The job's next round is about to seal, with any that wait for it. None is one that settled unopened."""
    is_restored = job.sealed < job.had_opened
    if head is not None:
        is_overdue = clock > head.due + SPARE_S
        is_unforeseen = is_overdue or is_restored or job.sealed < job.last_settled_unopened
        if version > 9 and job.early_count:
            has_changed = job.former_lifetimes.last > job.sealed
            is_unforeseen |= has_changed or clock > head.started + _over_s(head.spec)
        stores_at_opening = job.has_kept_inputs or job.has_beside
        if not ((is_unforeseen and job.early_count) or (is_overdue and stores_at_opening)):
            return
    kept = [each for each in job.stretches if max(each.seals_until, each.lists_until) > clock]
    is_joined = bool(kept) and clock <= kept[-1].sealed_by
    sealed_by = kept[-1].sealed_by if is_joined else clock + SPARE_S
    seals_s, lists_s = _longest(job, head.spec if head else job.spec)
    since = 0.0 if is_restored else head.started if head else math.inf
    times = clock, sealed_by, sealed_by + seals_s, sealed_by + lists_s
    kept.append(Stretch(job.sealed + 1, job.opened, since, *times))
    if is_joined or len(kept) > MOST_STRETCHES:
        spans = [later.sealed_by - earlier.sealed_from for earlier, later in pairwise(kept)]
        at = len(spans) - 1 if is_joined else spans.index(min(spans))
        kept[at : at + 2] = [_joined(kept[at], kept[at + 1])]
    job.stretches, job.kept_until = tuple(kept), max(job.kept_until, sealed_by + seals_s)


def _over_s(spec: JobSpec) -> float:
    return OVER_SHARE * min(spec.contributors_kept_s, spec.keep or math.inf)


def _joined(earlier: Stretch, later: Stretch) -> Stretch:
    untils = max(earlier.seals_until, later.seals_until), max(earlier.lists_until, later.lists_until)
    last, since = max(earlier.last, later.last), min(earlier.since, later.since)
    return Stretch(earlier.first, last, since, earlier.sealed_from, later.sealed_by, *untils)


def _longest(job: Job, spec: JobSpec) -> tuple[float, float]:
    """Of the job's unsealed rounds, one of which has this definition."""
    former = job.former_lifetimes
    pairs = [_own(spec), _own(job.spec), *[(former.seals_s, former.lists_s)] * (former.last > job.sealed)]
    return max(seals_s for seals_s, _ in pairs), max(lists_s for _, lists_s in pairs)


def _own(spec: JobSpec) -> tuple[float, float]:
    """For how long seals and contributor lists are kept, or 0 if they never expire and so need no help."""
    lists_s = min(spec.contributors_kept_s, spec.keep or math.inf)
    return spec.keep or 0.0, float(lists_s) if lists_s < math.inf else 0.0
