"""What a drill writes down as it runs. Times are seconds from the start of the timed part."""

import struct
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tallyhouse.drill.plan import PlannedJob
from tallyhouse.model.seal import CONTRIBUTOR, SealRecord

Rows = NDArray[np.void]
Interval = tuple[float, float]

# One row for each task that a worker was given. A time that never came is NaN, and no outcome is 0.
TASK_TIMES = ("arrived", "finished", "sent", "answered")
TASK = np.dtype(
    [("job", "<u4"), ("origin", "<u4"), ("seat", "<u4"), ("worker", "<u4"),
     *((name, "<f4") for name in TASK_TIMES), ("outcome", "<u4"), ("flags", "<u4")]
)  # fmt: skip
FAILED = 1  # its handler failed
RESENT = 2  # a further row, for a result that was sent again after its outcome
WRONG_INPUT = 4
STRANDED = 8  # its worker was still alive when the drill gave up waiting

# A stretch of one worker's life. For a session, `node` is the one that served it, and indexes FleetLog.nodes.
SPELL = np.dtype([("worker", "<u4"), ("kind", "<u2"), ("node", "<u2"), ("start", "<f8"), ("end", "<f8")])
pack_spell = struct.Struct("<IHHdd").pack
SESSION = 0  # from a Welcome until the worker knew that the connection was over
GONE = 1  # unborn, dead, frozen or cut off
DOUBT = 2  # muted, draining, or in a process that stalled: it may rightly be thought live or not
RELAYED = 3  # a session through the worker's relay, which also ends when the relay turns to another node

IDENTITY = np.dtype([("worker", "<u4"), ("id", "<u8")])
pack_identity = struct.Struct("<IQ").pack

# One question for the live count. The count is UNKNOWN if the node said so, and NO_ANSWER if it said nothing.
SAMPLE = np.dtype([("node", "<u4"), ("asked", "<f8"), ("got", "<f8"), ("count", "<i8"), ("age", "<f8")])
UNKNOWN, NO_ANSWER = -1, -2


class FleetLog(Struct, kw_only=True):
    """All that one fleet process records, but for its tasks. The totals cover the timed part."""

    nodes: list[str]
    spells: bytes
    identities: bytes
    lag_ms: dict[int, int]  # how many timers fired this late
    frames_sent: int
    frames_received: int
    cpu_s: float
    stalls: list[tuple[float, float]] = []  # of the whole process


class RelayLog(Struct, kw_only=True):
    """What one process of relays records. The totals cover the timed part."""

    down: list[tuple[int, float, float]]  # a machine, and a time when its relay was harmed or held up
    lag_ms: dict[int, int]
    cpu_s: float


class Logs(Struct, kw_only=True):
    """Those of one part, or of all."""

    fleets: list[FleetLog] = []
    relays: list[RelayLog] = []
    clock_error_s: float = 0.0

    def absorb(self, other: "Logs") -> None:
        self.fleets += other.fleets
        self.relays += other.relays
        self.clock_error_s = max(self.clock_error_s, other.clock_error_s)


class Fault(Struct, frozen=True, kw_only=True):
    """A node fault. Its node could serve again no sooner than `lifted`, and no later than `end`."""

    do: str
    node: str | None  # None where the drill cannot tell whose workers it hit
    whole: bool  # it hit all of a node's processes
    start: float
    lifted: float
    end: float
    brief: bool = False  # too short for its workers to have left


class Outage(NamedTuple):
    """A time without a majority, whose ends are those of a Fault."""

    start: float
    lifted: float
    end: float
    brief: bool = False  # most nodes neither restarted nor were away for long enough that workers left them


class Troubles(Struct, kw_only=True):
    faults: list[Fault] = []  # starving is not one, since it excuses nothing that they do
    outages: list[Outage] = []
    starved: list[Interval] = []

    def of_any_kind(self) -> list[Interval]:
        return [*self.starved, *((fault.start, fault.end) for fault in self.faults)]


@dataclass
class Reading:
    """The seals that one reader got, in the order it got them, and when."""

    stalls: list[Interval] = field(default_factory=list)
    seals: list[SealRecord] = field(default_factory=list)
    held: list[float] = field(default_factory=list)


@dataclass
class JobHistory:
    job: PlannedJob
    readings: list[Reading]
    shard: int = 0
    closing: bool = False
    skipped: int = 0  # starts in all, as the job reports them at the end
    submitted: list[float] = field(default_factory=list)  # when a closed loop asked for each round
    queued: list[float] = field(default_factory=list)  # when the input of each round was confirmed
    copies: dict[str, list[SealRecord]] = field(default_factory=dict)  # the seals that each node serves
    contributors: dict[int, Rows] = field(default_factory=dict)  # by round
    list_hashes: dict[str, dict[int, bytes]] = field(default_factory=dict)  # by node, then round
    tasks: Rows = field(default_factory=lambda: np.zeros(0, TASK))
    errors: list[str] = field(default_factory=list)  # calls that failed for good


def save_history(path: Path, history: JobHistory) -> None:
    """All but its tasks, which are in the fleet's files."""
    without_tasks = replace(history, tasks=history.tasks[:0])
    path.write_bytes(msgspec.msgpack.encode(without_tasks, enc_hook=np.ndarray.tobytes))


def load_history(path: Path) -> JobHistory:
    """A history from a folder that a drill kept, with its tasks."""
    history = msgspec.msgpack.decode(
        path.read_bytes(), type=JobHistory, dec_hook=lambda _, data: np.frombuffer(data, CONTRIBUTOR)
    )
    history.tasks = TaskFiles(path.parent.glob("tasks-*.npy"), history.job.number + 1).of(
        [history.job.number]
    )
    return history


def save_tasks(path: Path, tasks: Rows) -> None:
    """Sorted by job, so that an auditor can take one job's rows without reading the rest."""
    np.save(path, tasks.take(np.argsort(tasks["job"], kind="stable")))


class TaskFiles:
    def __init__(self, paths: Iterable[Path], jobs: int) -> None:
        self._files = [np.load(path, mmap_mode="r").view(np.ndarray) for path in paths]
        self._edges = [np.searchsorted(rows["job"], np.arange(jobs + 1, dtype="<u4")) for rows in self._files]

    def of(self, jobs: Iterable[int]) -> Rows:
        pieces = [
            rows[edges[job] : edges[job + 1]].view(np.uint8)
            for job in jobs
            for rows, edges in zip(self._files, self._edges, strict=True)
        ]
        return np.concatenate([np.zeros(0, np.uint8), *pieces]).view(TASK)


def histogram(values: NDArray[np.floating]) -> dict[int, int]:
    """How many values round up to each whole number."""
    bins, counts = np.unique(np.ceil(values).astype(np.int64), return_counts=True)
    return dict(zip(bins.tolist(), counts.tolist(), strict=True))


def added(histograms: Iterable[dict[int, int]]) -> dict[int, int]:
    total: Counter[int] = Counter()
    for each in histograms:
        total.update(each)
    return dict(total)
