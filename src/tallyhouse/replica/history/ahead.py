"""Gives a waiting reader its seal as soon as the entry has committed, **ahead** of any replica's applying it.

Applying and comparing a large entry takes longer than committing it, and can change none of its seals. They
are the logged bytes, composed from a state that a majority had confirmed, and replicas only record them.

That reader may then ask anything, and must not be answered from the state before its seal. So calls that come
meanwhile wait until the entry is applied, or this replica no longer leads. journal/seals-ahead.md has more.
"""

import asyncio
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from tallyhouse.model.seal import SealRecord
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.rounds.shard import Shard


class Ahead:
    def __init__(self, shard: Shard, give: Callable[[SealRecord], bool]) -> None:
        """`give` returns whether any reader took the seal."""
        self._shard, self._give = shard, give
        self._entry: bytes | None = None
        self._has_given = False  # any of that entry's seals
        self._held: list[asyncio.Future[None]] = []  # calls, in the order that they came
        self._is_releasing = False

    def follow(self, entry: bytes | None) -> bool:
        """Call it after each step, with `Member.unapplied`. Returns whether it woke any reader."""
        if entry is self._entry:
            return False
        self._entry, self._has_given = entry, False
        for seal in self._seals_in(entry) if entry else ():
            self._has_given |= self._give(seal)
        if not self._is_releasing:
            self._release()
        return self._has_given

    async def caught_up(self) -> None:
        """Returns once the state has every seal that was given out before this call."""
        if self._has_given or self._is_releasing:
            self._held.append(future := asyncio.get_running_loop().create_future())
            await future

    def _release(self) -> None:
        """Newer calls are held until these have begun, so that none overtakes them."""
        held = [] if self._has_given else self._held
        self._is_releasing = bool(held)
        if held:
            self._held = []
            for future in held:
                if not future.done():
                    future.set_result(None)
            asyncio.get_running_loop().call_soon(self._release)

    def _seals_in(self, data: bytes) -> list[SealRecord]:
        """Those that are whole, and are all that their jobs' readers would be told."""
        entry = Entry(0, 0.0)
        with suppress(Exception):  # which applying it will report
            entry = self._shard.decoded(data)
        jobs, counts = self._shard.machine.jobs, Counter(seal.job_id for seal in entry.seals)
        return [
            seal
            for place, seal in enumerate(entry.seals)
            if counts[seal.job_id] == 1 and place not in entry.derived and place not in entry.alike
            if _is_plainly_next(seal, jobs.get(seal.job_id))
        ]


def _is_plainly_next(seal: SealRecord, job: Job | None) -> bool:
    """It brings no settled round to its turn, and cannot be the job's last."""
    return job is not None and seal.round == job.sealed + 1 and not (job.early or job.ended or job.following)
