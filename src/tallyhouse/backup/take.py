"""Reads a running cluster into the parts of a backup."""

import math
import time
from collections.abc import Callable, Generator, Iterator
from datetime import UTC, datetime
from typing import Any

from msgspec import Raw
from msgspec.msgpack import decode
from msgspec.structs import replace

from tallyhouse.backup.file import Head, Part, Tokens
from tallyhouse.errors import NotFound, Overloaded
from tallyhouse.model.view import View
from tallyhouse.wire.api import ClusterInfo, DescribeCluster, ListTokens, ReadView, TokenInfo
from tallyhouse.wire.backup import (
    Capture,
    ChangePage,
    ExportChanges,
    ExportHistory,
    ExportIds,
    ExportInputs,
    ExportJobs,
    ExportMoreChanges,
    ExportPiece,
    HistoryPage,
    InputPage,
    JobIds,
    JobPage,
    LargePage,
    Place,
    ReadIndex,
    ShardRead,
)
from tallyhouse.wire.calls import Call

Ask = Callable[[Call, Any], Any]

LOSING_S = 300.0  # for which a backup may fail to gain on a shard's replacements
PAGE_TRIES = 5


def parts(ask: Ask) -> Iterator[Part]:
    """Every shard's jobs are read late, close together, and then the history that they had added by then.

    So the backup is as of that read, and each job has all its seals, unless it is missing from the last part.
    Inputs can be large, and are read before the jobs, so they lack only rounds that were submitted after the
    backup began.
    """
    info: ClusterInfo = ask(DescribeCluster(), ClusterInfo)
    view: View = ask(ReadView(), View)
    shards = shards_of(view)
    yield replace(head_of(info.id, view, time.time()), ends_with_ids=True)
    ask = in_one_epoch(ask, {})
    copied, read = {}, {}
    for shard in shards:
        copied[shard] = yield from history(ask, shard, 0, ask(ReadIndex(shard=shard), int))
    for shard in shards:
        yield from _inputs(ask, shard)
    for shard in shards:
        copied[shard] = yield from history(ask, shard, copied[shard], 0)
    for shard in shards:
        read[shard] = yield from _jobs(ask, shard)
    for shard, page in read.items():
        yield from ending(ask, page, copied[shard])


def shards_of(view: View) -> list[int]:
    """Those that may have jobs."""
    return [shard for shard in range(1, len(view.groups)) if shard not in view.founding]


def head_of(cluster: str, view: View, began: float) -> Head:
    taken = datetime.fromtimestamp(began, UTC).isoformat(timespec="seconds")
    return Head(cluster, len(view.groups) - 1, taken, fixed_shards=view.shards is not None)


def with_tokens(parts: Iterator[Part], ask: Ask) -> Iterator[Part]:
    """They come last, so that the revocations are as recent as can be."""
    yield from parts
    yield tokens(ask, ask(ReadView(), View))


def tokens(ask: Ask, view: View) -> Tokens:
    """The view has the revocations in order, and the list any that have come since."""
    began = time.time()
    listed: list[TokenInfo] = ask(ListTokens(), list[TokenInfo])
    revoked = dict.fromkeys([*view.revoked, *(each.id for each in listed if each.revoked)])
    return Tokens(listed, list(revoked), began, time.time())


def ending(ask: Ask, jobs: JobPage, after: int) -> Iterator[HistoryPage | JobIds]:
    """The rest of the history that a shard's jobs need, as of that page, and which of them it still has."""
    last = yield from history(ask, jobs.shard, after, jobs.index, jobs.seq)
    yield from _replacements(ask, jobs.shard, last, jobs.index)
    yield ask(ExportIds(shard=jobs.shard, index=ask(ReadIndex(shard=jobs.shard), int)), JobIds)


