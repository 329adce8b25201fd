"""Chooses whose state a shard goes on from, at its upgrade to format 7.

Replicas of formats 5 and 6 could come to differ and still serve. The first leader after the upgrade passes
its own state to any that differs. So none leads until it has compared itself with its peers.
"""

import asyncio
import contextlib
import math
from time import monotonic

from tallyhouse.errors import TallyhouseError
from tallyhouse.replica.history.peers import Peers
from tallyhouse.replica.host import Host
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.history import Lineage, ReadLineage

FORMATS = 5, 6
LOOK_S = 0.1
ANSWER_S = 1.0
ABSENT_S = 60.0  # from the first election, for which a peer is waited for if it could have the best state
BETTER_S = 70.0  # and for which one with a better state is
REVIEW_S = 900.0  # from the start. Until then, neither counts while a running node's replica is silent.


def lineage_of(shard: Shard) -> Lineage:
    machine = shard.machine
    submitted = sum(job.submitted for job in machine.jobs.values())
    return Lineage(machine.clock, machine.numbering, submitted, shard.review.is_doubtful)


def is_due(shard: Shard) -> bool:
    """Older replicas can differ too, by what their snapshots left out. Any of those states will do."""
    return _format_of(shard) <= max(FORMATS)


def may_differ(shard: Shard) -> bool:
    """Until its first entry of a later format, which compares it with its leader's."""
    return shard.machine.migrated_to <= max(FORMATS) and _format_of(shard) in FORMATS


def _format_of(shard: Shard) -> int:
    return shard.review.last_format or shard.machine.jobs.format


async def release_once_chosen(host: Host, shard: Shard, peers: Peers) -> None:
    elected_at, reviewed_by = math.inf, monotonic() + REVIEW_S
    has_choice = _format_of(shard) in FORMATS
    while has_choice and shard.machine.migrated_to <= max(FORMATS) and monotonic() < elected_at + BETTER_S:
        await asyncio.sleep(LOOK_S)
        status = host.status()
        if peers.starting and monotonic() < reviewed_by:  # see rounds/regrouping.py
            elected_at = math.inf
        if status.leader and status.applied == status.commit:
            elected_at = min(elected_at, monotonic())
            others = await asyncio.gather(*(_ask(peers, node) for node in peers.names))
            is_patient = monotonic() < elected_at + ABSENT_S
            if is_patient and None in others and may_have_lost_inputs(shard.machine):
                continue
            if is_chosen(lineage_of(shard), others, is_patient):
                break
    host.hold_back(False)


def may_have_lost_inputs(machine: Machine) -> bool:
    """Then even a majority may be wrong. Sealed rounds need no care, since histories are merged."""
    unfinished = (job for job in machine.jobs.values() if job.submitted > job.sealed and not job.spec.every)
    return any(job.spec.wave or job.serials for job in unfinished)


def is_chosen(own: Lineage, others: list[Lineage | None], is_patient: bool) -> bool:
    """The best state is one that its log bears out, then one that has lost no input, then the commonest."""
    heard = [own, *(each for each in others if each and each.clock == own.clock)]

    def rank(lineage: Lineage) -> tuple[bool, int, int]:
        alike = sum(
            (each.numbering, each.submitted) == (lineage.numbering, lineage.submitted) for each in heard
        )
        return not lineage.is_doubtful, lineage.submitted, alike

    is_clear = len(heard) > len(others) or (not own.is_doubtful and 2 * rank(own)[-1] > 1 + len(others))
    return rank(own) == max(map(rank, heard)) and (is_clear or not is_patient)


async def _ask(peers: Peers, node: str) -> Lineage | None:
    if link := peers.link(node):
        with contextlib.suppress(TallyhouseError, TimeoutError):
            async with asyncio.timeout(ANSWER_S):
                lineage: Lineage = await link.call(ReadLineage(), Lineage)
                return lineage
    return None
