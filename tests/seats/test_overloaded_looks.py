"""Promise 3: slow rounds that were taken before the overload showed still seal by their deadlines."""

from tests.seats.test_catching_up import skipped
from tests.seats.test_many_rounds import TimedBench

DEADLINE_S, WORK_S = 12, 8


class FullLeader(TimedBench):
    """All but its looks take 0.15 s of each entry."""

    is_full = False

    def _step_leaders(self):
        super()._step_leaders()
        if self.is_full:
            self.cpu_s += 0.15
            self.run(0.15, leaders=False)


def test_jobs_with_many_rounds_seal_the_overdue_ones_without_waiting_for_their_turns(monkeypatch):
    monkeypatch.setattr("tests.seats.test_many_rounds.LOOK_S", 0.0008)
    bench = FullLeader(monkeypatch)
    bench.hire("ab", work_s=WORK_S, slots=4096, tags=["fleet"])
    bench.hire("c", slots=4096, tags=["fleet"])
    settings = {"input": 0, "deadline": DEADLINE_S, "quorum": 0.6, "late": "refuse", "needs": ("fleet",)}
    for job in range(2, 232):
        bench.job(job, every=0.2 if job < 32 else 2, **settings)
    bench.is_full, until = True, bench.now + 2 * DEADLINE_S + 3
    while bench.now < until:
        bench.run(0.005)
    times = [seal.elapsed for seal in bench.seals]
    times += [bench.now - each.started for each in bench.shards[1].machine.open.values()]
    assert skipped(bench) and max(times) < DEADLINE_S + 1
