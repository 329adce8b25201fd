"""Bugs against every promise but the fourth."""

import copy
import math
import struct
from unittest.mock import patch

import numpy as np

from tallyhouse.consensus.leader import Leader as RaftLeader
from tallyhouse.consensus.machine import Machine as RaftMachine
from tallyhouse.liveness.detector import Detector
from tallyhouse.model.outcome import FIRST_CODE, Code
from tallyhouse.replica import anchor
from tallyhouse.replica.service import StoredShard
from tallyhouse.rounds import leading
from tallyhouse.rounds.leading.closing import verdicts
from tallyhouse.rounds.leading.leader import Leader
from tallyhouse.rounds.leading.starting.versions import Versions
from tallyhouse.rounds.leading.tending import Tending
from tallyhouse.rounds.replicated import _sheet, records, sheets, snapshot
from tallyhouse.rounds.shard import Shard
from tallyhouse.storage.store import Store
from tallyhouse.wire.cursor import Cursor
from tallyhouse.wire.mesh import RESULT, job_of
from tests.sim.system.planted.bug import bug
from tests.sim.system.planted.stories import BACKLOGS, BRISK, CANCELS, PANEL, SAMPLES, second_seats


@bug(Leader, "propose", BRISK.but("isolate", flaws=(0,), workers=(24,)), "promise 1")
def receipt_before_the_sync(propose, leader, clock):
    entry = propose(leader, clock)
    while entry and leader._pending.outcomes:
        session, outcomes = leader._pending.outcomes.pop(0)
        session.next_update.outcomes.append(outcomes)
    return entry


@bug(RaftLeader, "_commit", BRISK.but("isolate"), "promise [12]")
def seal_by_a_deposed_leader(commit, leader, *arguments):
    """Once it has begun, it takes its own disk and its own digest for a majority's."""
    commit(leader, *arguments)
    if leader.serving:
        leader._machine.is_witness = False
        leader._log.commit = max(leader._log.commit, leader._log.synced)


@bug(_sheet, "record", BRISK.but("worker_moves"), "promise 1")
def forgotten_refusal(record, state, runs):
    receipts = b""
    while runs:
        _, outcome, blob_bytes, rows, _ = struct.unpack_from("<QIIHB", runs)
        size = 19 + 19 * rows + blob_bytes
        receipts += runs[:size] if outcome < FIRST_CODE else b""
        runs = runs[size:]
    return record(state, receipts)


@bug(
    snapshot,
    "restore",
    BRISK.but("kill", "power_cut", snapshot_entries=(15,), late_windows_s=(30.0,)),
    "promise 1",
)
def snapshot_without_outcomes(restore, data):
    state = restore(data)
    for key, sheet in state.sheets.items():
        if state.rounds[key].sealed:
            blank = bytes(len(sheet.cells))
            state.sheets[key] = sheets.new_sheet(state.rounds[key], sheets.image_of(sheet), blank)
    return state


@bug(records, "recall", BRISK.but("worker_moves"), "promise 1")
def old_resend_is_not_looked_up(recall, number, *rest):
    return recall(number + 1, *rest)


@bug(
    leading.leader,
    "decide",
    PANEL.but("worker_moves", "kill_gateway", fanout_shares=(1.5,), floors=(1.0,)).under(second_seats),
    "counts twice",
)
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


@bug(_sheet, "RoundResults", SAMPLES.under(second_seats), "counts over")
def worker_counts_for_a_seat_too_many(new, contents, sealed, times, rules):
    return new(contents, sealed, times, (*rules[:-1], rules[-1] + 1))


@bug(
    verdicts,
    "destination",
    BRISK.but(
        "worker_pauses",
        late_policies=("auto",),
        late_windows_s=(30.0,),
        late_shares=(1.0,),
        periods_s=(None,),
    ),
    "promise 5",
)
def late_work_joins_another_question(destination, state, origin):
    found = destination(state, origin)
    is_other = found == Code.OTHER_QUESTION and origin.carries
    return state.jobs[job_of(origin.key)].sealed + 1 if is_other else found


@bug(Store, "_judge", BRISK.but("last_copies"), "promise [12]|contradicts committed")
def old_disk_is_trusted(judge, store, replay, stored):
    stored.proven = bool(replay.stamps)


RETURNS = BRISK.but("staggered_returns", snapshot_entries=(15,), periods_s=(0.1,))


@bug(RaftMachine, "use_up_log", RETURNS, "confirmed records")
def a_snapshot_replaces_unapplied_entries(*_):
    return True


@bug(RaftMachine, "installing", RETURNS, "confirmed records")
def a_snapshot_replaces_entries_whose_history_is_unsynced(installing, machine, incoming):
    with patch.object(StoredShard, "flush", lambda shard: lambda: None):
        return installing(machine, incoming)


@bug(Shard, "lead", BRISK.but("kill"), "promise 3")
def slow_takeover(lead, shard, term, now):
    lead(shard, term, now)
    shard.leader._pacer.next_entry += 1.5 * (term > 1)


@bug(Detector, "judge", BRISK.but("machines_die", catalog_share=1.0), "promise 6")
def silent_workers_stay_live(judge, detector, connected, live, now):
    """It dates their frames too, since the live count drops a worker whose last frame is old."""
    judge(detector, connected, live, now)
    detector.heard[: len(connected)][connected] = now
    return connected.copy()


@bug(Leader, "_must_wait", BRISK.but(periods_s=(None,), fanout_shares=(1.5,)), "waited for no busy slot")
def inputs_wait_for_absent_workers(must_wait, leader, spec, clock):
    live = max(leader.fleet.live_by_version(spec).values(), default=0)
    return must_wait(leader, spec, clock) or (clock < 7 and live < spec.fanout)


@bug(Versions, "holds", BACKLOGS, "a backlog was used up")
def backlogs_start_without_workers(holds, versions, job):
    return False


@bug(anchor.Anchor, "__init__", PANEL.but("wrong_clock"), "early")
def wall_clock_is_believed(init, self, *arguments):
    """By up to 10 s. Hours would lose outcomes too, and the check of those comes first."""
    init(self, *arguments)
    if self._own_calendar < math.inf:
        self.clock.offset = min(self._own_calendar, self.clock.offset + 10)


@bug(
    Tending,
    "_is_behind",
    BRISK.but(late_policies=("carry",), quorums=(0.7,), flaws=(0,)),
    "could take late work",
)
def every_round_settles(*_):
    return False


@bug(Tending, "_seal_cancelled", CANCELS, "has a receipt for round")
def a_cancel_drops_receipts(seal_cancelled, tending, open_round, *more):
    machine, round_ = tending._machine, open_round.round
    blank = bytes(len(machine.sheets[round_.key].cells))
    machine.sheets[round_.key] = sheets.new_sheet(round_, sheets.Image(), blank)
    open_round.seats.fresh = 0
    return seal_cancelled(tending, open_round, *more)


@bug(Cursor, "take", CANCELS, "settled and sealed as")
def a_settled_answer_is_read_twice(take, cursor, rounds):
    take(cursor, rounds)
    cursor.skip &= cursor.skip - 1
