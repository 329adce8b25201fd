import pytest

from tests.rounds.bench import Bench


@pytest.mark.parametrize("every", [1, 60])
def test_another_period_does_not_move_a_start_that_the_driver_chose(every):
    bench = Bench(input=0, every=every)
    job = bench.change(start_in=5)
    bench.change(spec={"every": 0.5})
    bench.run(4.5)
    assert job.opened == 1
    bench.run(0.6)
    assert job.opened == 2


def test_a_first_start_that_comes_after_the_job_has_begun_changes_nothing():
    bench = Bench(input=0, every=60)
    job = bench.change(start_at=0.0, is_first_start=True)
    bench.run(1)
    assert job.opened == 1


def test_a_shorter_period_brings_forward_a_start_that_the_old_one_gave():
    bench = Bench(input=0, every=60)
    bench.change(start_in=0.2)
    bench.run(0.5)
    job = bench.change(spec={"every": 1})
    bench.run(1.1)
    assert job.opened == 3


def test_a_shorter_period_holds_even_while_a_round_is_open_before_its_start():
    bench = Bench(input=0, every=5)
    job = bench.shard.machine.jobs[1]
    while job.opened < 2:
        bench.run(0.005)
    assert job.next_start > bench.now + 5
    bench.change(spec={"every": 0.5})
    bench.run(1)
    assert job.opened > 2


def test_a_chosen_start_that_passed_in_a_pause_does_not_put_off_a_shorter_period():
    bench = Bench(every=3600)
    bench.change(input=b"\x00", start_in=0.5, state="paused")
    bench.run(1)
    bench.change(state="running")
    bench.change(spec={"every": 1})
    bench.run(1.5)
    assert bench.follower.machine.jobs[1].opened
