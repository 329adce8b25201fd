"""A **raise** of `keep` or `keep_contributors` extends the records that had yet to expire.

They were stored with their rounds' own retention, and are too many to store again, so the job notes it.
"""

import math

from msgspec.structs import replace

from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated.parts.lifetimes import Raise
from tallyhouse.rounds.replicated.state import Job

NOTICE_S = 2.0  # a record with less time left may have been swept by a replica that had yet to hear
FOR_EVER_S = 1e11  # finite, or a sweep would keep coming back to ask
MOST_RAISES = 32  # of one job. With more, the two oldest become one.
LATE_S = 86_400.0  # by which a round may seal after its deadline, and still be extended


def note(job: Job, spec: JobSpec, clock: float) -> None:
    """The job is about to take this definition."""
    (old_seals_s, old_lists_s), (seals_s, lists_s) = _kept_s(job.spec), _kept_s(spec)
    more_s = max(0.0, seals_s - old_seals_s), max(0.0, lists_s - old_lists_s)
    last = max(job.opened, job.sealed + len(job.early))
    if not (last and any(more_s)):
        return
    kept = [each for each in job.raises if each.seals_until + LATE_S > clock]
    needs = [(each.names_since, each.lists_until) for each in kept]
    needs += [(each.since, each.lists_until) for each in job.stretches]
    since = min([clock, *(since for since, until in needs if until > clock)])
    sealed_by = max(clock, job.latest_due)
    job.kept_until = max(job.kept_until + more_s[0], sealed_by + seals_s)
    lists_until = max([sealed_by + lists_s, *(until + more_s[1] for _, until in needs)])
    kept.append(Raise(clock + NOTICE_S, last, *more_s, since, job.kept_until, lists_until))
    if len(kept) > MOST_RAISES:
        first, second = kept[:2]
        sums = {"seals_s": first.seals_s + second.seals_s, "lists_s": first.lists_s + second.lists_s}
        kept[:2] = [
            replace(second, at=first.at, names_since=min(first.names_since, second.names_since), **sums)
        ]
    job.raises = tuple(kept)


def extended(job: Job, number: int, expires: float, is_of_list: bool = False) -> float:
    """For a record of that round."""
    for each in job.raises:
        if number <= each.last and expires > each.at:
            expires += each.lists_s if is_of_list else each.seals_s
    return expires


def _kept_s(spec: JobSpec) -> tuple[float, float]:
    """Of seals, and of contributor lists."""
    seals_s = min(spec.keep or math.inf, FOR_EVER_S)
    return seals_s, min(spec.contributors_kept_s, seals_s)
