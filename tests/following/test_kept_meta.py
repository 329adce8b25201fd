"""A follower's round that is asked again has its source's `meta`, for as long as it can be asked."""

import pytest
from msgspec.structs import replace

from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.following import links
from tallyhouse.rounds.replicated.inputs import SHELF_S
from tallyhouse.rounds.replicated.keeping.retention import Retention
from tallyhouse.wire.calls import CreateJob
from tallyhouse.wire.history import one_by_one
from tests.rounds.bench import Bench, spec_of

FOLLOWER = CreateJob(job=2, name="second", spec=spec_of(source="job", late="refuse"))


@pytest.mark.parametrize("is_open_already", [False, True])
def test_a_rounds_meta_lasts_as_long_as_its_seal(is_open_already):
    bench = Bench(fanout=1, deadline=2, late="refuse", keep=5)
    first = bench.submission(key="first")
    first.call.meta = {"run": "7"}
    for command in [first, FOLLOWER] if is_open_already else [FOLLOWER, first]:
        bench.command(command)
    bench.run(2.2)  # so that it seals at its deadline
    expiries = {record.key: record.expires for record in one_by_one(bench.follower.machine.records)}
    assert expiries[records.meta_key(1, 1)] >= expiries[records.seal_key(1, 1)]


def test_and_so_it_does_if_an_outage_makes_that_seal_late():
    bench = Bench(fanout=1, deadline=2, late="refuse", keep=5)
    first = bench.submission(key="first")
    first.call.meta = {"run": "7"}
    for command in FOLLOWER, first:
        bench.command(command)
    bench.now += 10 * SHELF_S
    bench.elect(2)
    bench.run(1)
    machine = bench.follower.machine
    machine.jobs[2].following = replace(machine.jobs[2].following, cursor=1)
    links.review(machine.jobs, machine.jobs[1], machine.clock)
    expiries = {record.key: Retention(machine).expiry(record) for record in one_by_one(machine.records)}
    assert expiries[records.meta_key(1, 1)] >= expiries[records.seal_key(1, 1)] > 10 * SHELF_S
