"""Reads a running cluster into the parts of a backup."""

import time
from collections.abc import Callable, Generator, Iterator
from datetime import UTC, datetime
from typing import Any

from msgspec import Raw
from msgspec.msgpack import decode
from msgspec.structs import replace

from tallyhouse.backup.file import Head, Part
from tallyhouse.model.view import View
from tallyhouse.wire.api import ClusterInfo, DescribeCluster, ReadView
from tallyhouse.wire.backup import (
    ExportHistory,
    ExportInputs,
    ExportJobs,
    HistoryPage,
    InputPage,
    JobPage,
    Place,
    ReadIndex,
    ShardRead,
)
from tallyhouse.wire.calls import Call

Ask = Callable[[Call, Any], Any]


def parts(ask: Ask) -> Iterator[Part]:
    """Every shard's jobs are read last, close together, and then the history that they have added since.

    So the backup is as of its end, and each job has all its seals. Inputs can be large, and are read before
    the jobs, so they lack only rounds that were submitted after the backup began.
    """
    info: ClusterInfo = ask(DescribeCluster(), ClusterInfo)
    view: View = ask(ReadView(), View)
    shards = [shard for shard in range(1, len(view.groups)) if shard not in view.founding]  # they are empty
    yield Head(info.id, len(view.groups) - 1, datetime.now(UTC).isoformat(timespec="seconds"))
    ask = _in_one_epoch(ask)
    copied, index = {}, {}
    for shard in shards:
        copied[shard] = yield from _history(ask, shard, 0, ask(ReadIndex(shard=shard), int))
    for shard in shards:
        yield from _inputs(ask, shard)
    for shard in shards:
        copied[shard] = yield from _history(ask, shard, copied[shard], 0)
    for shard in shards:
        index[shard] = yield from _jobs(ask, shard)
    for shard in shards:
        yield from _history(ask, shard, copied[shard], index[shard])


def paced(ask: Ask, bytes_per_s: float) -> Ask:
    """Rests after each call for at least as long as it took, so that a busy node is asked less often."""

    def slowly(call: Call, reply: Any) -> Any:
        began = time.monotonic()
        raw = ask(call, Raw)
        took_s = time.monotonic() - began
        time.sleep(max(min(took_s, 1.0), len(raw) / bytes_per_s - took_s))
        return decode(raw, type=reply)

    return slowly


def _in_one_epoch(ask: Ask) -> Ask:
    """Holds each shard's reads to the epoch of its first ReadIndex, and gives only the index of those."""
    epochs: dict[int, int] = {}

    def held(call: Call, reply: Any) -> Any:
        if isinstance(call, ReadIndex):
            place: Place = ask(call, Place)
            epochs.setdefault(call.shard, place.epoch)
            return place.index
        return ask(replace(call, epoch=epochs[call.shard]) if isinstance(call, ShardRead) else call, reply)

    return held


def _history(ask: Ask, shard: int, after: int, index: int) -> Generator[Part, None, int]:
    """Goes on to the very end, since a record that it has passed may be replaced by a later one."""
    while True:
        page: HistoryPage = ask(ExportHistory(shard=shard, after=after, index=index), HistoryPage)
        if page.records:
            yield page
        after = page.last
        if page.done:
            return after


def _inputs(ask: Ask, shard: int) -> Iterator[Part]:
    after, until, index = 0, 0, ask(ReadIndex(shard=shard), int)
    while True:
        page: InputPage = ask(ExportInputs(shard=shard, after=after, until=until, index=index), InputPage)
        if page.inputs:
            yield page
        after, until = page.last, page.until
        if page.done:
            return


def _jobs(ask: Ask, shard: int) -> Generator[Part, None, int]:
    after, index = 0, ask(ReadIndex(shard=shard), int)
    while True:
        page: JobPage = ask(ExportJobs(shard=shard, after=after, index=index), JobPage)
        yield page
        after, index = page.last, page.index
        if page.done:
            return page.index
