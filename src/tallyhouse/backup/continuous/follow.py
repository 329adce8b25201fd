"""Keeps a continuous backup close behind its cluster."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.backup import take
from tallyhouse.backup.continuous.segments import Checked, Part, Point, object_name
from tallyhouse.backup.continuous.writer import Writer
from tallyhouse.backup.file import Loss
from tallyhouse.backup.objects import Pauses, fetched, named_in
from tallyhouse.errors import Conflict, Damaged, NotFound, Overloaded, Unavailable
from tallyhouse.model.view import CATALOG, View
from tallyhouse.rounds.replicated.changes import NewFields, changes_in
from tallyhouse.storage import spans
from tallyhouse.transfers.store import Nodes, Store
from tallyhouse.wire.api import ClusterInfo, DescribeCluster, ReadView
from tallyhouse.wire.backup import Capture, ChangePage, HistoryPage, JobIds, ReadIndex
from tallyhouse.wire.objects import Access, Reference

PASS_S = 2.0
THREADS = 8  # for shards, and as many for objects
CATCH_UP_BYTES = 16 * limits.MIB  # of one shard's history in a pass
TOKENS_S = 60.0  # between records of the tokens, if only their time left or their last use has changed
OUTAGE_S = 5.0  # of the cluster's store, after which a shard is left for the next pass

PASSING = Unavailable, Overloaded, NotFound, OSError


class _Reading(NamedTuple):
    history: list[HistoryPage]
    changes: list[ChangePage]
    ids: list[int] | None = None  # None while it is catching up
    object_bytes: int = 0


class Follower:
    def __init__(
        self, writer: Writer, ask: take.Ask, nodes: Nodes, bytes_per_s: float, warn: Callable[[str], None]
    ) -> None:
        self.obstacle = ""  # to the last pass
        self._writer, self._nodes, self._bytes_per_s, self._warn = writer, nodes, bytes_per_s, warn
        self._ask = take.in_one_epoch(ask, writer.epochs)
        self._view: View | None = None
        self._captures: dict[int, Capture] = {}  # by shard
        self._reached: dict[int, float] = {}  # by group
        self._readers, self._copiers = ThreadPoolExecutor(THREADS), ThreadPoolExecutor(THREADS)

    def step(self) -> float:
        """One pass. Returns how long to rest. An outage only sets `obstacle`."""
        began, obstacles = time.monotonic(), list[str]()
        try:
            self._writer.flush()
            size, is_behind = self._pass(obstacles)
            self._writer.flush()
        except PASSING as error:
            size, is_behind, obstacles = 0, False, [str(error)]
        self.obstacle = obstacles[0] if obstacles else "it is catching up" if is_behind else ""
        return max(0.0, began + max(size / self._bytes_per_s, 0 if is_behind else PASS_S) - time.monotonic())

    def close(self) -> None:
        for pool in self._readers, self._copiers:
            pool.shutdown(wait=False, cancel_futures=True)

    def _pass(self, obstacles: list[str]) -> tuple[int, bool]:
        """A group that is out of reach stays as it was, and holds no other back. Returns the bytes read."""
        began, size, is_behind = time.time(), 0, False
        info: ClusterInfo = self._ask(DescribeCluster(), ClusterInfo)
        if info.id != self._writer.label.cluster:
            raise Conflict(f"the profile now leads to cluster {info.id}, which needs a backup of its own")
        try:
            self._read_catalog()
            self._reached[CATALOG] = began
        except PASSING as error:
            obstacles.append(f"the catalog: {error}")
        shards = take.shards_of(self._view) if self._view else []
        for start in range(0, len(shards), THREADS):
            some = {shard: self._readers.submit(self._read, shard) for shard in shards[start:][:THREADS]}
            for shard, coming in some.items():
                try:
                    reading = coming.result()
                except PASSING as error:
                    obstacles.append(f"shard {shard}: {error}")
                    continue
                size += self._add(shard, reading)
                if reading.ids is None:
                    is_behind = True
                else:
                    self._reached[shard] = began
            self._writer.flush()
        self._writer.end_pass(self._point([CATALOG, *shards]))
        return size, is_behind

    def _point(self, groups: list[int]) -> Point | None:
        """Each shard must have been read anew, since a killed writer may have left part of its changes."""
        if self._view is None or not self._reached.keys() >= set(groups):
            return None
        reached = min(self._reached[group] for group in groups)
        return Point(take.head_of(self._writer.label.cluster, self._view, reached), reached)

    def _read_catalog(self) -> None:
        view: View = self._ask(ReadView(), View)
        tokens, last = take.tokens(self._ask, view), self._writer.progress.tokens
        self._view = view
        if last:  # a forced recovery may have lost some
            tokens.revoked = list(dict.fromkeys([*last.revoked, *tokens.revoked]))
        if last is None or tokens.revoked != last.revoked:
            self._writer.add(tokens)
        elif {each.id for each in tokens.listed} != {each.id for each in last.listed} or (
            tokens.listed != last.listed and abs(tokens.read_at - last.read_at) >= TOKENS_S
        ):
            self._writer.add(replace(tokens, revoked_by=last.revoked_by))

    def _read(self, shard: int) -> _Reading:
        """On a thread of its own. It only adds objects to the backup, so it can be done again."""
        try:
            reading = self._read_shard(shard)
        except Conflict:
            raise Conflict(
                f"shard {shard} was restored or recovered by force, so it no longer goes on from "
                f"{self._writer.files.url}. That backup is still good. Follow the cluster to a new place."
            ) from None
        return reading._replace(object_bytes=self._copy_objects(shard, reading))

    def _read_shard(self, shard: int) -> _Reading:
        ask, pages, size = self._ask, [], 0
        index = ask(ReadIndex(shard=shard), int)
        for page in take.history(ask, shard, self._writer.progress.copied.get(shard, 0), 0):
            pages.append(page)
            size += sum(len(each.key) + len(each.body) for each in page.records)
            if size > CATCH_UP_BYTES:
                return _Reading(pages, [])
        changes = take.changes(ask, shard, self._captures.get(shard), index)
        *rest, ids = take.ending(ask, changes[-1].shard_state, pages[-1].last)
        assert isinstance(ids, JobIds)
        return _Reading([*pages, *(each for each in rest if isinstance(each, HistoryPage))], changes, ids.ids)

    def _copy_objects(self, shard: int, reading: _Reading) -> int:
        """Returns their size. Those of an open round would be swept within seconds of its seal."""
        pages: list[HistoryPage | ChangePage] = [*reading.changes, *reading.history]
        named = {reference: access for page in pages for reference, access in named_in(page).items()}
        if not named:
            return 0
        pauses, size = Pauses(self._ask, [shard], self._writer.label.id.encode()), 0
        try:
            pauses.renew()
            for more in self._copiers.map(self._copy_object, named, named.values()):
                size += more
                pauses.renew()
        finally:
            pauses.end()
        return size

    def _copy_object(self, reference: bytes, access: Access) -> int:
        files, name, size = self._writer.files, object_name(reference), Reference.unpack(reference).size
        if files.size(name) == size:
            return 0
        try:
            with fetched(Store(self._nodes, access, OUTAGE_S), reference) as pieces:
                files.write(name, pieces)
        except Damaged as error:
            self._warn(f"{error}, so the backup lacks it")
        except NotFound:  # its job has been deleted
            pass
        return size

    def _add(self, shard: int, reading: _Reading) -> int:
        writer = self._writer
        size = sum(writer.add(page) for page in reading.history if page.records)
        if reading.ids is None:
            return size + reading.object_bytes
        changed: list[NewFields] = []
        for page in reading.changes:
            changes = changes_in(page.changes)
            changed += [each for each in changes if isinstance(each, NewFields)]
            size += writer.add(page) if changes or page.starts_afresh else 0
        size += sum(map(writer.add, self._checked(shard, changed, set(reading.ids))))
        self._captures[shard] = reading.changes[0].capture
        return size + reading.object_bytes

    def _checked(self, shard: int, changed: list[NewFields], ids: set[int]) -> list[Part]:
        """A seal that was gone by the backup's first point is no loss."""
        progress, parts = self._writer.progress, list[Part]()
        seals = progress.seals.get(shard, {})
        for job in changed if progress.point else ():
            if job.job in ids and (gaps := spans.gaps(seals.get(job.job, ()), job.sealed)):
                count = sum(stop - start for start, stop in gaps)
                parts.append(loss := Loss(job.job, job.name, count, gaps[0][0], gaps[-1][1] - 1))
                self._warn(str(loss))
        sealed = {each.job: each.sealed for each in changed}
        deleted = sorted((seals.keys() | sealed.keys()) - ids)
        return [*parts, Checked(shard, sealed, deleted)] if sealed or deleted else parts
