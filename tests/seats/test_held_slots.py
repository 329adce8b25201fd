"""Which of the slots that long tasks hold an input waits for, and which it counts on."""

from tallyhouse import values
from tallyhouse.worker.core import WorkerCore
from tests.seats.bench import Bench
from tests.seats.test_lines import seals_of, with_wide_inputs_waiting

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
    def drop(self, task, outcome):
        super().drop(task, outcome)
        self.keep_slot()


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
    assert set(statuses) == {"complete"}


def test_one_hung_worker_does_not_open_a_backlog():
    bench = Bench(fanout=1, deadline=1)
    bench.hire("a", slots=1)
    bench.submit()
    bench.run(1.1)
    bench.hire("bc", work_s=0.3, slots=1)
    bench.submit(20)
    bench.run(5)
    assert [seal.status for seal in bench.seals[1:]] == ["complete"] * 20


def test_a_backlog_does_not_wait_for_an_overdue_worker_that_each_round_needs():
    bench = Bench(deadline=1)
    bench.hire("a", slots=1)
    bench.hire("bc", work_s=0, slots=1)
    bench.submit()
    bench.run(1.1)
    bench.submit(8)
    bench.run(1.5)
    assert [seal.fresh for seal in bench.seals] == [2] * 9


def test_an_input_does_not_wait_for_the_deadline_of_a_task_that_was_answered():
    bench = Bench(deadline=1, late="carry")
    bench.job(2, deadline=600)
    hung, slow, well = bench.hire("abc", work_s=0, slots=2)
    hung.work_s = None
    bench.submit()
    slow.work_s = None
    bench.submit(job=2)
    hung.answer()
    bench.run(0.2)
    bench.submit()
    slow.answer()
    bench.run(2)
    assert len(bench.seals) == 2 and len(hung.tasks) == 3
    bench.submit()
    bench.run(5)
    assert len(well.tasks) == 4


def test_a_wide_input_that_others_pass_still_waits_for_its_busy_slots():
    bench, holders = with_wide_inputs_waiting()
    bench.submit(20, job=2)
    bench.run(35)
    for worker in holders:
        worker.work_s = 0.05
    bench.run(1)
    assert seals_of(bench, 10) == [{"fresh": 10}]


def test_a_wide_job_whose_rounds_were_quick_does_not_count_on_slots_that_have_long_been_held():
    bench = Bench(fanout=2, deadline=3600)
    bench.job(2, fanout=6, deadline=2)
    workers = bench.hire("abcabc", work_s=0, slots=1)
    bench.submit(job=2)
    for worker in workers:
        worker.work_s = None
    bench.submit()
    bench.run(2)
    bench.submit(job=2)
    bench.run(3)
    for worker in workers:
        worker.work_s = 0
    bench.run(0.2)
    assert seals_of(bench, 2) == [{"fresh": 6}] * 2


def behind_a_stuck_task(**spec):
    """Six inputs have needed for 2.5 s a worker whose task, of a round that has sealed, has 300 s to run."""
    bench = Bench(quorum=0.6, deadline=300)
    bench.job(2, deadline=1, **spec)
    [stuck] = bench.hire("a", slots=1, wrap_core=lambda core: KeepingSlots(core.hello, id))
    bench.hire("bc", work_s=0, slots=1)
    bench.submit(key="first")
    bench.run(1)
    bench.submit(6, job=2)
    bench.run(2.5)
    return bench, stuck


def test_inputs_do_not_start_one_for_each_deadline_behind_a_stuck_task_of_a_sealed_round():
    bench, _ = behind_a_stuck_task()
    assert [(seal.status, seal.fresh) for seal in bench.seals[1:]] == [("partial", 2)] * 6


def test_a_backlog_whose_floor_needs_a_stuck_worker_is_not_all_sealed_short():
    bench, stuck = behind_a_stuck_task(floor=1.0)
    stuck.work_s = 0
    stuck.core.free_slot(bench.now)
    bench.run(0.5)
    assert [seal.status for seal in bench.seals[3:]] == ["complete"] * 4