def paced(ask: Ask, bytes_per_s: float) -> Ask:
    """Rests after each call for at least as long as it took, so that a busy node is asked less often."""

    def slowly(call: Call, reply: Any) -> Any:
        began = time.monotonic()
        raw = ask(call, Raw)
        took_s = time.monotonic() - began
        time.sleep(max(min(took_s, 1.0), len(raw) / bytes_per_s - took_s))
        return decode(raw, type=reply)

    return slowly


def in_one_epoch(ask: Ask, epochs: dict[int, int]) -> Ask:
    """Holds each shard's reads to the epoch of its first ReadIndex, and gives only the index of those."""

    def held(call: Call, reply: Any) -> Any:
        if isinstance(call, ReadIndex):
            place: Place = ask(call, Place)
            epochs.setdefault(call.shard, place.epoch)
            return place.index
        return ask(replace(call, epoch=epochs[call.shard]) if isinstance(call, ShardRead) else call, reply)

    return held


def history(
    ask: Ask, shard: int, after: int, index: int, until: int = 0
) -> Generator[HistoryPage, None, int]:
    """By default, as far as the shard has come by now. It may write faster than the backup reads."""
    while True:
        page: HistoryPage = ask(ExportHistory(shard=shard, after=after, index=index), HistoryPage)
        yield page
        after, until = page.last, until or page.head
        if after >= until:
            return after


def _replacements(ask: Ask, shard: int, after: int, index: int) -> Iterator[HistoryPage]:
    """Goes on to the very end, since a record that was replaced before it was read has moved there."""
    least_behind, gained_at = math.inf, time.monotonic()
    while True:
        call = ExportHistory(shard=shard, after=after, index=index, only_replacements=True)
        page: HistoryPage = ask(call, HistoryPage)
        yield page
        if page.done:
            return
        after = page.last
        if page.head - after < least_behind:
            least_behind, gained_at = page.head - after, time.monotonic()
        elif time.monotonic() - gained_at > LOSING_S:
            raise Overloaded(f"shard {shard} writes faster than the backup reads; give it a higher --rate")


def _inputs(ask: Ask, shard: int) -> Iterator[Part]:
    after, until, index = 0, 0, ask(ReadIndex(shard=shard), int)
    while True:
        page: InputPage = ask(ExportInputs(shard=shard, after=after, until=until, index=index), InputPage)
        if page.inputs:
            yield page
        after, until = page.last, page.until
        if page.done:
            return


def _jobs(ask: Ask, shard: int) -> Generator[Part, None, JobPage]:
    """Returns the last page."""
    after, index = 0, ask(ReadIndex(shard=shard), int)
    while True:
        page = _job_page(ask, ExportJobs(shard=shard, after=after, index=index))
        yield page
        after, index = page.last, page.index
        if page.done:
            return page


def _job_page(ask: Ask, call: ExportJobs, tries: int = PAGE_TRIES) -> JobPage:
    """A large one is read from one replica, so it is begun again if that is lost."""
    page: JobPage | LargePage = ask(call, JobPage | LargePage)
    if isinstance(page, JobPage):
        return page
    data = bytearray()
    try:
        while len(data) < page.size_bytes:
            data += ask(ExportPiece(shard=call.shard, name=page.name, offset=len(data)), bytes)
    except NotFound:
        if tries == 1:
            raise
        return _job_page(ask, call, tries - 1)
    return decode(data, type=JobPage)


def changes(ask: Ask, shard: int, since: Capture | None, index: int) -> list[ChangePage]:
    """What has changed in the jobs since that capture. If that is lost, that is everything."""
    try:
        pages: list[ChangePage] = [ask(ExportChanges(shard=shard, since=since, index=index), ChangePage)]
    except NotFound:
        pages = [ask(ExportChanges(shard=shard, index=index), ChangePage)]
    while not pages[-1].done:
        pages.append(
            ask(ExportMoreChanges(shard=shard, capture=pages[0].capture, page=len(pages)), ChangePage)
        )
    return pages
