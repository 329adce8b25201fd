from itertools import pairwise

import pytest

from tallyhouse.errors import Conflict, JobClosed
from tallyhouse.rounds.replicated.entry import decode_entry
from tallyhouse.wire.calls import ChangeJob
from tests.rounds.bench import Bench


def periodic():
    bench = Bench(input=1, every=0.25, deadline=0.2)
    bench.run(1)
    return bench


def periods(bench):
    return [round((b.started - a.started) / 0.25, 6) for a, b in pairwise(bench.seals)]


def test_an_election_neither_shifts_the_schedule_nor_skips_a_start():
    bench = periodic()
    bench.now += 0.6
    bench.elect(2)
    bench.run(1)
    assert periods(bench) == [1] * 9
    assert not any(seal.skipped for seal in bench.seals)


def test_a_new_leader_skips_no_start_while_it_waits_for_half_of_the_gateways():
    bench = periodic()
    bench.shard.attach((0, "rebooted"), bench.now)
    bench.now += 0.3
    bench.elect(2)
    bench.run(2)
    assert periods(bench) == [1] * 12
    assert max(seal.elapsed for seal in bench.seals) < 0.2 + 0.4


def test_starts_missed_in_an_outage_are_skipped_and_reported():
    bench = periodic()
    bench.now += 10
    bench.elect(2)
    bench.run(1)
    assert periods(bench) == [1 + seal.skipped for seal in bench.seals[1:]]
    assert 39 <= sum(seal.skipped for seal in bench.seals) == bench.shard.machine.jobs[1].skipped <= 40
    assert [seal.round for seal in bench.seals] == list(range(1, len(bench.seals) + 1))


def test_a_pause_keeps_the_phase_and_misses_nothing():
    bench = periodic()
    bench.change(state="paused")
    bench.run(2.07)
    bench.change(state="running")
    bench.run(1)
    assert max(periods(bench)) > 8
    assert all(gap == round(gap) for gap in periods(bench))
    assert not any(seal.skipped for seal in bench.seals)


def test_submitted_inputs_of_a_periodic_job_start_one_a_period():
    bench = Bench(every=0.25, deadline=0.2)
    assert [bench.submit(n) for n in range(3)] == [1, 2, 3]
    bench.run(1.5)
    assert periods(bench) == [1, 1]


@pytest.mark.parametrize(("input", "answer"), [("a", 1), ("b", Conflict)])
def test_a_key_gives_its_round_again_only_for_the_same_input(input, answer):
    bench = Bench()
    bench.submit("a", key="k")
    got = bench.submit(input, key="k")
    assert answer in (got, type(got))


def test_a_closed_job_takes_no_input():
    bench = Bench()
    bench.change(state="closed")
    assert isinstance(bench.submit(), JobClosed)


def test_a_submitted_round_opens_in_the_entry_that_takes_it_unless_its_job_has_just_changed():
    bench = Bench()
    bench.run(0.2)
    before = len(bench.entries)
    bench.submit()
    assert decode_entry(bench.entries[before]).commands[0].opening and len(bench.fills) == 1
    bench.shard.leader.command(ChangeJob(job=1, client=b"other", serial=1, state="paused"), lambda _: None)
    assert (bench.submit(), bench.follower.machine.jobs[1].opened) == (2, 1)


def test_a_submitted_round_waits_for_a_new_leader_to_hear_the_gateways():
    bench = Bench(deadline=0.3)
    bench.mute = True
    bench.elect(2)
    bench.submit()
    bench.run(0.7)
    bench.mute = False
    bench.run(0.05)
    bench.send(1, range(10))
    assert [(seal.fresh, seal.eligible) for seal in bench.seals] == [(10, 10)]


def test_a_round_that_opened_before_any_gateway_was_heard_goes_to_the_first_that_is():
    bench = Bench(input=1, every=1, deadline=2)
    bench.run(0.8)
    bench.mute, bench.fills = True, []
    bench.elect(2)
    bench.run(0.6)
    assert bench.shard.machine.jobs[1].opened == 2
    bench.mute = False
    bench.run(0.1)
    assert [order.key & 0xFF for order in bench.fills] == [2]
