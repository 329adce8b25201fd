"""Promise 3: a leader that cannot keep up with its results starts fewer rounds, wherever those wait."""

import pytest

from tests.seats.bench import TICK_S, Bench
from tests.seats.test_catching_up import skipped

JOBS, EVERY_S, FANOUT = 50, 0.5, 12
RESULTS_PER_S = JOBS * FANOUT / EVERY_S


class CostlyResults(Bench):
    """An entry commits only when the leader has had time for its results. All workers are at one gateway."""

    def __init__(self, monkeypatch):
        for name in "gateway.results", "rounds.leading.presence.gateways":
            monkeypatch.setattr(f"tallyhouse.{name}.FLIGHT_ROWS", 100)
        monkeypatch.setattr("tallyhouse.gateway.results.FRESH_ROWS", 50)
        self.load, self._entry, self._commits_at = 0.0, None, 0.0
        super().__init__()
        self.hire("a" * FANOUT, work_s=0.3, slots=1024)
        for job in range(2, 2 + JOBS):
            self.job(job, input=0, fanout=FANOUT, every=EVERY_S, deadline=2)
            self.run(EVERY_S / JOBS)

    def note(self, text):
        pass

    def _step_leaders(self):
        shard = self.shards[1]
        for node in self.nodes.values():
            while node.reports:
                shard.report((0, node.name), node.reports.popleft()[1], self.now)
        if self._entry is None and (entry := shard.propose(self.now)):
            work_s = self.load * shard.leader._pending.results / RESULTS_PER_S
            self._entry, self._commits_at = entry, self.now + work_s
        if self._entry and self.now >= self._commits_at:
            entry, self._entry = self._entry, None
            shard.apply(entry, self.now)
        for (_, name), update in shard.leader.updates(self.now):
            self.nodes[name].updates.append((1, update))


@pytest.mark.parametrize("load", [1.1, 1.5])
def test_results_that_wait_at_one_gateway_for_their_leader_shed_new_rounds(monkeypatch, load):
    bench = CostlyResults(monkeypatch)
    bench.load = load
    bench.run(20)
    assert {seal.status for seal in bench.seals} == {"complete"}
    assert len(bench.seals) * FANOUT > 0.7 * 20 * RESULTS_PER_S / load
    bench.load = 0.3
    bench.run(5)
    before = skipped(bench)
    bench.run(3)
    assert skipped(bench) == before > 0


def test_a_leader_with_time_to_spare_sheds_nothing_for_a_gateway_that_thaws(monkeypatch):
    bench = CostlyResults(monkeypatch)
    bench.load = 0.3
    bench.run(2)
    bench.nodes["a"].freeze()
    bench.run(0.4)
    bench.nodes["a"].recover()
    waits = []
    for _ in range(round(3 / TICK_S)):
        bench.run(TICK_S)
        waits.append(bench.shards[1].leader.sessions[0, "a"].held_up_s(bench.now))
    assert max(waits) > 0 == waits[-1] == skipped(bench)
