"""However many rounds share a definition, a snapshot stores it once and reads it once."""

import zstandard
from msgspec.msgpack import decode, encode

from tallyhouse.aggregates import Histogram
from tallyhouse.rounds.replicated import snapshot
from tests.rounds.bench import Bench

LARGE = Histogram([n / 7 for n in range(4097)])


def updated_between_rounds():
    bench = Bench(input=0, aggregate=LARGE, every=0.05, deadline=0.05)
    for weight in range(1, 6):
        bench.change(spec={"weight": weight})
        bench.run(0.5)
    assert len(bench.follower.machine.rounds) > 40
    return bench.follower.machine


def aggregates_in(machine):
    return {id(each.spec.aggregate) for each in [*machine.rounds.values(), *machine.jobs.values()]}


def test_rounds_share_one_aggregate_through_updates_and_a_snapshot():
    machine = updated_between_rounds()
    data = snapshot.capture(machine)()
    again = snapshot.restore(data)
    assert (again.rounds, again.jobs) == (machine.rounds, machine.jobs)
    assert len(aggregates_in(machine)) == len(aggregates_in(again)) == 1
    assert len(zstandard.decompress(decode(data)[1][0])) < len(encode(LARGE))  # all that the loop encodes
    assert snapshot.capture(again)() == data


def test_the_copies_in_an_earlier_formats_snapshot_are_read_once():
    machine = updated_between_rounds()
    _, (live, *rest, _) = decode(snapshot.capture(machine)())
    live = decode(zstandard.decompress(live))
    live[2][0][2:4] = machine.jobs[1].spec, machine.jobs[1].first_spec
    for stored, round_ in zip(live[3], machine.rounds.values(), strict=True):
        stored[1] = round_.spec
    again = snapshot.restore(encode((3, (zstandard.compress(encode(live)), *rest))))
    assert (again.rounds, again.jobs) == (machine.rounds, machine.jobs)
    assert len(aggregates_in(again)) == 5
