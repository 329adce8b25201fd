"""Promise 9, judged from what drivers, readers and workers saw. It imports nothing of the product."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any, NamedTuple

RANKS = "short", "partial", "complete"


class Run(NamedTuple):
    """A task, as its handler saw it."""

    job: int
    round: int
    input: Any
    meta: dict
    source: Any  # a seal, or None


@dataclass
class Stages:
    sources: dict = field(default_factory=dict)  # by follower
    totals: dict = field(default_factory=dict)  # by job that was not deleted: its rounds, once all had sealed
    closed_at: dict = field(default_factory=dict)  # by follower: its source's rounds, just before its close
    before: dict = field(default_factory=dict)  # by follower: those that had opened, just after its creation
    runs: list = field(default_factory=list)
    asked: dict = field(default_factory=dict)  # by round of the first job: its input and meta, if submitted
    asked_again: set = field(default_factory=set)  # the rounds that followers' submits were given
    cancelled: dict = field(default_factory=lambda: defaultdict(set))  # by job: keys, or None for all
    answers: dict = field(default_factory=dict)  # by job and key: its round, once all had sealed


def second_stage(seen, stages):
    seals = {place: reads[0][2] for place, reads in seen.seals.items()}
    for job in stages.sources:
        yield from _one_round_each(stages, seals, job, seen.tally)
    for (job, number), seal in seals.items():
        if job in stages.sources and (source := seals.get((stages.sources[job], seal.source.round))):
            yield from (f"round {job, number} {text}" for text in _against_source(stages, seal, source))
            seen.tally[f"followed_{seal.source.withheld or source.status}"] += 1
    for run in stages.runs:
        if run.job in stages.sources:
            yield from (f"a task of round {run[:2]} {text}" for text in _as_asked(stages, seals, run))
    for (job, key), number in stages.answers.items():
        theirs, seal = stages.answers.get((stages.sources.get(job), key)), seals.get((job, number))
        if theirs and seal and seal.source.round != theirs:
            yield f"key {key!r} of job {job} is stale: it is about round {seal.source.round}, not {theirs}"


def _one_round_each(stages, seals, job, tally):
    if job not in stages.totals:
        return
    last, questions = 0, {}
    for number in range(1, stages.totals[job] + 1):
        seal = seals[job, number]
        if seal.source.withheld == "expired":
            yield f"round {job, number} found its source's seal expired"
        if questions.setdefault(seal.question, seal.source.round) != seal.source.round:
            yield f"round {job, number} asks the same question as one about another seal"
        if seal.source.round == last + 1:
            last += 1
        elif seal.source.round > last:
            yield f"round {job, number} skips from its source's round {last} to {seal.source.round}"
        elif (job, number) not in stages.asked_again:
            yield f"round {job, number} is a second one for its source's round {seal.source.round}"
        else:
            tally["asked_again"] += 1
    total = stages.totals[stages.sources[job]]
    if not min(total, stages.closed_at.get(job, total)) <= last <= total:
        yield f"job {job} followed {last} of its source's {total} rounds"


def _is_no_answer(seal):
    return seal.status == "short" or seal.cancelled or seal.closed_by == "cancelled"


def _against_source(stages, seal, source):
    if (seal.key, seal.source.digest) != (source.key, source.digest):
        yield "has another key or digest than its source's"
    if RANKS.index(seal.status) > RANKS.index(source.status):
        yield f"is {seal.status}, which is better than its {source.status} source"
    if _is_no_answer(source):
        if seal.status != "short" or seal.unoffered != seal.fanout:
            yield "passed on a short or cancelled round"
    elif seal.source.withheld and not (
        seal.source.withheld == "no_input" and source.round <= stages.before[seal.job_id]
    ):
        yield f"withheld an answer as {seal.source.withheld}"
    if seal.cancelled and not source.cancelled and not {None, seal.key} & stages.cancelled[seal.job_id]:
        yield "was cancelled by nobody"


def _as_asked(stages, seals, run):
    if run.source is None:
        yield "ran without its source"
        return
    job, seal, was_there = run.job, seals.get(run[:2]), False
    if _is_no_answer(run.source):
        yield "was given a short or cancelled round"
    if seal and (run.source.job_id, run.source.round) != (stages.sources[job], seal.source.round):
        yield "was given another round than its seal names"
    if seals.get((run.source.job_id, run.source.round), run.source) != run.source:
        yield "was given another seal than readers were"
    number = run.round
    while seal and job in stages.sources:
        was_there |= seal.source.round <= stages.before[job]
        job, number = stages.sources[job], seal.source.round
        seal = seals.get((job, number))
    asked = None if job in stages.sources else stages.asked.get(number)
    if asked and (run.input != asked[0] or (run.meta != asked[1] and not was_there)):
        yield f"had the input and meta {run.input, run.meta}, not {asked}"
