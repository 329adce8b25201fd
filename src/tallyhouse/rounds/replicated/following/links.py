"""Ties followers to their sources, and says how far each has yet to go."""

import math
from collections.abc import Iterable, Iterator, Mapping
from itertools import pairwise

from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import Conflict, Invalid, Overloaded
from tallyhouse.model.job import JobInfo, JobSpec
from tallyhouse.model.source import own_input
from tallyhouse.rounds.replicated import beside, records
from tallyhouse.rounds.replicated.parts.following import (
    LINGER_S,
    MARK_S,
    Followed,
    Following,
    Handover,
    Missed,
)
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.wire.calls import ChangeJob

CANCELLED_KEYS = 100_000  # of one follower's unfed rounds
MISSED_SPANS = 16  # of one follower. With more, the two that are closest become one.

ById = Mapping[int, Job]


def find_source(jobs: ById, spec: JobSpec) -> Job:
    """For a new job. A source is older than its follower and never changes, so there can be no cycle."""
    named = (job for job in jobs.values() if (job.name, job.spec.team) == (spec.source, spec.team))
    source = max((job for job in named if job.state != "deleted"), key=lambda job: job.id, default=None)
    if source is None:
        raise Invalid(f"there is no job {spec.source!r} to follow; create it first")
    limits.check_size("the chain", len(list(upstream(jobs, source))) + 2, limits.STAGES, "jobs")
    followers = source.followed.followers if source.followed else ()
    limits.check_size(f"the following of {source.name!r}", len(followers) + 1, limits.FOLLOWERS, "jobs")
    return source


def upstream(jobs: ById, job: Job) -> Iterator[Job]:
    """Its source, and so on to the head of its chain."""
    while job.following and (source := jobs.get(job.following.source)):
        yield (job := source)


def family(jobs: ById, job: Job) -> Iterator[Job]:
    """The job, and all that follow it at any remove."""
    yield job
    for follower in job.followed.followers if job.followed else ():
        yield from family(jobs, jobs[follower])


