"""Bugs to plant in the product, each with the faults that bring it out.

`python -m tests.sim.system.planted` prints how many of 40 seeds catch each one.
"""

import copy
import struct
from collections import Counter
from typing import Any, NamedTuple
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from tallyhouse.consensus.leader import Leader as RaftLeader
from tallyhouse.liveness.detector import Detector
from tallyhouse.model.job import JobSpec
from tallyhouse.model.outcome import FIRST_CODE
from tallyhouse.replica.forwarding import Forwarder
from tallyhouse.rounds import leading
from tallyhouse.rounds.leading import verdicts
from tallyhouse.rounds.leading.leader import Leader
from tallyhouse.rounds.replicated import _sheet, records, sheets, snapshot
from tallyhouse.rounds.shard import Shard
from tallyhouse.storage.store import Store
from tallyhouse.wire.mesh import RESULT
from tests.sim.system.promises import Broken
from tests.sim.system.world import simulate

BUGS = {}


class Bug(NamedTuple):
    owner: Any
    name: str
    wrong: Any  # takes the right function, then its arguments
    faults: tuple[str, ...]

    def broken_promise(self, seed):
        """The number of the promise that this seed shows to be broken, or None."""
        right = getattr(self.owner, self.name)
        with patch.object(self.owner, self.name, lambda *arguments: self.wrong(right, *arguments)):
            try:
                simulate(seed, only=self.faults)
            except Broken as broken:
                return broken.promise
            except Exception:  # one of the product's own guards came first
                return 7
        return None


def bug(owner, name, *faults):
    return lambda wrong: BUGS.setdefault(wrong.__name__, Bug(owner, name, wrong, faults))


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


@bug(leading.leader, "decide", "worker_moves")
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
    spec = replace(origin.spec, late="carry") if origin.spec.late == "auto" else origin.spec
    return destination(state, replace(origin, spec=spec))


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
    return connected.copy()


if __name__ == "__main__":
    for name, planted in BUGS.items():
        verdict = [planted.broken_promise(seed) for seed in range(40)]
        caught = [seed for seed, promise in enumerate(verdict) if promise]
        print(f"{name}: seeds {caught}, promises {dict(Counter(filter(None, verdict)))}", flush=True)
