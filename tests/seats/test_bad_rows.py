"""Inputs that failed among graded ones are no outage when a driver asks them again, one after another."""

from tallyhouse import values
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.wire.calls import Submit
from tests.seats.bench import FAIL, Bench
from tests.seats.test_throttles import why


def bench_that_fails(is_bad):
    bench = Bench(fanout=1, attempts=1)
    [worker] = bench.hire("a", work_s=0.02, slots=2)
    answer = worker.answer

    def judge(task):
        worker.value = FAIL if is_bad(values.decode(task.offer.input)) else 1
        answer(task)

    worker.answer = judge
    return bench


def ask(bench, rows):
    rounds = {seal.key: seal.round for seal in bench.seals}
    for row in rows:
        request = f"{row} {len(bench.seals)}".encode()
        call = Submit(job=1, input=values.encode(row), request=request, key=str(row), retry=True)
        bench.shards[1].leader.command(CheckedSubmit(call, 1 << 30, replaces=rounds.get(str(row), 0)), id)


def test_scattered_bad_rows_are_asked_again_at_full_speed():
    bench = bench_that_fails(lambda row: row % 4 == 1)
    ask(bench, range(80))
    bench.run(3)
    for asked in 100, 120:
        ask(bench, range(1, 80, 4))
        bench.run(1)
        assert (len(bench.seals), why(bench)) == (asked, "")


def test_they_do_not_each_wait_for_a_turn_as_a_probe():
    bench = bench_that_fails(lambda row: row % 4 == 1 or row >= 80)
    ask(bench, range(88))
    bench.run(6)
    assert len(bench.seals) == 88
    ask(bench, range(1, 80, 4))
    bench.run(5)
    assert len(bench.seals) == 108


def test_a_few_keys_that_are_asked_over_and_over_in_an_outage_still_slow_their_job():
    bench = bench_that_fails(lambda row: True)
    for _ in range(6):
        ask(bench, range(3))
        bench.run(0.2)
    assert "probes" in why(bench)


def test_slow_rows_that_an_outage_ends_after_quicker_ones_were_graded_are_not_bad_rows():
    bench = Bench(fanout=1, attempts=1)
    [worker] = bench.hire("a", slots=20)
    ask(bench, range(20))
    bench.run(0.2)
    for value, tasks in (1, worker.tasks[1::2]), (FAIL, worker.tasks[::2]):
        worker.value = value
        for task in tasks:
            worker.answer(task)
        bench.run(0.2)
    worker.work_s = 0.02
    ask(bench, [int(seal.key) for seal in bench.seals if seal.status == "short"])
    bench.run(0.2)
    ask(bench, [0])
    bench.run(0.1)
    assert not bench.shards[1].leader.fleet.throttles._by_job[1].is_free