def review(jobs: ById, source: Job, clock: float, joining: Iterable[int] = ()) -> None:
    """After any of its followers has come, gone, closed or been fed."""
    old = source.followed or Followed()
    ids = tuple(id for id in (*old.followers, *joining) if id in jobs and jobs[id].state != "deleted")
    places = filter(None, (jobs[id].following for id in ids))
    needs = tuple((each.cursor + 1, each.since) for each in places if not each.is_done)
    needed_from = min((first for first, _ in needs), default=math.inf)
    marks = old.marks
    if needed_from > old.needed_from:
        until = (clock // MARK_S + 1) * MARK_S + LINGER_S
        last = int(min(needed_from - 1, source.sealed))
        passed = [mark for mark in marks if mark[1] <= clock]  # one stays, or the next would cover its rounds
        marks = (*passed[-1:], *(mark for mark in marks if clock < mark[1] < until), (last, until))
    elif needed_from < old.needed_from:
        marks = tuple(mark for mark in marks if mark[0] < needed_from)
    missed = tuple(each for each in old.missed if each.follower in ids)
    source.followed = Followed(ids, needed_from, marks, missed, needs) if ids else None


def note_missed(jobs: ById, job: Job, first: int, last: int) -> None:
    """The follower may never have a round for some of these rounds of its source."""
    assert job.following
    source = jobs[job.following.source]
    if source.followed and first <= last:
        source.followed = with_missed(source.followed, Missed(job.id, first, last))


def with_missed(followed: Followed, new: Missed) -> Followed:
    own = sorted([new, *(each for each in followed.missed if each.follower == new.follower)])
    while gaps := [later.first - earlier.last for earlier, later in pairwise(own)]:
        if min(gaps) > 1 and len(own) <= MISSED_SPANS:
            break
        at = gaps.index(min(gaps))
        own[at : at + 2] = [replace(own[at], last=max(own[at].last, own[at + 1].last))]
    others = (each for each in followed.missed if each.follower != new.follower)
    return replace(followed, missed=(*others, *own))


def handovers(
    job: Job, rounds: list[tuple[int, Queued]], clock: float
) -> list[tuple[dict[bytes, bytes], float]]:
    """History's records for these open rounds, with their expiries. A shelved one has an empty input."""
    due = max(clock, job.latest_due)
    inputs = {
        records.handover_key(job.id, number): encode(
            Handover(own_input(job.spec, asked.input) if asked.input else None, asked.input_hash, asked.meta)
        )
        for number, asked in rounds
        if not asked.is_withdrawn
    }
    return [(inputs, due + LINGER_S), (beside.metas(job, rounds), beside.kept_until(job, clock))]


def unfed(jobs: ById, job: Job) -> int:
    """How many of its source's seals it has yet to be fed."""
    if job.following is None or job.ended:
        return 0
    return _owed(job.following, jobs[job.following.source].sealed)


def last_due(jobs: ById, job: Job) -> int:
    """The last round that it will have, for what the head of its chain has accepted so far."""
    if job.following is None or job.ended:
        return job.submitted
    return job.submitted + _owed(job.following, last_due(jobs, jobs[job.following.source]))


def _owed(following: Following, last: int) -> int:
    return max(0, (last if following.until is None else min(last, following.until)) - following.cursor)


def has_run_dry(jobs: ById, job: Job) -> bool:
    """Whether no round of it is to open, unless one of a follower's is asked again."""
    if job.ended or job.following is None:
        return job.ended
    source = jobs[job.following.source]
    is_fed = job.following.cursor >= source.opened and not job.has_queued
    return is_fed and has_run_dry(jobs, source)


def described(jobs: ById, job: Job, info: JobInfo) -> JobInfo:
    """A follower's unfed rounds count as queued."""
    info.submitted += unfed(jobs, job)
    info.followers = [jobs[id].name for id in job.followed.followers] if job.followed else []
    return info


def check_change(jobs: ById, job: Job, call: ChangeJob) -> None:
    if call.state == "deleted" and job.followed:
        names = ", ".join(repr(jobs[id].name) for id in job.followed.followers)
        raise Conflict(f"job {job.name!r} is followed by {names}; delete its followers first")
    if job.following and call.cancel and _cancels_until(jobs, job, call):
        held = sum(len(keys or ()) + 1 for _, keys in job.following.cancels)
        if held > CANCELLED_KEYS:
            raise Overloaded(f"job {job.name!r} has yet to come to {held:,} cancelled keys; wait for those")


def note_change(jobs: ById, job: Job, call: ChangeJob) -> None:
    """A cancel reaches its unfed rounds. Unless paused, a close finishes what its chain has accepted."""
    assert job.following
    if call.state == "closed" or (call.cancel and not call.owner):
        last = limits.ROUNDS if call.state == "closed" else job.following.cursor + unfed(jobs, job)
        note_missed(jobs, job, job.following.cursor - (job.submitted - job.sealed) + 1, last)
    if call.cancel and (last := _cancels_until(jobs, job, call)):
        cancel = last, None if call.cancel is True else list(call.cancel)
        job.following = replace(job.following, cancels=(*job.following.cancels, cancel))
    if call.state == "closed" and job.following.until is None:
        owed = 0 if job.state == "paused" else last_due(jobs, job) - job.submitted
        job.following = replace(job.following, until=job.following.cursor + owed)


def unfed_and_wanted(jobs: ById, job: Job) -> int:
    """Of any job. A cancel of all its inputs has withdrawn the others."""
    if job.following is None:
        return 0
    cursor = job.following.cursor
    cancelled = max([cursor, *(last for last, keys in job.following.cancels if keys is None)])
    return max(0, cursor + unfed(jobs, job) - cancelled)


def _cancels_until(jobs: ById, job: Job, call: ChangeJob) -> int:
    """The last of the source's rounds that it withdraws from this job, or 0. No run owns any."""
    assert job.following
    count = unfed(jobs, job) if call.until is None else min(unfed(jobs, job), call.until - job.submitted)
    return job.following.cursor + count if count > 0 and not call.owner else 0


def note_asked_again(jobs: ById, job: Job, number: int) -> None:
    assert job.following
    again = [each for each in job.following.again if each > job.sealed]
    job.following = replace(job.following, again=[*again, number])
    _make_way(jobs, job, number)


def _make_way(jobs: ById, source: Job, number: int) -> None:
    """A round has been put in at that number. A later stage that is closing still gets all that followed."""
    for id in source.followed.followers if source.followed else ():
        job = jobs[id]
        assert job.following
        cursor, until = job.following.cursor, job.following.until
        if not job.ended and (until is None or until >= number):
            job.following = replace(job.following, until=None if until is None else until + 1)
            _make_way(jobs, job, job.submitted + number - cursor)


def rewind(job: Job, submitted: int) -> None:
    """For a backup that lacks the inputs of its last rounds, up to that one. They will be fed again."""
    assert job.following
    again = [number for number in job.following.again if number <= job.submitted]
    dropped = submitted - job.submitted - sum(job.submitted < n <= submitted for n in job.following.again)
    job.following = replace(job.following, cursor=job.following.cursor - dropped, again=again)


def relink(jobs: ById, clock: float) -> None:
    """For the jobs of a backup, whose sources may have lost queued inputs, and followers been deleted."""
    for job in sorted(jobs.values(), key=lambda job: job.id):
        if job.following and job.following.until is not None:
            last = last_due(jobs, jobs[job.following.source])
            job.following = replace(job.following, until=min(job.following.until, last))
        if job.followed:
            review(jobs, job, clock)
