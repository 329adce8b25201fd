"""Bugs to plant in the product, each with the faults that bring it out.

`python -m tests.sim.system.planted [NAME ...]` prints how many of 40 seeds catch each one.
"""

import copy
import math
import struct
import sys
from collections import Counter
from contextlib import nullcontext
from typing import Any, NamedTuple
from unittest.mock import patch

import numpy as np

from tallyhouse.consensus.leader import Leader as RaftLeader
from tallyhouse.gateway import roster
from tallyhouse.gateway.assignment import Assignment
from tallyhouse.gateway.benching import Benching
from tallyhouse.gateway.leases import Cause, Leases
from tallyhouse.liveness.detector import Detector
from tallyhouse.model.job import ANY_VERSION, JobSpec
from tallyhouse.model.outcome import FIRST_CODE, Code
from tallyhouse.replica import anchor
from tallyhouse.replica.forwarding import Forwarder
from tallyhouse.rounds import leading
from tallyhouse.rounds.leading import returners, verdicts
from tallyhouse.rounds.leading.ballots import Ballots
from tallyhouse.rounds.leading.gateways import NO_SUPPLY, Session
from tallyhouse.rounds.leading.leader import Leader
from tallyhouse.rounds.leading.open_rounds import OpenRounds
from tallyhouse.rounds.leading.outages import Outages
from tallyhouse.rounds.leading.outlook import Outlook
from tallyhouse.rounds.leading.seat_table import SeatTable
from tallyhouse.rounds.leading.sessions import Sessions
from tallyhouse.rounds.leading.splits import Splits
from tallyhouse.rounds.leading.tending import Tending
from tallyhouse.rounds.replicated import _sheet, records, sheets, snapshot
from tallyhouse.rounds.shard import Shard
from tallyhouse.storage.store import Store
from tallyhouse.wire.mesh import RESULT, job_of
from tallyhouse.worker import dialer
from tests.sim.system.promises import Broken
from tests.sim.system.world import simulate

BUGS = {}


class Bug(NamedTuple):
    owner: Any
    name: str
    wrong: Any  # takes the right function, then its arguments
    faults: tuple[str, ...]
    workload: str
    setting: Any  # makes a context that brings the bug out, and in which the right code is still right

    def run(self, seed):
        with self.setting():
            simulate(seed, only=self.faults, workload=self.workload)

    def findings(self, seed):
        """The number of a promise and a text, for each breach that this seed shows."""
        right = getattr(self.owner, self.name)
        with patch.object(self.owner, self.name, lambda *arguments: self.wrong(right, *arguments)):
            try:
                self.run(seed)
            except Broken as broken:
                return broken.findings
            except Exception as error:  # one of the product's own guards came first
                return [(7, repr(error))]
        return []


def bug(owner, name, *faults, workload="brisk", setting=nullcontext):
    return lambda wrong: BUGS.setdefault(wrong.__name__, Bug(owner, name, wrong, faults, workload, setting))


@bug(Leader, "propose", "isolate")
def receipt_before_the_sync(propose, leader, clock):
    entry = propose(leader, clock)
    while entry and leader._pending.outcomes:
        session, outcomes = leader._pending.outcomes.pop(0)
        session.next_update.outcomes.append(outcomes)
    return entry


@bug(RaftLeader, "_commit", "isolate")
def seal_by_a_deposed_leader(commit, leader):
    """Once it has begun, it takes its own disk for a majority."""
    commit(leader)
    if leader.serving:
        leader._log.commit = max(leader._log.commit, leader._log.synced)


@bug(_sheet, "record", "worker_moves")
def forgotten_refusal(record, state, runs):
    while runs:
        _, outcome, blob_bytes, rows, _ = struct.unpack_from("<QIIHB", runs)
        size = 19 + 19 * rows + blob_bytes
        record(state, runs[:size] if outcome < FIRST_CODE else b"")
        runs = runs[size:]


@bug(snapshot, "restore", "kill", "power_cut")
def snapshot_without_outcomes(restore, data):
    state = restore(data)
    for key, sheet in state.sheets.items():
        if state.rounds[key].sealed:
            blank = bytes(len(sheet.cells))
            state.sheets[key] = sheets.new_sheet(state.rounds[key], sheets.image_of(sheet), blank)
    return state


@bug(records, "recall", "worker_moves")
def old_resend_is_not_looked_up(recall, number, detail, ledger, rows):
    return recall(number + 1, detail, ledger, rows)


def second_seats():
    """As when thousands have moved since: a worker's new gateway is not told that it has answered."""
    return patch.object(returners, "KEPT_REPORTS", 0)


@bug(leading.leader, "decide", "worker_moves", "sent_away", workload="long", setting=second_seats)
def worker_counts_twice(decide, state, reports, *more):
    """It forgets who gave the results of the seats that these reports do not answer."""
    rows = np.frombuffer(b"".join(report.results for report in reports), RESULT)
    forgetful = copy.copy(state)
    forgetful.sheets = dict(state.sheets)
    for key in set(rows["key"].tolist()) & state.sheets.keys():
        cells = np.frombuffer(state.sheets[key].cells, sheets.SEAT_OUTCOME).copy()
        cells["worker"][~np.isin(np.arange(len(cells)), rows["seat"][rows["key"] == key])] = 0
        image = sheets.image_of(state.sheets[key])
        forgetful.sheets[key] = sheets.new_sheet(state.rounds[key], image, cells.tobytes())
    return decide(forgetful, reports, *more)


@bug(verdicts, "destination", "worker_pauses")
def late_work_joins_another_question(destination, state, origin):
    found = destination(state, origin)
    is_other = found == Code.OTHER_QUESTION and origin.carries
    return state.jobs[job_of(origin.key)].sealed + 1 if is_other else found


