"""What docs/providers.md and docs/operations.md promise of queued inputs: rates, cancels and backups."""

import math
from collections import Counter, defaultdict

from tests.promises.check_answers import CLOCK_S
from tests.promises.record import Finding

RATE_S = 5  # over which a rate is measured, with one second's worth to spare


def _cancels(record, job, key):
    """When each call that covered this key was made, and when it returned."""
    rows = record.rows["cancel"]
    return [span for name, keys, *span in rows if name == job and (keys is None or key in keys)]


def cancels_are_exact(record):
    """A cancel withdraws all that was queued before it was called, and nothing sent after it returned."""
    submits = defaultdict(list)
    for job, key, round, asked, told in record.rows["enqueued"]:
        submits[job, round, key].append((asked, told))
    for (job, round, key), spans in submits.items():
        seal, cancels, detail = record.seals.get((job, round)), _cancels(record, job, key), f"{job} {round}"
        (asked, told), last_asked = min(spans), max(spans)[0]
        after = min((ended for began, ended in cancels if began > told), default=math.inf)
        if not seal or told > record.ended - 1:
            continue
        if not seal.cancelled:
            if record.starts[job, round] > after + CLOCK_S and not record.outage_in(told, after + RATE_S):
                yield Finding(3, "started though cancelled", detail, after)
        elif record.tasks.get((job, round)) or seal.listed or seal.status != "short":
            yield Finding(4, "a cancelled round ran", detail, told)
        elif (read := record.first_read.get((job, round), math.inf)) < record.ended and not any(
            last_asked < ended and began < read for began, ended in cancels
        ):
            yield Finding(3, "withdrawn by no cancel", f"{detail}, asked at {asked:.2f}", last_asked)


def no_input_comes_back(record):
    """A driver awaits each submit before it cancels, so it has been told of every round."""
    told = {(job, round) for job, _, round, _, _ in record.rows["enqueued"]}
    last = dict(
        sorted((job, round) for job, _, round, _, at in record.rows["enqueued"] if at < record.ended - 1)
    )
    for (job, round), seal in record.seals.items():
        if round < last.get(job, 0) and (job, round) not in told:
            detail = f"{job} {round}: {seal.key}, {seal.status}"
            yield Finding(3, "a round that nobody asked for", detail, record.starts[job, round])


def rates_hold(record):
    for name, job in record.jobs.items():
        starts = [s.started for (of, _), s in record.seals.items() if of == name and not s.cancelled]
        most = math.ceil(job.rate * (RATE_S + 1) / job.fanout) if job.rate else len(starts)
        for first, last in zip(starts, starts[most:], strict=False):
            if last - first < RATE_S:
                yield Finding(3, "over its rate", f"{name}: {most + 1} rounds in {last - first:.2f} s")


def refusals_have_a_cause(record):
    """These drivers send a few submits a second, so only a time without a majority can hold them up."""
    for job, at, why in record.rows["overloaded"]:
        if not record.outage_in(at - 1, at):
            yield Finding(
                3, "refused as overloaded", f"{job}: {why}", at, record.starved(at - 2, at, CLOCK_S)
            )


def backups_are_whole(record):
    began = {name: at for name, at, _ in record.rows["backup"]}
    asked = defaultdict(dict)
    for backup, job, round, key in record.rows["asked again"]:
        asked[backup, job][round] = key
    for name, at, error in record.rows["backup"]:
        if error and not record.outage_in(at, at + RATE_S):
            yield Finding(7, "a backup failed", f"{name}: {error}", at)
    for backup, job, sealed, submitted in record.rows["restored"]:
        at, detail = began[backup], f"{job} in {backup}"
        if record.first_read.get((job, sealed + 1), math.inf) < at:
            yield Finding(7, "a backup lacks a seal", detail, at)
        if any(of == job and n > submitted and told < at for of, _, n, told in record.rows["submitted"]):
            yield Finding(7, "a backup lacks an input", detail, at)
        keys = {
            n: seal.key for (of, n), seal in record.seals.items() if of == job and sealed < n <= submitted
        }
        if asked.get((backup, job), keys) != keys:
            yield Finding(7, "a restored job asks something else", detail, at)


def summary(record):
    """Shows that the trial reached what it aims at."""
    if record.rows["enqueued"]:
        slowed = sum("slowed" in (why or "") for _, _, why in record.rows["blocked"])
        cancelled = sum(seal.cancelled for seal in record.seals.values())
        again = Counter(backup for backup, *_ in {tuple(row) for row in record.rows["asked again"]})
        yield f"{len(record.rows['retry']):,} retries, and a job said {slowed:,} times that it had slowed"
        yield f"{len(record.rows['cancel']):,} cancels withdrew {cancelled:,} inputs"
        yield f"large inputs that were asked again: {dict(again)}"


CHECKS = (cancels_are_exact, no_input_comes_back, rates_hold, refusals_have_a_cause, backups_are_whole)
