"""Writes the folders of a new cluster whose replicas start from a backup instead of from nothing."""

import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.msgpack import decode, encode

from tallyhouse.backup import file
from tallyhouse.catalog import commands
from tallyhouse.catalog.state import Stored, weight_of
from tallyhouse.config.node import NodeConfig, load_node
from tallyhouse.config.profile import load_profile
from tallyhouse.consensus.disk import HardState, Save, Write
from tallyhouse.consensus.membership import VACANT, Membership
from tallyhouse.consensus.messages import Position
from tallyhouse.errors import Conflict, Invalid
from tallyhouse.model.view import CATALOG
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.rewind import as_restored, put_back
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.storage.folder import DiskFolder
from tallyhouse.storage.history import History
from tallyhouse.storage.record import owner_of
from tallyhouse.storage.store import Store
from tallyhouse.wire.backup import HistoryPage, InputPage, JobPage
from tallyhouse.wire.history import Record

FLUSH_BYTES = 4 << 20


@dataclass
class Contents:
    """All of a backup but its history."""

    head: file.Head
    machines: dict[int, Machine] = field(default_factory=dict)  # by shard

    @property
    def jobs(self) -> list[tuple[int, Job]]:
        return [(shard, job) for shard, machine in self.machines.items() for job in machine.jobs.values()]


def survey(path: Path) -> Contents:
    """Reads the whole file, and so checks it."""
    inputs: dict[int, bytes] = {}
    for part in file.read(path):
        if isinstance(part, file.Head):
            contents = Contents(part, {shard: Machine() for shard in range(1, part.shards + 1)})
        elif isinstance(part, InputPage):
            inputs |= part.inputs
        elif isinstance(part, JobPage):
            snapshot.check_format(part.format)
            machine = contents.machines[part.shard]
            machine.clock, machine.names.keep = part.clock, part.keep_names
            machine.stood_still = part.stood_still
            for job in (decode(data, type=Job) for data in part.jobs):
                machine.jobs[job.id] = job
                if part.inputs_apart:
                    put_back(job, inputs)
    newest = {job.name: job for _, job in sorted(contents.jobs, key=lambda pair: pair[1].id)}
    for shard, job in contents.jobs:
        if newest[job.name] is not job:  # deleted and made again while the backup ran
            del contents.machines[shard].jobs[job.id]
    return contents


def restore(path: Path, root: Path, init: Callable[[Path, int], None], paused: bool = False) -> Contents:
    """`init` writes a new cluster with that many shards into a folder."""
    with _drafting(root) as draft:
        contents = survey(path)
        for _, job in contents.jobs:
            job.state = "paused" if paused and job.takes_inputs else job.state
            job.awaits_workers = not job.ended
        init(draft, contents.head.shards)
        nodes = {name: load_node(draft / name) for name in load_profile(draft / "admin.toml").nodes}
        groups = [[nodes[name] for name in names] for names in next(iter(nodes.values())).settings.groups]
        _write_history(path, contents.machines, groups)
        _seed(CATALOG, groups[CATALOG], _catalog(contents))
        for shard, machine in contents.machines.items():
            _seed(shard, groups[shard], snapshot.capture(machine)())
    return contents


@contextmanager
def _drafting(root: Path) -> Iterator[Path]:
    """A node's folder appears only when whole, or it could be started and found an empty cluster."""
    try:
        root.mkdir(parents=True, exist_ok=True)
        if any(root.iterdir()):
            raise Conflict(f"{root} is not empty, and is never overwritten; choose another folder")
        with tempfile.TemporaryDirectory(".partial", ".", root) as draft:
            yield Path(draft)
            for path in list(Path(draft).iterdir()):
                path.rename(root / path.name)
        DiskFolder(root).sync()
    except OSError as error:
        raise Invalid(f"cannot write under {root}: {error.strerror or error}") from None


def _write_history(path: Path, machines: dict[int, Machine], groups: list[list[NodeConfig]]) -> None:
    """Records are numbered afresh, so that those left out are not taken for gaps."""
    with ExitStack() as stack:
        histories = {
            shard: stack.enter_context(closing(_new_history(groups[shard][0], shard))) for shard in machines
        }
        for page in file.read(path):
            if isinstance(page, HistoryPage):
                history = histories[page.shard]
                history.add(list(_kept(machines[page.shard], page.records)))
                if history.pending_bytes > FLUSH_BYTES:
                    history.flush()
        for history in histories.values():
            history.flush()
    for shard in machines:
        first, *others = (node.history(shard) for node in groups[shard])
        for other in others:
            shutil.copytree(first, other, copy_function=_copy_synced)
            for folder in other, other.parent:
                DiskFolder(folder).sync()


def _new_history(node: NodeConfig, shard: int) -> History:
    return History(node.history(shard), owner_of(node.cluster, shard))


def _kept(machine: Machine, found: list[Record]) -> Iterator[Record]:
    for each in found:
        if record := as_restored(machine, each):
            machine.seq += 1
            yield Record(machine.seq, record.key, record.body, record.expires)


def _copy_synced(source: str, target: str) -> None:
    copy = Path(shutil.copy(source, target))
    DiskFolder(copy.parent).truncate(copy.name, copy.stat().st_size)


def _catalog(contents: Contents) -> bytes:
    listings = {
        job.name: commands.Listing(
            name=job.name,
            id=job.id,
            shard=shard,
            spec=job.first_spec,
            load=0 if job.ended else weight_of(job.spec),
            state="made",
        )
        for shard, job in contents.jobs
    }
    last_job = max((job.id for job in listings.values()), default=0)
    return encode((commands.FORMAT, Stored(last_job=last_job, jobs=listings)))


def _seed(group: int, nodes: list[NodeConfig], state: bytes) -> None:
    """A founder's first entry, of vacant seats, as a snapshot. The first election then takes every node."""
    position = Position(1, 0, Membership(dict.fromkeys(sorted(node.name for node in nodes), VACANT)))
    for node in nodes:
        node.founding(group).unlink()
        node.log(group).mkdir()
        with tempfile.TemporaryDirectory() as marks:
            store = Store(
                DiskFolder(node.log(group)), DiskFolder(Path(marks)), node.cluster, group, node.name
            )
            for job in Save(position, lambda: state), Write(HardState(lost=False), 1, 0, [], 1, 0):
                if isinstance(error := store.perform(job), OSError):
                    raise error
        DiskFolder(node.data).sync()
