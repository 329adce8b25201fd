"""A submitted round and a seal, for asyncio."""

from collections.abc import Awaitable, Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tallyhouse.blobs import fetched_from
from tallyhouse.client.details import Details
from tallyhouse.client.judges import Named
from tallyhouse.client.seal import BaseSeal
from tallyhouse.client.stand_ins import NO_ROUND
from tallyhouse.errors import Conflict, NotFound
from tallyhouse.model.contributors import Contributor, contributors_of, kept_values
from tallyhouse.model.explaining.seats import Seat, no_input, seats_of
from tallyhouse.model.explaining.timeline import Timeline, timeline
from tallyhouse.model.job import JobSpec
from tallyhouse.model.question import is_seal_of, lost_round, other_judges
from tallyhouse.model.seal import SealRecord
from tallyhouse.transfers.blobs import Blobs
from tallyhouse.values import decode
from tallyhouse.wire.objects import has_references


def checked(seal: "Seal", namings: list[Named]) -> "Seal":
    if not seal.cancelled and not any(named.gave(seal.record) for named in namings):
        raise Conflict(other_judges(seal.record))
    return seal


class Round:
    """A submitted round. It runs whether or not anyone waits for it."""

    def __init__(
        self,
        job: str,
        round: int,
        key: str | None,
        hashes: tuple[bytes, bytes],
        read: Callable[..., Awaitable["Seal"]],
        namings: Callable[[], list[Named]],
    ) -> None:
        """`read` is its job's `seal`. `namings` gives the judges that its driver has accepted since."""
        self.round, self.key = round, key
        self._job, self._hashes, self._read, self._namings = job, hashes, read, namings

    def __repr__(self) -> str:
        return f"<Round {self.round} of {self._job!r}>"

    async def result(self, timeout: float | None = None, *, ordered: bool = True) -> "Seal":
        """Conflict if another driver changed the job's judges while the input was queued.

        Also if a forced recovery lost the round. Unless `ordered`, it does not wait for earlier rounds.
        """
        seal = await self._read(self.round, timeout, ordered=ordered)
        if not is_seal_of(seal.record, self.key, *self._hashes):
            raise Conflict(lost_round(seal.record))
        return checked(seal, self._namings())


class Seal(BaseSeal):
    def __init__(
        self, record: SealRecord, spec: JobSpec, details: Details, blobs: Blobs | None = None
    ) -> None:
        """`blobs` is for the blocking client."""
        super().__init__(record, spec, blobs or details.blobs)
        self._jobs_details = details

    @property
    def _details(self) -> Details:
        return self._jobs_details.of(self.record)

    async def load(self) -> Any:
        """The value, with every stored part fetched and checked."""
        blobs = self._details.blobs
        return await blobs.on_a_thread(self._load) if self._has_blobs else self._load(blobs)

    async def contributors(self) -> list[Contributor]:
        """Everyone whose result is in the value, by origin and then seat."""
        if self.round == NO_ROUND:
            return []
        return contributors_of(await self._details.one(self.round, names=True, values=False))

    async def values(self) -> list[Any]:
        """What each contributor sent, in the same order, if the job has `keep_values`."""
        if self.round == NO_ROUND:
            return []
        kept = (await self._details.one(self.round, names=False, values=True)).values
        if kept is None and self.fresh + self.late:
            raise NotFound(f"round {self.round} kept no values; give its job keep_values=True")
        with fetched_from(self._blobs):
            return [] if kept is None else kept_values(kept)

    async def input(self) -> Any:
        """What was asked, if the job has `keep_inputs`."""
        [data] = await self._details.inputs([self.round])
        if data is None:
            raise NotFound(no_input(self.record))
        if not has_references(data):
            return decode(data)
        assert self._blobs
        return await self._blobs.on_a_thread(lambda blobs: blobs.decode(data))

    async def seats(self) -> list[Seat]:
        """A dict for each seat. Without `keep_values`, all but the fresh seats' workers may be None."""
        detail = await self._details.one(self.round, names=True, values=True)
        with fetched_from(self._blobs):
            return seats_of(self.record, detail)

    async def timeline(self) -> Timeline:
        """Where its time went: the queue, workers or the cluster. Print it, or read its fields."""
        return timeline(self.record, await self._details.times(self.round))

    async def rows(self) -> NDArray[np.void]:
        """The contributors as an array of origin, seat and worker id: far cheaper than with names."""
        return (await self._details.one(self.round, names=False, values=False)).rows()
