"""What history keeps beside a round's seal, and outside its digest: its `meta`, and what its seats spent.

Spend may come at any time, even long after the seal. So each entry adds records, and none is rewritten.
Small rounds share records, within a **block** of consecutive numbers, which are far quicker to read.
A job that uses neither stores nothing. See journal/tables.md.
"""

import math
from collections import defaultdict
from collections.abc import Iterable

from msgspec.msgpack import encode
from xxhash import xxh3_64_digest

from tallyhouse.model.notes import Amounts, SeatSpend, added
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.inputs import SHELF_S
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.wire.mesh import SeatNote

BLOCK_ROUNDS = 128
SMALL_SEATS = 32


def kept_until(job: Job, clock: float) -> float:
    """As long as the seal of any round that has opened, which is kept from the job's latest deadline."""
    return max(clock, job.latest_due) + job.spec.deadline + SHELF_S + (job.spec.keep or math.inf)


def metas(job: Job, rounds: Iterable[tuple[int, Queued]]) -> dict[bytes, bytes]:
    return {records.meta_key(job.id, number): encode(asked.meta) for number, asked in rounds if asked.meta}


class Spending:
    """One entry's new charges to one job."""

    def __init__(self, job: Job) -> None:
        self._job = job
        self._are_shared = job.spec.fanout <= SMALL_SEATS
        self._parts: dict[int, list[SeatSpend]] = defaultdict(list)  # by round or block
        self._first: tuple[int, int] | None = None  # a worker and a serial, which no other entry counts

    def add(self, each: SeatNote, counted: int) -> None:
        """The worker's charges have been counted up to that serial."""
        job, seats = self._job, defaultdict[tuple[int, int], Amounts](dict)
        for name, charges in each.note.charges.items():
            for serial, number, seat, amount in charges if name in job.spent else ():
                if counted < serial <= each.note.serial and 0 < number <= job.opened:
                    amounts = seats[number, seat]
                    amounts.update(added(amounts, {name: amount}) if name in amounts else {name: amount})
        for (number, seat), amounts in seats.items():
            part = SeatSpend(number, seat, each.name or f"{each.worker:016x}", amounts)
            self._parts[number // BLOCK_ROUNDS if self._are_shared else number].append(part)
        if seats and not self._first:
            self._first = each.worker, each.note.serial

    def records(self) -> dict[bytes, bytes]:
        key_of = records.shared_spend_key if self._are_shared else records.spend_key
        suffix = xxh3_64_digest(encode(self._first))
        return {
            key_of(self._job.id, max([part.round for part in parts])) + suffix: encode(parts)
            for _, parts in sorted(self._parts.items())
        }

    def expiry(self, clock: float) -> float:
        """A periodic job can have thousands of seats a second, so its spend goes with its contributors."""
        spec = self._job.spec
        listed_until = max(clock, self._job.latest_due) + spec.contributors_kept_s
        return min(kept_until(self._job, clock), listed_until if spec.every else math.inf)
