"""A shard's state as bytes."""

from collections.abc import Callable

import zstandard
from msgspec import Raw, Struct
from msgspec.msgpack import decode, encode

from tallyhouse.errors import Invalid
from tallyhouse.rounds.entry import FORMAT
from tallyhouse.rounds.jobs import inputs_size
from tallyhouse.rounds.machine import Machine
from tallyhouse.rounds.names import Names
from tallyhouse.rounds.pool import Image
from tallyhouse.rounds.state import Job, Round


class _Live(Struct, array_like=True):
    clock: float
    seq: int
    jobs: list[Job]
    rounds: list[Round]
    names: Names
    retiring: list[tuple[float, int]]


def capture(machine: Machine) -> Callable[[], bytes]:
    """Copies the state now. The slow part is in the function returned, which any thread may call."""
    rounds = list(machine.rounds.values())
    live = encode(
        _Live(
            machine.clock, machine.seq, list(machine.jobs.values()), rounds, machine.names, machine.retiring
        )
    )
    image = machine.pool.freeze()
    return lambda: encode((FORMAT, (zstandard.compress(live, 1), image())))


def restore(data: bytes, cells: int) -> Machine:
    version, body = decode(data, type=tuple[int, Raw])
    check_format(version)
    head, image = decode(body, type=tuple[bytes, Image])
    live = decode(zstandard.decompress(head), type=_Live)
    machine = Machine(cells)
    machine.clock, machine.seq = live.clock, live.seq
    machine.names, machine.retiring = live.names, live.retiring
    machine.jobs.update((job.id, job) for job in live.jobs)
    machine.jobs.input_bytes = sum(map(inputs_size, live.jobs))
    machine.pool.load(image)
    for round_ in live.rounds:
        machine.admit(round_)
    return machine


def check_format(version: int) -> None:
    if version != FORMAT:
        raise Invalid(f"the shard's data has format {version}, and this release reads {FORMAT}: upgrade it")
