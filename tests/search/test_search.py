"""The slice of the search that `make test` runs."""

import pytest
from msgspec.structs import replace

from tallyhouse.worker.core import WorkerCore
from tallyhouse.worker.dialer import Dialer
from tests.search.case import DROPPED, PASSED, STRANDED, STUCK, Case
from tests.search.fleet import Worker
from tests.search.scenes import SCENES
from tests.search.search import search

# Each has failed.
HARD_CASES = {
    "a worker pauses for longer than it counts as live": "running pause-worker@0.5",
    "a relay's worker does so": "relayed-running pause-worker@0.5",
    "a large result waits for the log after a reconnect": "bulky kill-gateway-a@0.5",
    "a large result waits after its relay stops": "relayed-bulky stop-relay@0.3 hold-updates-a@0.3",
    "a relay freezes under a short deadline": "relayed-running freeze-relay@0.5",
    "a node freezes under a short deadline": "running new-session-a@0.5 freeze-node-a@2.1",
    "a node is cut off under a short deadline": "running pause-gateway-a@0.5 cut-node-a@0.53",
    "a relay stops while a node hangs": "relayed-unlucky freeze-node-a@0.5 stop-relay@3.5",
    "one node of a frozen majority returns": "unlucky half-thaw@0.5",
    "a seat waits at two gateways that are lost": "waiting kill-gateway-a@0.5 kill-node-b@4",
    "a seat that was handed back meets a new leader": "relayed-killed reset-link@0.02 new-leader@4.5",
    "a seat that was handed back meets a new session": "relayed-killed kill-relay@0.02 new-session-a@4.5",
    "a seat is lost in a gateway, then a relay": "relayed-dealing kill-gateway-a@0.02 pause-relay@3.02",
    "a task is lost, and the worker's next node freezes": "dealing reset-worker@0.03 freeze-node-b@0.33",
    "a task is lost with a relay that was told to move": "relayed-dealing move-relay@0.04 kill-relay@0.04",
    "the only worker for a seat is between two links": "relayed-dealing pause-relay@0.02 move-relay@0.02",
    "a thawed relay joins a worker that has left it": "relayed-unlucky freeze-relay@0.5 kill-gateway-a@3.5",
    "two nodes in turn hear a worker and cannot reach it": "dealing hold-to-worker@0.02 hold-to-worker@1.62",
}


@pytest.mark.parametrize("story", HARD_CASES)
def test_a_hard_case_keeps_every_live_seat_and_seals(story):
    verdict, trace = Case.parse(HARD_CASES[story]).explain()
    print(trace)
    assert verdict.kind == PASSED, verdict.why


@pytest.mark.slow
def test_a_sample_of_single_faults_keeps_every_live_seat_and_seals():
    verdicts = dict(search(SCENES, depth=1, stride=7))
    failed = [case for case, verdict in verdicts.items() if verdict.is_failure]
    assert not failed, "\n".join([failed[0].explain()[1], *(case.command for case in failed[1:])])
    assert sum(verdict.kind == PASSED for verdict in verdicts.values()) > 100


def test_a_case_replays_exactly():
    case = Case.parse("relayed-spare kill-relay@0.02 new-leader@0.32")
    assert case.explain() == case.explain()


def test_a_seat_that_leaves_the_base_is_noticed(monkeypatch):
    monkeypatch.setattr(Worker, "die", lambda worker, hangs_up: setattr(worker, "step", lambda now: None))
    assert Case("frozen").judge().kind == DROPPED


def test_a_worker_that_is_slow_to_dial_again_is_noticed(monkeypatch):
    def dawdle(dialer, why, now):
        dialer.dial = replace(dialer.dial, at=now + 30)

    monkeypatch.setattr(Dialer, "failed", dawdle)
    assert Case.parse("running kill-gateway-a@0.5").judge().kind in (DROPPED, STRANDED)


def test_a_round_that_stays_open_is_noticed(monkeypatch):
    monkeypatch.setattr(WorkerCore, "finish", lambda *_: None)
    assert Case("dealing").judge().kind == STUCK
