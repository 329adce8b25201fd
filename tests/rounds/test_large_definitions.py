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
    rounds, cells = list(machine.rounds.values()), [sheet.cells for sheet in machine.sheets.values()]
    live = machine.clock, machine.seq, list(machine.jobs.values()), rounds, machine.names, machine.retiring
    pieces = [zstandard.compress(b"".join(cells[at : at + 32])) for at in range(0, len(cells), 32)]
    again = snapshot.restore(encode((1, (zstandard.compress(encode(live)), [()] * len(rounds), pieces))))
    assert (again.rounds, again.jobs) == (machine.rounds, machine.jobs)
    assert len(aggregates_in(again)) == 5
