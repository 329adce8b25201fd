"""An input that kills its workers does not follow their other tasks to the next."""

from random import Random

import pytest

from tallyhouse import values
from tests.seats.bench import Bench, counts


@pytest.mark.parametrize("deadline", [12, 30])
def test_sound_inputs_keep_whole_panels_beside_a_poison_one(deadline):
    random, bench = Random(0), Bench(fanout=5, quorum=0.9, deadline=deadline)
    bench.hire("abcabcab", slots=16)
    for number in range(60):
        bench.run = lambda seconds: None
        bench.submit(input=number == 40, key=str(number))
        del bench.run
    ends, restarts = {}, []
    while len(bench.seals) < 60:
        bench.run(0.01)
        for worker in list(bench.workers):
            for task in [task for task in worker.core.tasks.values() if not task.row]:
                if ends.setdefault(task, bench.now + random.uniform(0.3, 0.5)) > bench.now or not worker.node:
                    continue
                if not values.decode(task.offer.input):
                    worker.answer(task)
                    continue
                worker.hang_up()
                bench.workers.remove(worker)
                restarts.append(bench.now + 0.8)
        while restarts and restarts[0] <= bench.now:
            del restarts[0]
            bench.hire(random.choice("abc"), slots=16)
    assert [seal.key for seal in bench.seals if seal.fresh < 5] == ["40"]


@pytest.mark.parametrize(("deadline", "survivors", "most_s"), [(30, "", 3.2), (30, "a", 6.2), (5, "a", 1)])
def test_a_sound_round_that_loses_all_its_workers_is_held_up_little(deadline, survivors, most_s):
    bench = Bench(deadline=deadline)
    dying = bench.hire("abc")
    bench.submit(key="k")
    bench.hire(survivors, work_s=0)
    bench.run(0.5)
    for worker in dying:
        worker.hang_up()
    bench.run(0.1)
    bench.hire("abc", work_s=0)
    bench.run(most_s - 0.15)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]
