"""Tells a gateway whether the tasks of rounds that it does not know as open are still wanted."""

import math

from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.wire.mesh import job_of


def answer_doubts(machine: Machine, session: Session, keys: list[int], failure: object) -> None:
    """Once an entry has committed, since a deposed leader would take a new round for one that has gone."""
    if failure or session.lost:
        return
    for key in keys:
        round_, job = machine.rounds.get(key), machine.jobs.get(job_of(key))
        if round_ and job and (not round_.sealed or (round_.carries and job.state != "deleted")):
            session.next_update.wanted.append((key, round_.expires))
        else:
            session.next_update.wanted.append((key, -math.inf))
    session.updated_at = -math.inf
