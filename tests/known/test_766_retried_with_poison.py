from random import Random

import pytest

from tallyhouse import values
from tests.known.symptom import known, shows
from tests.seats.bench import Bench


@pytest.mark.parametrize("deadline", [5, 12, 30])
@known("a poison input and the tasks that died with it are offered again together")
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
    thin = [seal.key for seal in bench.seals if seal.fresh < 5]
    shows(len(thin) > 1)
    assert thin == ["40"]
