"""One job's values must not use up the room in which a gateway holds every job's."""

from collections import Counter
from types import SimpleNamespace

from tallyhouse.aggregates import Collect
from tallyhouse.gateway import results, room
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.leading.grants import Grants
from tests.seats.bench import Bench

VALUE = bytes(10_000)


def shrink_room(monkeypatch):
    for name, values in ("LATE_BYTES", 5), ("SHARED_BYTES", 10), ("CROWDED_BYTES", 20), ("FULL_BYTES", 1000):
        monkeypatch.setattr(room, name, values * len(VALUE) + 100)


def rejections(bench):
    return bench.nodes["a"].gateway.connections.counters["rejected"]


def with_late_values(count):
    """One worker answers so many rounds after they have sealed. Returns the outcomes that it is given."""
    bench = Bench(aggregate=Collect(), fanout=1, deadline=0.5)
    [worker], outcomes = bench.hire("a", value=VALUE, slots=64), {}
    answer = bench.nodes["a"].gateway.outbox.answer

    def noting(rows, codes):
        outcomes.update(zip(rows["key"].tolist(), codes.tolist(), strict=True))
        answer(rows, codes)

    bench.nodes["a"].gateway.outbox.answer = noting
    bench.submit(count)
    bench.run(1)
    assert len(bench.seals) == len(worker.tasks) == count
    for task in worker.tasks:
        worker.answer(task)
        bench.run(0.3)
    return bench, outcomes


def test_late_values_wait_while_the_next_round_could_take_them(monkeypatch):
    shrink_room(monkeypatch)
    bench, outcomes = with_late_values(5)
    bench.run(5)
    assert Counter(outcomes.values()) == {Code.WAIT: 5}


def test_any_more_are_refused_for_good_and_no_worker_is_sent_away(monkeypatch):
    shrink_room(monkeypatch)
    bench, outcomes = with_late_values(40)
    refused = [key for key, code in outcomes.items() if code == Code.LATE_SHARE]
    assert len(refused) >= 30 and not rejections(bench)
    sheets = bench.shards[1].machine.sheets
    assert all(Code.LATE_SHARE.to_bytes(4, "little") in bytes(sheets[key].cells) for key in refused)


def with_a_flood(monkeypatch, deadline, is_known=True):
    """Thirty values wait at gateway a for grants that never come."""
    shrink_room(monkeypatch)
    monkeypatch.setattr(room, "CROWDED_BYTES", 1 << 30)
    monkeypatch.setattr(results, "REPORT_BYTES", 0)
    monkeypatch.setattr(Grants, "give", lambda *arguments: None)
    bench = Bench(aggregate=Collect(), fanout=1, deadline=deadline)
    [worker] = bench.hire("a", value=VALUE, slots=64)
    bench.submit(30)
    bench.run(1)
    session = bench.nodes["a"].gateway.sessions[1]
    if not is_known:
        monkeypatch.setattr(session.results, "_assignments", SimpleNamespace(open={}, answered={}))
    for task in worker.tasks:
        worker.answer(task)
    return bench, worker, session.results


def test_late_values_past_the_share_are_refused_without_being_sent(monkeypatch):
    bench, worker, queue = with_a_flood(monkeypatch, deadline=0.5)
    bench.run(1)
    assert Counter(task.outcome for task in worker.tasks) == {Code.LATE_SHARE: 25, 0: 5}
    assert queue.blob_bytes < 6 * len(VALUE)


def test_a_fresh_value_that_its_gateway_takes_for_late_is_not_refused_with_them(monkeypatch):
    bench, worker, _ = with_a_flood(monkeypatch, deadline=60, is_known=False)
    bench.run(1)
    assert not any(task.outcome for task in worker.tasks)
    monkeypatch.undo()
    bench.run(3)
    assert [seal.status for seal in bench.seals] == ["complete"] * 30


def test_the_values_of_a_worker_that_has_gone_take_no_room(monkeypatch):
    bench, worker, queue = with_a_flood(monkeypatch, deadline=60)
    bench.run(0.5)
    assert queue.blob_bytes > 30 * len(VALUE)
    worker.hang_up()
    bench.run(0.5)
    assert not queue.blob_bytes


def crowd(bench):
    """Job 1 fills gateway a with fresh values, which get no outcomes. Job 2 has one round."""
    bench.job(2, aggregate=Collect(), fanout=1, needs=("other",))
    bench.submit(job=2)
    bench.submit(30)
    bench.nodes["a"].lag()
    bench.run(0.05)


def test_a_crowded_gateway_sends_away_only_the_workers_of_the_job_that_filled_it(monkeypatch):
    shrink_room(monkeypatch)
    bench = Bench(aggregate=Collect(), fanout=1, needs=("bulky",))
    [bulky] = bench.hire("a", value=VALUE, slots=64, tags=["bulky"])
    [other] = bench.hire("a", value=VALUE, tags=["other"])
    crowd(bench)
    for task in bulky.tasks:
        if not rejections(bench):
            bulky.answer(task)
            bench.run(0.03)
    assert rejections(bench) == 1
    other.answer()
    bench.run(0.05)
    bench.nodes["a"].recover()
    bench.run(0.5)
    assert rejections(bench) == 1
    assert [seal.status for seal in bench.seals if seal.job_id == 2] == ["complete"]


def test_a_job_whose_values_wait_to_be_logged_starts_no_more_until_they_are(monkeypatch):
    shrink_room(monkeypatch)
    monkeypatch.setattr(room, "FRESH_BYTES", 8 * len(VALUE), raising=False)
    monkeypatch.setattr(results, "REPORT_BYTES", 100)
    bench = Bench(aggregate=Collect(), fanout=1, input=0, every=0.1, deadline=20, needs=("bulky",))
    bench.hire("a", work_s=0, value=VALUE, tags=["bulky"])
    bench.run(1)
    shard = bench.shards[1]
    with monkeypatch.context() as slow_log:
        slow_log.setattr(Grants, "give", lambda *arguments: None)
        bench.job(2, fanout=1, needs=("other",))
        bench.hire("a", work_s=0, tags=["other"])
        bench.run(4)
        bench.submit(job=2)
        assert not rejections(bench) and bench.seals[-1].job_id == 2
        assert "this job's open rounds" in shard.leader.why_blocked(shard.machine.jobs[1])
    bench.run(1)
    skipped = shard.machine.jobs[1].skipped
    bench.run(1)
    assert shard.machine.jobs[1].skipped == skipped > 0
    assert {seal.status for seal in bench.seals} == {"complete"}
