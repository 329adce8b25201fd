"""Looks submitted keys up in history, which alone has those of retired rounds."""

import asyncio
from collections import Counter

from tallyhouse.errors import Unavailable
from tallyhouse.replica.archive import Archive
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.state import Job


class Keys:
    """A job's calls return in the order of their arrival, which a client's pipeline of submits relies on."""

    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._wanted: list[tuple[bytes, asyncio.Future[bytes | None]]] = []  # at most a link's calls each
        self._any_wanted = asyncio.Event()
        self._waiting: Counter[int] = Counter()  # calls, by job

    async def find(self, job: Job, label: bytes) -> tuple[int, bytes] | None:
        """The round and input hash of a sealed round with this label. None too if `job.labels` has it."""
        if job.id not in self._waiting and (label in job.labels or not job.may_have_sealed(label)):
            return None
        future: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        self._wanted.append((records.label_key(job.id, label), future))
        self._any_wanted.set()
        self._waiting[job.id] += 1
        try:
            stored = await future
        finally:
            self._waiting[job.id] -= 1
            if not self._waiting[job.id]:
                del self._waiting[job.id]
        return None if stored is None else records.label_decoder.decode(stored)

    async def run(self) -> None:
        """All the calls that wait share one trip to the disk's thread."""
        while True:
            await self._any_wanted.wait()
            self._any_wanted.clear()
            wanted, self._wanted = self._wanted, []
            try:
                bodies = await self._archive.get([key for key, _ in wanted])
            except Unavailable as error:
                for _, future in wanted:
                    if not future.done():
                        future.set_exception(Unavailable(*error.args))
                continue
            for (_, future), body in zip(wanted, bodies, strict=True):
                if not future.done():
                    future.set_result(body)
