"""Marks when each round passed each phase, for `phases.py` to read. It is far lighter than `meter.py`.

Set METER_FOLDER and METER_PHASES for the nodes and the auditors, with this folder on their PYTHONPATH.
Times are seconds from the round's start. *Levels* are when half, 90% and the last had finished.

    decided    on a leader: a round's key, the levels of its verdicts, its quorum, its seal, and that commit
    committed  on a leader: the seconds that an entry took to commit
    synced     on a replica: the seconds from beginning a write of its log until it saw that synced
    round      on an auditor: what `_describe_round` returns
"""

from collections import defaultdict
from time import monotonic

import meter
import numpy as np
import timeline

from tallyhouse.drill.records import RESENT

SHARES = 0.5, 0.9, 1.0


def install_in_node():
    from tallyhouse.node import process
    from tallyhouse.replica.host import Host, Write
    from tallyhouse.rounds.leading.leader import Leader
    from tallyhouse.rounds.leading.open_rounds import OpenRounds
    from tallyhouse.rounds.leading.tending import Tending

    settle, draft, applied = OpenRounds._settle, Tending._draft, Leader.applied
    run, begin, finish = process._run, Host._begin, Host._finish
    counts, drafted, writing = defaultdict(list), [], {}

    async def run_named(config, main):
        meter.name_process(config)
        await run(config, main)

    def count_fresh(self, open_round, *rest):
        settle(self, open_round, *rest)
        counts[open_round.round.key].append((open_round.seats.fresh.bit_count(), monotonic()))

    def note_draft(self, open_round, labels, entry, *rest):
        round_, now = open_round.round, monotonic()
        steps, started = counts.pop(round_.key, ()), now - (entry.clock - round_.started)
        quorum = round_.spec.quorum_count((labels.fresh | labels.owed).bit_count())
        wanted = *(share * labels.fresh.bit_count() for share in SHARES), quorum
        reached = (next((at for fresh, at in steps if fresh >= each), now) for each in wanted)
        drafted.append((round_.key, started, [*reached, now]))
        draft(self, open_round, labels, entry, *rest)

    def note_commit(self, entry, answers, clock):
        now = monotonic()
        applied(self, entry, answers, clock)
        meter.note("committed", round(clock - entry.clock, 5))
        while drafted:
            key, started, moments = drafted.pop()
            meter.note("decided", key, [round(at - started, 4) for at in (*moments, now)])

    def begin_timed(self, job):
        if isinstance(job, Write):
            writing[id(job)] = monotonic()
        begin(self, job)

    def note_sync(self, job, result):
        if began := writing.pop(id(job), None):
            meter.note("synced", round(monotonic() - began, 5))
        finish(self, job, result)

    OpenRounds._settle, Tending._draft, Leader.applied = count_fresh, note_draft, note_commit
    Host._begin, Host._finish, process._run = begin_timed, note_sync, run_named


def install_in_driver():
    from tallyhouse.drill import driver

    drive, audit = driver.Driver._drive, driver.audit_job

    async def drive_in_window(self, client, handles, clock):
        if not (self._post.orders.part or self._post.index):
            meter.note("window", clock.unix(0), self._plan.scenario.duration_s)
        await drive(self, client, handles, clock)

    def audit_and_describe(history, truth):
        found = audit(history, truth)
        tasks = history.tasks[history.tasks["flags"] & RESENT == 0]
        tasks = tasks[np.argsort(tasks["origin"], kind="stable")]
        origins, ids = tasks["origin"].copy(), {seal.job_id for seal in history.readings[0].seals}
        for row in found.rounds:
            its = tasks[slice(*origins.searchsorted([row.round, row.round + 1]))]
            if truth.plan.scenario.is_timed(row.start_s) and ids and (its["outcome"] == row.round).any():
                meter.note("round", max(ids) << 32 | row.round, _describe_round(row, its, truth.plan))
        return found

    driver.Driver._drive, driver.audit_job = drive_in_window, audit_and_describe


def _describe_round(row, tasks, plan):
    """Of the seats that its seal counted. A machine has finished a phase when all of its own have."""
    counted = tasks[tasks["outcome"] == row.round]
    machines, places = np.unique(plan.workers["machine"][counted["worker"]], return_inverse=True)
    described = {"shard": row.shard, "start": row.start_s, "took": row.answer_ms / 1000}
    described |= {"stages": timeline.stages(tasks, row.start_s, row.quorum), "machines": len(machines)}
    for moment in "arrived", "finished", "sent":
        times, lasts = counted[moment] - row.start_s, np.zeros(len(machines))
        np.maximum.at(lasts, places, times)
        by_seat, by_machine = (np.quantile(each, SHARES).round(4).tolist() for each in (times, lasts))
        described[moment] = by_seat, by_machine, int(machines[lasts.argmax()])
    return described
