"""Figures of the jobs that most need attention, so that many jobs do not make many series."""

import heapq
from collections.abc import Iterator

from tallyhouse.model.job import JobInfo

MOST_JOBS = 200

HELP = {
    "job_seals_total": "A job's settled rounds, without those that were withdrawn.",
    "job_skipped_starts_total": "Its periodic starts that were missed.",
    "job_unanswered_inputs": "Its inputs that are queued or in open rounds.",
    "job_blocked": "1 if something other than its own rate holds it back.",
    "job_answer_seconds": "The longest time from start to seal among its last few rounds.",
    "job_deadline_seconds": "Its deadline.",
    "unlisted_jobs": f"Jobs that are not closed and have no series, since only {MOST_JOBS} do.",
}


def worst(jobs: list[JobInfo]) -> list[JobInfo]:
    """Sound jobs go by age, so that the same ones are listed in each scrape."""

    def trouble(job: JobInfo) -> tuple[bool, int, int]:
        return _is_blocked(job), sum(status != "complete" for status, _ in job.recent), -job.id

    return heapq.nlargest(MOST_JOBS, jobs, key=trouble)


def figures(job: JobInfo) -> Iterator[tuple[str, float, dict[str, str]]]:
    complete = job.settled - job.withdrawn - job.partial - job.short
    for status, count in ("complete", complete), ("partial", job.partial), ("short", job.short):
        yield "job_seals_total", count, {"status": status}
    yield "job_skipped_starts_total", job.skipped, {}
    yield "job_unanswered_inputs", job.submitted - job.settled, {}
    yield "job_blocked", _is_blocked(job), {}
    yield "job_deadline_seconds", job.spec.deadline, {}
    if job.recent:
        yield "job_answer_seconds", max(seconds for _, seconds in job.recent), {}


def _is_blocked(job: JobInfo) -> bool:
    return job.blocked not in ("", job.spec.rate_limit)
