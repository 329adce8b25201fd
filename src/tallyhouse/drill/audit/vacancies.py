"""Promise 4: a seat with no worker is waiting just when a spare worker could take it.

A spare worker is live, matching and unbenched, and has no seat in the round. Workers are not told of a
benching, and the missed rounds of any job whose deadline is no shorter can cause one. So each job's audit
notes the seals that left seats unoffered beside live workers, and they are judged at the end against how
many of those could have been benched.
"""

import numpy as np

from tallyhouse.drill.audit.findings import Findings, Vacancy
from tallyhouse.drill.audit.ledger import Ledger
from tallyhouse.drill.audit.live import slip_of
from tallyhouse.drill.audit.truth import STALE_S, patience_s
from tallyhouse.drill.plan import Plan
from tallyhouse.model.seal import SealRecord

BENCHED_S = 60.0  # a worker that is well again has had a probe by then
RELIABLE = 0.1  # at this error rate or under, the few who fail often enough to be benched are within the slip


class Spares:
    """Bounds on the workers that could have had a seat in each of one job's rounds."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        truth, schedule, kind = ledger.truth, ledger.schedule, ledger.job.kind
        pools, pool_of = truth.plan.scenario.workers, truth.plan.workers["pool"]
        matching = np.array([set(kind.needs) <= set(pool.tags) for pool in pools], bool)[pool_of]
        reliable = np.array([pool.error_rate <= RELIABLE for pool in pools], bool)[pool_of]
        window = schedule.earliest, schedule.latest + truth.slack_s, STALE_S + truth.slack_s
        self._least = truth.due[patience_s(kind)].count(*window, matching & reliable)
        self._most = matching.sum() - truth.gone.count(*window, matching)

    def check(self, seal: SealRecord, where: str, in_trouble: bool, found: Findings) -> None:
        if not (seal.unoffered or seal.waiting):
            return
        ledger, at = self._ledger, seal.round
        earliest, latest = ledger.schedule.earliest[at], ledger.schedule.latest[at]
        tasks = ledger.tasks[slice(*np.searchsorted(ledger.origin, [at, at + 1]))]
        seated = len(np.unique(tasks["worker"]))
        spare = int(self._least[at] - slip_of(self._least[at])) - seated
        if seal.unoffered and (surplus := spare - seal.waiting - seal.unknown) > 0:
            example = f"{where}: {spare} workers were spare"
            found.vacancies.append(Vacancy(float(latest), ledger.job.kind.deadline_s, surplus, example))
        # A worker with a fresh result has a seat, and the leader knows it.
        answered = tasks["worker"][tasks["outcome"] == at]
        gone = ledger.truth.gone.cover(answered, earliest - STALE_S, latest)
        most = self._most[at] - np.count_nonzero(~gone)
        if seal.waiting > most + slip_of(self._most[at]) and not in_trouble:
            found.broke(4, "seats waited for workers that did not exist", f"{where}: {most} could be spare")


def check_vacancies(plan: Plan, found: Findings) -> None:
    """Given the findings of every job."""
    missed = [row for row in found.rounds if row.fresh < row.quorum]
    missed_at = np.array([row.start_s + row.elapsed_ms / 1000 for row in missed])
    struck = np.array([row.owed + row.silent for row in missed])
    deadlines_s = np.array([plan.jobs[row.job].kind.deadline_s for row in missed])
    for vacancy in found.vacancies:
        recent = (missed_at <= vacancy.at_s) & (missed_at > vacancy.at_s - BENCHED_S)
        if vacancy.surplus > struck[recent & (deadlines_s >= vacancy.deadline_s)].sum():
            found.broke(4, "waiting seats were left out of the base", vacancy.example)
