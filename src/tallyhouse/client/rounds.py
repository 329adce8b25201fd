"""A submitted round and a seal, for asyncio."""

from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from tallyhouse.client.judges import Named
from tallyhouse.client.seal import BaseSeal
from tallyhouse.errors import Conflict, NotFound
from tallyhouse.model.contributors import Contributor, contributors_of, kept_values
from tallyhouse.model.explaining.seats import Seat, no_input, seats_of
from tallyhouse.model.question import is_seal_of, lost_round, other_judges
from tallyhouse.model.seal import SealRecord
from tallyhouse.values import decode

if TYPE_CHECKING:
    from tallyhouse.client.job import Job


def checked(seal: "Seal", namings: list[Named]) -> "Seal":
    if not seal.cancelled and not any(named.gave(seal.record) for named in namings):
        raise Conflict(other_judges(seal.record))
    return seal


class Round:
    """A submitted round. It runs whether or not anyone waits for it."""

    def __init__(
        self, job: "Job", round: int, key: str | None, hashes: tuple[bytes, bytes], named: Named
    ) -> None:
        self.round, self.key, self._hashes = round, key, hashes
        self._job, self._named, self._namings_before = job, named, len(job._namings)

    def __repr__(self) -> str:
        return f"<Round {self.round} of {self._job.name!r}>"

    async def result(self, timeout: float | None = None, *, ordered: bool = True) -> "Seal":
        """Conflict if another driver changed the job's judges while the input was queued.

        Also if a forced recovery lost the round. Unless `ordered`, it does not wait for earlier rounds.
        """
        seal = await self._job.seal(self.round, timeout, ordered=ordered)
        if not is_seal_of(seal.record, self.key, *self._hashes):
            raise Conflict(lost_round(seal.record))
        return checked(seal, [self._named, *self._job._namings[self._namings_before :]])


class Seal(BaseSeal):
    def __init__(self, record: SealRecord, job: "Job") -> None:
        super().__init__(record, job.spec)
        self._job = job

    async def contributors(self) -> list[Contributor]:
        """Everyone whose result is in the value, by origin and then seat."""
        return contributors_of(await self._job.detail(self.round))

    async def values(self) -> list[Any]:
        """What each contributor sent, in the same order, if the job has `keep_values`."""
        kept = (await self._job.detail(self.round, names=False, values=True)).values
        if kept is None and self.fresh + self.late:
            raise NotFound(f"round {self.round} kept no values; give its job keep_values=True")
        return [] if kept is None else kept_values(kept)

    async def input(self) -> Any:
        """What was asked, if the job has `keep_inputs`."""
        [data] = await self._job._details.inputs([self.round])
        if data is None:
            raise NotFound(no_input(self.record))
        return decode(data)

    async def seats(self) -> list[Seat]:
        """A dict for each seat. Without `keep_values`, all but the fresh seats' workers may be None."""
        return seats_of(self.record, await self._job.detail(self.round, values=True))

    async def rows(self) -> NDArray[np.void]:
        """The contributors as an array of origin, seat and worker id: far cheaper than with names."""
        return (await self._job.detail(self.round, names=False)).rows()
