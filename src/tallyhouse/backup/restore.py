"""Writes the folders of a new cluster whose replicas start from a backup instead of from nothing."""

import fcntl
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from itertools import chain, groupby
from operator import attrgetter
from pathlib import Path

from msgspec.msgpack import encode

from tallyhouse.backup import credentials as keeping
from tallyhouse.backup import file
from tallyhouse.backup.objects import put_in_store
from tallyhouse.backup.survey import Contents, Source, parts_of, pieces_of, survey
from tallyhouse.catalog import commands
from tallyhouse.catalog.state import Stored, weight_of
from tallyhouse.config.node import NodeConfig, load_node
from tallyhouse.config.profile import load_profile
from tallyhouse.consensus.disk import HardState, Save, Write
from tallyhouse.consensus.membership import VACANT, Membership
from tallyhouse.consensus.messages import Position
from tallyhouse.errors import Conflict, Invalid
from tallyhouse.model.teams import listed_name
from tallyhouse.model.view import CATALOG
from tallyhouse.rounds.replicated import records, snapshot
from tallyhouse.rounds.replicated.inputs import excuse_excess
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.rewind import (
    as_restored,
    make_backlog,
    mark_old_states,
    note_key,
    take_from_block,
)
from tallyhouse.storage.folder import DiskFolder
from tallyhouse.storage.history import History
from tallyhouse.storage.record import owner_of
from tallyhouse.storage.store import Store
from tallyhouse.store.opening import open_store
from tallyhouse.text import counted
from tallyhouse.wire.backup import HistoryPage
from tallyhouse.wire.history import Record

FLUSH_BYTES = 4 << 20


def restore(
    source: Source,
    root: Path,
    init: Callable[[Path, file.Head], None],
    paused: bool = False,
    same_workers: bool = False,
    credentials: Path | None = None,
) -> Contents:
    """`init` writes a new cluster with the head's shards into a folder.

    `same_workers` vouches that unmarked saved states will go to workers like those that saved them.
    `credentials` is the old cluster's folder, if `init` keeps its secret: see credentials.py.
    """
    with _drafting(root) as draft:
        contents = survey(source)
        kept = credentials and keeping.check(source, contents, credentials)
        for _, job in contents.jobs:
            make_backlog(job)
            job.held |= paused and not job.ended
        for job in () if same_workers else contents.with_unmarked_states:
            mark_old_states(job)
        init(draft, contents.head)
        nodes = {name: load_node(draft / name) for name in load_profile(draft / "admin.toml").nodes}
        groups = [[nodes[name] for name in names] for names in next(iter(nodes.values())).settings.groups]
        term = keeping.begin_epoch(contents) if kept else 0
        catalog = keeping.admit(kept, draft, nodes.values()) if kept else Stored()
        _write_objects(source, contents, groups[CATALOG][0])
        _write_history(source, contents.machines, groups)
        _seed(CATALOG, groups[CATALOG], _with_jobs(catalog, contents), term)
        for shard, machine in contents.machines.items():
            excuse_excess(machine.jobs.values())
            _seed(shard, groups[shard], bytes(snapshot.capture(machine)()), term)
    return contents


@contextmanager
def _drafting(root: Path) -> Iterator[Path]:
    """A node's folder appears only when whole, or it could be started and found an empty cluster."""
    try:
        root.mkdir(parents=True, exist_ok=True)
        with _emptied(root), tempfile.TemporaryDirectory(".partial", ".restore.", root) as draft:
            yield Path(draft)
            for path in list(Path(draft).iterdir()):
                path.rename(root / path.name)
        DiskFolder(root).sync()
    except OSError as error:
        raise Invalid(f"cannot write under {root}: {error.strerror or error}") from None


@contextmanager
def _emptied(root: Path) -> Iterator[None]:
    """Locks the folder, and removes the draft of a restore that was killed."""
    folder = os.open(root, os.O_RDONLY)
    try:
        try:
            fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Conflict(f"{root} is in use by another process; choose another folder") from None
        drafts = set(root.glob(".restore.*.partial"))
        if others := set(root.iterdir()) - drafts:
            raise Conflict(
                f"{root} is not empty, as it has {min(others).name}, and is never overwritten; "
                "choose another folder"
            )
        for draft in drafts:
            shutil.rmtree(draft)
        yield
    finally:
        os.close(folder)


def _write_objects(source: Source, contents: Contents, node: NodeConfig) -> None:
    """They go under the new cluster's id, so the store may be the old cluster's."""
    if needed := set[bytes]().union(*contents.needed_objects.values()):
        if not (store := node.store(node.view())):
            raise Invalid(
                f"{source} has {counted(len(needed), 'stored object')}; give the new cluster a --store"
            )
        put_in_store(pieces_of(source, contents), open_store(node, store))


def _write_history(source: Source, machines: dict[int, Machine], groups: list[list[NodeConfig]]) -> None:
    """Records are numbered afresh, so that those left out are not taken for gaps.

    One history is open at a time, since a process may have fewer files than there are shards.
    """
    pages = (part for part in parts_of(source) if isinstance(part, HistoryPage))
    for shard, run in chain([(shard, ()) for shard in machines], groupby(pages, attrgetter("shard"))):
        with closing(_new_history(groups[shard][0], shard)) as history:
            history.follow(machines[shard].cuts, 0)
            for page in run:
                history.add(list(_kept(machines[shard], page.records)))
                if history.pending_bytes > FLUSH_BYTES:
                    history.flush()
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
        if records.is_block(each.key):
            take_from_block(machine, each)
        if record := as_restored(machine, each):
            if records.is_key(record.key):
                note_key(machine, record)
            machine.seq += 1
            yield Record(machine.seq, record.key, record.body, record.expires)


def _copy_synced(source: str, target: str) -> None:
    copy = Path(shutil.copy(source, target))
    DiskFolder(copy.parent).truncate(copy.name, copy.stat().st_size)


def _with_jobs(catalog: Stored, contents: Contents) -> bytes:
    listings = [
        commands.Listing(
            name=listed_name(job.spec.team, job.name),
            id=job.id,
            shard=shard,
            spec=job.first_spec,
            load=0 if job.ended else weight_of(job.spec),
            state="made",
        )
        for shard, job in contents.jobs
    ]
    catalog.last_job = max((job.id for job in listings), default=0)
    catalog.jobs = {job.name: job for job in listings}
    return encode((commands.FORMAT, catalog))


def _seed(group: int, nodes: list[NodeConfig], state: bytes, term: int) -> None:
    """A founder's first entry, of vacant seats, as a snapshot. The first election then takes every node."""
    position = Position(1, term, Membership(dict.fromkeys(sorted(node.name for node in nodes), VACANT)))
    for node in nodes:
        node.founding(group).unlink()
        node.log(group).mkdir()
        with tempfile.TemporaryDirectory() as marks:
            store = Store(
                DiskFolder(node.log(group)), DiskFolder(Path(marks)), node.cluster, group, node.name
            )
            for job in (
                Save(position, lambda: state),
                Write(HardState(term=term, lost=False), 1, term, [], 1, 0),
            ):
                if isinstance(error := store.perform(job), OSError):
                    raise error
        DiskFolder(node.data).sync()
