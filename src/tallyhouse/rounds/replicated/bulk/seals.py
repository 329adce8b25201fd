"""The records of a run of seals. Those of each kind expire together, so that history can pack them."""

import math
from collections.abc import Sequence
from itertools import repeat
from typing import Any, NamedTuple

from msgspec.msgpack import Encoder

from tallyhouse.model.seal import Detail, SealRecord
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.state import Job, Round

_encode = Encoder().encode


class Column(NamedTuple):
    keys: list[bytes]
    bodies: list[bytes]
    expires: float


class Run(NamedTuple):
    """Rounds with one job, definition, version and status."""

    like: SealRecord
    rounds: Sequence[Round]
    seals: Sequence[bytes]  # encoded
    contributors: Sequence[bytes]

    def part(self, places: list[int]) -> "Run":
        rounds, seals, people = ([column[at] for at in places] for column in self[1:])
        return Run(self.like, rounds, seals, people)  # type: ignore[arg-type]


def plain_places(job: Job, rounds: Sequence[Round]) -> list[int]:
    """Of those that are their keys' first rounds, and have no value stored apart."""
    return [
        place
        for place, round_ in enumerate(rounds)
        if (asked := round_.asked).key is not None
        and asked.label
        and not (asked.earlier or round_.stopped_with or round_.pages or asked.label in job.early_labels)
    ]


def columns(run: Run, numbers: list[int], sealed_by: float, remembered: float) -> list[Column]:
    """Its seals, details and labels. Its results' outcomes are `remembered` until then."""
    spec, job = run.rounds[0].spec, run.like.job_id
    expires, refusal = sealed_by + (spec.keep or math.inf), (run.rounds[0].late_refusal.value, remembered)
    details = map(Detail, run.contributors, repeat(None), repeat({}), repeat(refusal))
    details_expire = max(remembered, min(expires, sealed_by + spec.contributors_kept_s))
    inputs, prefix = [round_.asked for round_ in run.rounds], records.label_key(job, b"")
    shared: tuple[Any, ...] = run.like.version, run.like.status, run.like.needs, False, (), expires
    hashes, requests = [each.input_hash for each in inputs], [each.request for each in inputs]
    labels = map(records.Asked, numbers, hashes, requests, *map(repeat, shared))
    return [
        Column(records.seal_keys(job, numbers), list(run.seals), expires),
        Column(records.detail_keys(job, numbers), list(map(_encode, details)), details_expire),
        Column(
            [prefix + each.label for each in inputs], list(map(_encode, labels)), max(expires, remembered)
        ),
    ]