@bug(JobSpec, "quorum_count", "worker_deaths")
def deaths_lower_the_floor(quorum_count, spec, base):
    return min(quorum_count(spec, base), max(base, 1))


@bug(Forwarder, "to_leader", "bridge")
def followers_never_relay(to_leader, relay, name, term, message):
    pass


@bug(Store, "_judge", "last_copies")
def old_disk_is_trusted(judge, store, replay, stored):
    stored.proven = bool(replay.stamps)


@bug(Shard, "lead", "kill")
def slow_takeover(lead, shard, term, now):
    lead(shard, term, now)
    shard.leader._pacer.next_entry += 1.5 * (term > 1)


@bug(Detector, "judge", "worker_deaths")
def silent_workers_stay_live(judge, detector, connected, live, now):
    """It dates their frames too, since the live count drops a worker whose last frame is old."""
    judge(detector, connected, live, now)
    detector.heard[: len(connected)][connected] = now
    return connected.copy()


@bug(Sessions, "judge", "starve", workload="long")
def lagging_gateways_seats_are_silent(judge, sessions, *arguments):
    judge(sessions, *arguments)
    for session in sessions.outlook.lagging:
        for key, open_round in sessions._rounds.by_key.items():
            if share := open_round.seats.shares.get(session):
                share.running, open_round.seats._union = 0, None
                sessions._rounds.touch([key])


@bug(Tending, "_begin_sealing", "duplicates", workload="scarce")
def waiting_seats_leave_the_base(begin_sealing, tending, open_round, labels, *more):
    labels = labels._replace(waiting=0, unoffered=labels.unoffered | labels.waiting)
    return begin_sealing(tending, open_round, labels, *more)


@bug(Tending, "_is_behind", "duplicates")
def every_round_settles(is_behind, tending, open_round, tended):
    return False


@bug(SeatTable, "evidence", "failover", workload="long")
def takeover_does_not_wait(evidence, table, outlook, *workers):
    if outlook.taking_over:
        table.adrift(outlook := Outlook())  # which ends those graces too
    return evidence(table, outlook, *workers)


def slow_moves():
    """As in a large fleet: workers that closing gateways sent away are not all back with the majority."""
    return patch.object(dialer, "MOVE_PAUSE_S", 1.5)


@bug(Outages, "grace_ends", "no_majority", workload="straggling", setting=slow_moves)
def no_grace_after_an_outage(grace_ends, outages, *arguments):
    return -math.inf


@bug(OpenRounds, "lose", "kill_gateway", workload="long")
def no_grace_after_a_lost_gateway(lose, rounds, session, lost_at):
    lose(rounds, session, -math.inf)


@bug(Leases, "close", "sent_away", workload="long")
def moving_workers_are_silent(close, leases, connection, cause, since):
    close(leases, connection, Cause.DEATH, since)


@bug(Outlook, "expects_workers", "duplicates", workload="long")
def vacant_seats_stay_unknown(expects_workers, outlook, deadline):
    return True


@bug(Detector, "judge", "worker_deaths", workload="long")
def dead_workers_seats_are_running(*arguments):
    return BUGS["silent_workers_stay_live"].wrong(*arguments)


@bug(SeatTable, "__init__", "worker_deaths")
def attempts_have_no_limit(init, table, fanout, attempts, deadline):
    init(table, fanout, 100, deadline)


@bug(Ballots, "are_decided", "duplicates", workload="long")
def votes_close_while_they_could_turn(are_decided, ballots, *arguments):
    return True


@bug(roster, "meets", "duplicates")
def versions_are_mixed(meets, worker, need):
    return meets(worker, need.at(ANY_VERSION))


@bug(Leader, "_must_wait", "duplicates")
def inputs_wait_for_absent_workers(must_wait, leader, spec, clock):
    return must_wait(leader, spec, clock) or (clock < 7 and leader.fleet.eligible(spec) < spec.fanout)


@bug(anchor.Anchor, "__init__", "wrong_clock")
def wall_clock_is_believed(init, self, *arguments):
    """By up to 10 s. Hours would lose outcomes too, and the check of those comes first."""
    init(self, *arguments)
    if self._own_calendar < math.inf:
        self.clock.offset = min(self._own_calendar, self.clock.offset + 10)


@bug(Session, "offers", "duplicates", workload="full")
def a_gateway_is_taken_to_have_no_workers(offers, session, need):
    return NO_SUPPLY if session.name[1] == "a" else offers(session, need)


@bug(Assignment, "unseat", "gateways_thaw", workload="overlapping")
def a_seats_second_worker_is_forgotten(unseat, round_, worker, seat):
    round_.end_hold(worker, seat)


@bug(Sessions, "_note_deafness", "cut_from_workers", workload="full")
def deaf_gateways_are_believed(note_deafness, sessions, session, cut_off_at):
    session.deaf_at = -math.inf


@bug(Splits, "judge", "split", workload="split")
def splits_go_unnoticed(judge, *arguments):
    pass


@bug(Benching, "strike_overdue", "duplicates", workload="unlike")
def one_miss_benches(strike_overdue, benching, need, connections, now, key):
    for _ in range(4):
        strike_overdue(benching, need, connections, now)


if __name__ == "__main__":
    for name in sys.argv[1:] or BUGS:
        found = {seed: findings for seed in range(40) if (findings := BUGS[name].findings(seed))}
        promises = Counter(promise for findings in found.values() for promise in dict(findings))
        print(f"{name}: {len(found)} seeds {list(found)}, promises {dict(promises)}", flush=True)
