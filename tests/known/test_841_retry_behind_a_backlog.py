from tallyhouse.model.notes import NO_SLOT
from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.worker.test_crowded_retry import say


@known("its seat is on offer only just after its worker has asked")
def test_a_retried_task_with_no_slot_goes_before_a_later_input():
    bench = Bench(fanout=1, deadline=600)
    [first] = bench.hire("a", slots=1)
    bench.submit(key="retried")
    [second] = bench.hire("b", slots=1)
    bench.submit(key="running")
    bench.submit(key="later")
    for error in b"busy", NO_SLOT:
        say(bench, first, error)
    second.answer()
    bench.run(0.3)
    say(bench, first, NO_SLOT)
    shows([task.round for task in second.tasks] == [2, 3])
