"""Shows whether a replica's state is its leader's. Each entry carries the leader's digest from just before.

The digest covers all that has happened since format 7: every record, every command's answer,
and what each round was opened on. A replica that differs finds out at the next entry, before any result of
a round that it opened wrongly can count.
"""

from collections.abc import Sequence

from msgspec.msgpack import encode
from xxhash import xxh3_64_intdigest

from tallyhouse.consensus.service import AstrayError
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.shard_state import Answer, ShardState
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.history import Record, Records


def digest_of(machine: ShardState) -> int:
    counts = len(machine.jobs), len(machine.open), len(machine.rounds)
    return xxh3_64_intdigest(encode((machine.numbering, counts)), machine.trace)


def check(machine: ShardState, entry: Entry) -> None:
    if entry.format > 6 and entry.digest not in (None, digest_of(machine)):
        raise AstrayError("its state differs from its leader's")


def traced(machine: ShardState, answers: list[Answer], stored: Sequence[Record | Records]) -> int:
    """Its `trace`, with what an entry has just done."""
    opened = [(round_.key, round_.question) for round_ in machine.just_opened]
    done = (
        opened,
        list(map(_gist, answers)),
        list(map(_summary, stored)),
        machine.jobs.held.total,
    )
    return xxh3_64_intdigest(encode(done), machine.trace)


def _summary(stored: Record | Records) -> tuple[float, int]:
    body = b"".join(stored.bodies) if isinstance(stored, Records) else stored.body
    return float(stored.expires), xxh3_64_intdigest(body)


def _gist(answer: Answer) -> object:
    if isinstance(answer, int):
        return answer
    if isinstance(answer, list):
        return list(map(_gist, answer))
    if isinstance(answer, Job):
        return answer.id, answer.state, answer.submitted, answer.sealed
    return type(answer).__name__
