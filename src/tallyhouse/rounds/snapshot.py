"""A shard's state as bytes."""

from collections.abc import Callable

import numpy as np
import zstandard
from msgspec import Struct
from msgspec.msgpack import decode, encode

from tallyhouse.errors import Invalid
from tallyhouse.rounds.entry import FORMAT
from tallyhouse.rounds.jobs import inputs_size
from tallyhouse.rounds.machine import Machine
from tallyhouse.rounds.names import Names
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
    stretches = [slice(0, 0), *(round_.seats for round_ in rounds)]
    columns = [np.concatenate([machine.pool[name][s] for s in stretches]) for name in ("worker", "outcome")]
    parts = [memoryview(live), *(column.data for column in columns)]
    return lambda: encode((FORMAT, [zstandard.compress(part, 1) for part in parts]))


def restore(data: bytes, cells: int) -> Machine:
    version, parts = decode(data, type=tuple[int, list[bytes]])
    check_format(version)
    head, workers, outcomes = map(zstandard.decompress, parts)
    live = decode(head, type=_Live)
    machine = Machine(cells)
    machine.clock, machine.seq = live.clock, live.seq
    machine.names, machine.retiring = live.names, live.retiring
    machine.jobs.update((job.id, job) for job in live.jobs)
    machine.jobs.input_bytes = sum(map(inputs_size, live.jobs))
    worker, outcome = np.frombuffer(workers, "<u8"), np.frombuffer(outcomes, "<u4")
    at = 0
    for round_ in live.rounds:
        machine.admit(round_)
        stretch = slice(at, at + round_.spec.fanout)
        machine.pool["worker"][round_.seats] = worker[stretch]
        machine.pool["outcome"][round_.seats] = outcome[stretch]
        at = stretch.stop
    return machine


def check_format(version: int) -> None:
    if version != FORMAT:
        raise Invalid(f"the shard's data has format {version}, and this release reads {FORMAT}: upgrade it")
