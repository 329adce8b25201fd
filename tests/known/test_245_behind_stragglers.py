from tallyhouse import values
from tallyhouse.worker.core import WorkerCore
from tests.known.symptom import known, shows
from tests.seats.bench import Bench

SLOW_S, USUAL_S = 9, 1.5


def block(worker):
    """As with a plain handler, each task runs to its end, even if it is cancelled."""
    core, step, ends = worker.core, worker.step, {}

    def blocking_step(now):
        for number, task in enumerate(worker.tasks):
            slow_s, usual_s = values.decode(task.offer.input)
            if ends.setdefault(number, now + (usual_s if task.seat else slow_s)) <= now:
                ends[number] = float("inf")
                core.free_slot(now) if task.outcome else worker.answer(task)
        step(now)

    worker.step = blocking_step


class KeepingSlots(WorkerCore):
    def _drop(self, task, outcome):
        super()._drop(task, outcome)
        self.keep_slot()


@known("a slot that a sealed round's task still holds is counted as room for every queued input")
def test_a_backlog_waits_for_the_slots_of_stragglers():
    bench = Bench(fanout=3, quorum=0.6, deadline=10)
    for worker in bench.hire("aabbcc", slots=1, wrap_core=lambda core: KeepingSlots(core.hello, id)):
        block(worker)
    for number in range(25):
        bench.submit(input=[SLOW_S, 0.2] if number < 5 else [USUAL_S, USUAL_S], key=str(number))
    for _ in range(60):
        if len(bench.seals) < 25:
            bench.run(1)
    statuses = [seal.status for seal in bench.seals]
    assert statuses[:5] == ["complete"] * 5 and len(statuses) == 25
    shows("short" in statuses)
    assert set(statuses) == {"complete"}
