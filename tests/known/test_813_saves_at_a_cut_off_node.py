from tests.known.symptom import known, shows
from tests.seats.test_notes import save
from tests.seats.test_stale_saves import at_work


@known("a worker gives each save to one node, and takes over a second to find that node frozen or cut off")
def test_a_save_outlives_a_worker_that_is_killed_a_second_later_beside_a_frozen_node():
    bench, first = at_work()
    save(bench, first, "earlier")
    bench.run(0.5)
    bench.nodes["a"].freeze(gone=True)
    save(bench, first, "last")
    bench.run(1.1)
    first.freeze()
    [second] = bench.hire("b", notes=True)
    bench.run(15)
    [task] = second.tasks
    shows(task.saved == "earlier")
    assert task.saved == "last"
