"""Seals withdrawn inputs where they stand in the queue, for a run that is out of time.

A withdrawn input's round usually seals when its turn comes. But `map` owes an answer for each input by its
timeout, and another driver's backlog may be ahead of them for hours.
"""

import asyncio
import contextlib
import hashlib
import time
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import TallyhouseError
from tallyhouse.model.question import question_of
from tallyhouse.model.seal import SealRecord, digest_of
from tallyhouse.replica.history import unspooling
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.leading.closing import sealing
from tallyhouse.rounds.leading.open_rounds import blank
from tallyhouse.rounds.leading.seating.labels import Evidence, label
from tallyhouse.rounds.replicated.entry import Command, SealWithdrawn
from tallyhouse.rounds.replicated.sheets import contributions
from tallyhouse.rounds.replicated.state import UNDECIDED, Job, Queued, Round
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.calls import LAST_ROUND, ChangeJob
from tallyhouse.wire.mesh import round_key

MOST_INPUTS = limits.QUEUED_INPUTS  # the largest window of a `map`
STEP_INPUTS = 256
LOOK_S = 0.25
SOON_INPUTS = 2000  # withdrawn ones at the head of a queue, whose turns come at once if it has no period

_NO_HASH = hashlib.sha256().digest()


async def stop_at_timeouts(
    shard: Shard, clock: Callable[[], float], change: Callable[[ChangeJob], Awaitable[object]]
) -> None:
    """Does for a run whose driver left early what that would have done."""
    while True:
        await asyncio.sleep(LOOK_S)
        for job in [job for job in shard.machine.jobs.values() if job.timeouts] if shard.leader else ():
            with contextlib.suppress(TallyhouseError):  # it is tried again, perhaps by another leader
                for owner in [owner for at, owner in job.timeouts if at <= clock()]:
                    await change(
                        ChangeJob(job=job.id, cancel=True, until=LAST_ROUND, owner=owner, running=True)
                    )


async def seal_early(
    cluster: str,
    shard: Shard,
    archive: Archive,
    commit: Callable[[list[Command | None]], Awaitable[object]],
    job: Job,
) -> None:
    numbers = _waiting(job)
    for start in range(0, len(numbers), STEP_INPUTS):
        some = numbers[start : start + STEP_INPUTS]
        inputs = await unspooling.read(archive, job, some)
        inputs |= {n: job.queued(n) for n in some if job.opened < n <= job.opened + len(job.queue)}
        keyed = {
            n: asked.withdrawn for n, asked in inputs.items() if asked.key is not None and not asked.withheld
        }
        await commit([SealWithdrawn(job.id, _seals(cluster, shard, job, keyed)), None])


def _waiting(job: Job) -> list[int]:
    """The last withdrawn inputs, as many as one run can have queued, that have long to wait for a seal."""
    soon = next((at for at, asked in enumerate(job.queue) if not asked.is_withdrawn), len(job.queue))
    first = job.opened + 1 + (0 if job.spec.every else min(soon, SOON_INPUTS, job.room))
    numbers = [n for n, asked in enumerate(job.queue, job.opened + 1) if asked.is_withdrawn and n >= first]
    numbers += job.spool.last_withdrawn(MOST_INPUTS)
    return [number for number in numbers[-MOST_INPUTS:] if not job.has_settled(number)]


def _seals(cluster: str, shard: Shard, job: Job, inputs: dict[int, Queued]) -> list[SealRecord]:
    machine, seals, version = shard.machine, [], job.spec.version or UNDECIDED
    spec = job.spec.with_seats(min(job.spec.wave, job.spec.fanout)) if job.spec.wave else job.spec
    empty = {"arrivals": contributions(0, b"").arrivals, "contributors": _NO_HASH, "sealed_at": time.time()}
    empty |= {"aggregate_hash": spec.aggregate.digest, "values_hash": _NO_HASH if spec.keep_values else None}
    for number, asked in inputs.items():
        question = question_of(asked.input_hash, asked.key, version)
        round_ = Round(round_key(job.id, number), spec, asked, question, machine.clock, 0, 0, version=version)
        round_.stood_still = machine.stood_still
        open_round = blank(round_, 0.0)
        labels = label(Evidence(open_round.seats.seats))
        seal = replace(sealing.draft_seal(cluster, machine, open_round, labels, "exhausted"), **empty)
        if open_round.panel and shard.leader:
            seal = replace(seal, panel=sealing.count_by_tag(open_round, labels, shard.leader.fleet))
        seals.append(replace(seal, digest=digest_of(seal)))
    return seals
