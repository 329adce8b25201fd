"""A gateway that stays up through a forced recovery deals a lost round's number again at once."""

from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore
from tests.gateway.bench import Bench
from tests.gateway.test_epochs import FIRST, recover
from tests.known.symptom import known, shows


@known("a worker keeps a finished task until it is answered, and takes its namesake for a repeat")
def test_a_worker_that_finishes_a_lost_task_as_it_is_cancelled_runs_the_new_round(monkeypatch):
    bench, on_the_way = Bench(workers=1), []
    lost, core = bench.ask(2, 1)[1], bench.workers[1]
    with monkeypatch.context() as patch:
        patch.setattr(WorkerCore, "receive", lambda _, data, now: on_the_way.append(data))
        recover(bench, FIRST, {0: {1: 1}})
        bench.ask(2, 1)
    core.finish(lost, results.of_value(1), bench.now)
    core.receive(b"".join(on_the_way), bench.now)
    bench.run(0.5)
    shows(bench.seats(2, "running") == [0] and not core.tasks)
    assert [task.round for task in core.tasks.values()] == [2]
