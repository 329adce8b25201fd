"""The drill's child processes on one machine: their orders, and the pipes to and from them."""

import asyncio
import os
import queue
import sys
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec import Struct

from tallyhouse.drill.records import Logs, Troubles
from tallyhouse.drill.scenario import Scenario
from tallyhouse.errors import Unavailable

T = TypeVar("T")
Role = Literal["fleet", "relays", "driver", "proxy"]
Stage = Literal["starting", "ready", "idle", "done"]
STAGES: tuple[Stage, ...] = ("starting", "ready", "idle", "done")
NOTE_S = 0.25
# A process of workers or relays waits for memory above all, and small pages add a page walk to each wait.
HUGE_PAGES = {"PYTHONMALLOC": "malloc", "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
ORDERS_FILE = "orders.msgpack"


class Orders(Struct, kw_only=True):
    scenario: Scenario
    run: str  # tells this run's jobs from any other's
    worker_profile: str
    client_profile: str
    relay: int | None = None  # workers behind each relay
    part: int = 0
    parts: int = 1
    auditors: int = 1  # the first parts also drive and audit the jobs
    fleets: int = 1  # processes on this machine
    relay_hosts: int = 0
    drivers: int = 1
    keep: bool = False  # also save each job's history
    nodes: dict[str, str] = {}  # the real addresses behind the proxies
    sockets: str = ""  # the folder in which relays listen

    def relay_of(self, machine: int) -> str | None:
        return f"{self.sockets}/{machine}" if self.relay else None


class Start(Struct, tag=True):
    zero: float  # the start of the timed part, on this machine's monotonic clock


class Stop(Struct, tag=True):
    """The workers are done with their relays."""


class Audit(Struct, tag=True):
    tasks: str  # a pattern for the files in the folder that hold these jobs' tasks
    logs: Logs
    troubles: Troubles
    holders: dict[int, dict[str, str]]  # by shard: the names and addresses of the nodes to read from


class Cut(Struct, tag=True):
    node: str
    one_way: bool
    ports: list[int] | None = None  # of the connections to cut, if not all of the node's


class Heal(Struct, tag=True):
    node: str


Signal = Start | Stop | Audit | Cut | Heal


class Note(Struct, omit_defaults=True):
    """A child's progress since its last note."""

    stage: Stage = "starting"
    error: str = ""
    connected: int = 0
    lag_ms: int = 0
    statuses: dict[str, int] = {}
    slowest_ms: float = 0.0
    latest: str = ""


def save(path: Path, value: object) -> None:
    path.write_bytes(msgspec.msgpack.encode(value))


def restore(path: Path, kind: type[T]) -> T:
    return msgspec.msgpack.decode(path.read_bytes(), type=kind)


class Post:
    """A child's end. The child ends when its parent does."""

    def __init__(self, folder: Path, index: int) -> None:
        self.folder, self.index = folder, index
        self.orders = restore(folder / ORDERS_FILE, Orders)
        self.signals: queue.Queue[Signal] = queue.Queue(64)
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self) -> None:
        with open(0, "rb", closefd=False) as pipe:
            while size := int.from_bytes(pipe.read(4), "little"):
                self.signals.put(msgspec.msgpack.decode(pipe.read(size), type=Signal))
        os._exit(1)

    async def receive(self, kind: type[T]) -> T:
        signal = await asyncio.to_thread(self.signals.get)
        assert isinstance(signal, kind)
        return signal

    def tell(self, note: Note) -> None:
        os.write(1, msgspec.json.encode(note) + b"\n")


class Crew:
    """The parent's end, for all children of one role."""

    def __init__(self, role: Role, on_note: Callable[[Note], None] = lambda note: None) -> None:
        self.role = role
        self.notes: list[Note] = []  # the latest of each child
        self._on_note = on_note
        self._children: list[asyncio.subprocess.Process] = []
        self._noted = asyncio.Event()

    async def start(self, folder: Path, count: int, tasks: asyncio.TaskGroup) -> None:
        """A child that fails fails the group."""
        pipe = asyncio.subprocess.PIPE
        environment = (
            os.environ
            | {"OPENBLAS_NUM_THREADS": "1"}
            | (HUGE_PAGES if self.role in ("fleet", "relays") else {})
        )
        for index in range(count):
            command = sys.executable, "-P", "-m", "tallyhouse.drill.child", self.role, str(folder), str(index)
            child = await asyncio.create_subprocess_exec(
                *command, stdin=pipe, stdout=pipe, env=environment, process_group=0
            )
            self._children.append(child)
            self.notes.append(Note())
            tasks.create_task(self._follow(index, child))

    async def _follow(self, index: int, child: asyncio.subprocess.Process) -> None:
        assert child.stdout
        async for line in child.stdout:
            self.notes[index] = note = msgspec.json.decode(line, type=Note)
            if note.error:
                raise Unavailable(f"the drill's {self.role} stopped: {note.error}")
            self._on_note(note)
            self._noted.set()
        if self.notes[index].stage != "done":
            raise Unavailable(f"the drill's {self.role} {index} exited with status {await child.wait()}")

    def send(self, signal: Signal) -> None:
        data = msgspec.msgpack.encode(signal)
        for child in self._children:
            assert child.stdin
            child.stdin.write(len(data).to_bytes(4, "little") + data)

    async def reach(self, stage: Stage) -> None:
        while any(STAGES.index(note.stage) < STAGES.index(stage) for note in self.notes):
            self._noted.clear()
            await self._noted.wait()

    async def stop(self) -> None:
        for child in self._children:
            assert child.stdin
            if not child.stdin.is_closing():
                child.stdin.transport.abort()
        for child in self._children:
            await child.wait()
