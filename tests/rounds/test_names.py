import math

from tallyhouse.rounds.replicated import records, snapshot
from tallyhouse.rounds.replicated.entry import decode_entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.names import GENERATION_S, PAGE_NAMES, Names
from tallyhouse.wire.calls import CreateJob
from tallyhouse.wire.history import one_by_one
from tests.rounds.bench import Bench, spec_of


def test_a_retold_name_is_held_once_and_the_others_are_forgotten():
    names = Names()
    names.tell({1: "stays", 2: "goes"}, 0.0)
    names.age(GENERATION_S + 1, float("inf"))
    names.tell({1: "stays"}, GENERATION_S + 2)
    assert (list(names.newer), list(names.older)) == ([1], [2])
    names.age(2 * GENERATION_S + 2, float("inf"))
    assert (names.get(1)[0], names.get(2)[0]) == ("stays", f"{2:016x}")


def test_a_job_that_needs_names_for_longer_has_them_stored_again_a_page_in_each_entry():
    bench, count = Bench(), 3 * PAGE_NAMES + 1
    bench._report(names={worker: f"w{worker}" for worker in range(1, count + 1)})
    bench.submit()
    first = len(bench.entries)
    bench.command(CreateJob(job=2, name="kept", spec=spec_of(keep_values=True)))
    bench.run(2)
    machine, stored = Machine(), []
    for place, data in enumerate(bench.entries):
        machine = snapshot.restore(snapshot.capture(machine)()) if place else machine
        machine.records = []
        machine.apply(decode_entry(data))
        stored += [[each for each in one_by_one(machine.records) if records.is_name(each.key)]] * (
            place >= first
        )
    assert max(map(len, stored)) == PAGE_NAMES
    assert len({each.key for page in stored for each in page if each.expires == math.inf}) == count
