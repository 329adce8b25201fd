"""Keeps the jobs as a continuous backup last read them, so that it is sent only what has changed since."""

import asyncio
import os
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from time import thread_time

from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.errors import NotFound, Unavailable
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated.changes import Change, Copy, NewRound, changes_between, copy_of, size_of
from tallyhouse.rounds.replicated.records import input_key
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.backup import Capture, ChangePage, JobPage
from tallyhouse.wire.mesh import round_key

PAGE_BYTES = limits.MIB  # passed by at most one change
PAGE_S = 0.005  # of the loop's CPU that one may take, besides a single job's work
KEPT_S = 300.0  # since its last use. It holds on to the inputs of rounds that have sealed.
MOST_CAPTURES = 6  # a backup needs two


@dataclass
class _Kept:
    jobs: dict[int, Copy]  # so far
    steps: Iterator[Change | None]
    shard_state: Callable[[], JobPage]
    is_whole: bool
    pages: int = 0  # that it has made
    last: ChangePage | None = None
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    expiry: asyncio.TimerHandle | None = None


class Captures:
    def __init__(self, shard: Shard, archive: Archive, node: str) -> None:
        self._shard, self._archive, self._node = shard, archive, node
        self._kept: dict[Capture, _Kept] = {}  # the latest used last

    async def begin(
        self, since: Capture | None, families: Iterator[list[Job]], shard_state: Callable[[], JobPage]
    ) -> ChangePage:
        """The first page. The capture before `since` is no longer needed."""
        before, jobs = self._use(since).jobs if since else {}, dict[int, Copy]()
        name = Capture(self._node, since.backup if since else os.urandom(8), os.urandom(8))
        for older in [each for each in self._kept if each.backup == name.backup and each != since]:
            self._forget(older)
        self._kept[name] = _Kept(jobs, self._steps(families, before, jobs), shard_state, not since)
        if len(self._kept) > MOST_CAPTURES:
            self._forget(next(iter(self._kept)))
        return await self.page(name, 0)

    async def page(self, name: Capture, number: int) -> ChangePage:
        """The next, or the last again."""
        capture = self._use(name)
        async with capture.turn:
            if number == capture.pages:
                capture.pages, capture.last = number + 1, None
                capture.last = await self._next_page(name, capture)
            if number != capture.pages - 1 or capture.last is None:
                raise NotFound("that page of the jobs' changes is no longer kept")
            return capture.last

    def _steps(
        self, families: Iterator[list[Job]], before: dict[int, Copy], jobs: dict[int, Copy]
    ) -> Iterator[Change | None]:
        """It fills `jobs`. A family is copied at one moment, and None comes after it."""
        for family in families:
            copies = {job.id: copy_of(self._shard.machine, job, before.get(job.id)) for job in family}
            jobs |= copies
            for id, new in copies.items():
                if (old := before.get(id)) is not new:
                    yield from changes_between(old.rewound if old else None, new.rewound)
            yield None

    async def _next_page(self, name: Capture, capture: _Kept) -> ChangePage:
        changes: list[Change] = []
        shelved: dict[int, NewRound] = {}
        size, due, done = 0, thread_time() + PAGE_S, False
        for change in capture.steps:
            if change:
                changes.append(change)
                size += size_of(change)
            if isinstance(change, NewRound) and (more := _shelved_bytes(capture, change)):
                shelved[round_key(change.job, change.number)] = change
                size += more
            if size > PAGE_BYTES or thread_time() > due:
                break
        else:
            done = True
        for key, data in (await shelved_inputs(self._archive, list(shelved))).items():
            shelved[key].input = data
        state = capture.shard_state()
        return ChangePage(
            shard=state.shard,
            changes=encode(changes),
            capture=name,
            starts_afresh=capture.is_whole and capture.pages == 1,
            done=done,
            shard_state=state,
        )

    def _use(self, name: Capture) -> _Kept:
        if (capture := self._forget(name)) is None:
            raise NotFound("this replica does not have that capture of the jobs")
        self._kept[name] = capture
        capture.expiry = asyncio.get_running_loop().call_later(KEPT_S, self._forget, name)
        return capture

    def _forget(self, name: Capture) -> _Kept | None:
        capture = self._kept.pop(name, None)
        if capture and capture.expiry:
            capture.expiry.cancel()
        return capture


def _shelved_bytes(capture: _Kept, change: NewRound) -> int:
    """Of an input that is to be sent."""
    return 0 if change.input is None else capture.jobs[change.job].shelved.get(change.number, 0)


async def shelved_inputs(archive: Archive, keys: list[int]) -> dict[int, bytes]:
    """By round key."""
    inputs = {}
    stored = await archive.get([input_key(*divmod(key, 1 << 32)) for key in keys], True)
    for key, data in zip(keys, stored, strict=True):
        if data is None:
            raise Unavailable("an overdue round has yet to seal")
        inputs[key] = data
    return inputs
