"""A shard forgets a worker's account once no copy of it can come."""

import pytest

from tallyhouse.gateway import notes
from tallyhouse.rounds.replicated.entry import FORMAT, Entry
from tallyhouse.wire.worker import ACCOUNT_S
from tests.seats.bench import Bench
from tests.seats.test_notes import change, job_of, spend


@pytest.mark.parametrize(("format", "left"), [(FORMAT, 0), (6, 1)])
def test_a_closed_jobs_accounts_go_after_an_hour_but_not_by_an_older_entry(format, left):
    bench = Bench(fanout=1)
    [worker] = bench.hire("a", work_s=0, notes=True)
    bench.submit()
    spend(bench, worker, tokens=5)
    change(bench, 1, state="closed")
    bench.elect()
    machine = bench.shards[1].machine
    machine.apply(Entry(format, machine.clock + 1.9 * ACCOUNT_S))
    assert len(job_of(bench).accounts) == 1
    machine.apply(Entry(format, machine.clock + 0.2 * ACCOUNT_S))
    assert (len(job_of(bench).accounts), job_of(bench).spent) == (left, {"tokens": 5})


def test_a_gateway_that_was_long_cut_off_does_not_have_its_copy_counted_again(monkeypatch):
    monkeypatch.setattr(notes, "SPEND_S", 1, raising=False)
    monkeypatch.setattr("tallyhouse.rounds.replicated.notes.ACCOUNT_S", 1)
    monkeypatch.setattr("tallyhouse.rounds.replicated.machine.SWEEP_S", 0.5)
    bench = Bench(fanout=1, deadline=600)
    [worker] = bench.hire("a", notes=True)
    bench.submit()
    bench.nodes["a"].lag()
    spend(bench, worker, tokens=5)
    bench.run(0.1)
    worker.hang_up()
    worker.connect("b")
    bench.run(3)
    bench.submit()
    assert not job_of(bench).accounts
    bench.elect()
    bench.nodes["a"].recover()
    bench.run(0.5)
    assert job_of(bench).spent == {"tokens": 5}
