"""No step of a leader goes through a job's open rounds, which would outlast an election."""

import sys

from tallyhouse import values
from tallyhouse.rounds.leading.open_rounds import ENTRY_TOUCHES
from tallyhouse.rounds.replicated.entry import CheckedSubmit, decode_entry
from tallyhouse.wire.calls import ChangeJob, Submit
from tests.rounds.bench import Bench


def with_open_rounds(count):
    bench = Bench(deadline=600, workers=100)
    for number in range(count):
        call = Submit(job=1, input=values.encode(number), request=b"%d" % number, key=str(number))
        bench.shard.leader.command(CheckedSubmit(call, 0), id)
        bench.run(0.03 if number % 200 == 199 else 0)
    bench.run(2)
    assert len(bench.shard.machine.open) == count
    return bench


def lines_run(step):
    def trace(frame, event, argument):
        events.append(event)
        return trace

    events, before = [], sys.gettrace()
    sys.settrace(trace)
    try:
        step()
    finally:
        sys.settrace(before)
    return len(events)


def change(bench):
    bench.shard.leader.command(ChangeJob(job=1, client=b"c", serial=1, spec={"weight": 2}), id)
    bench.run(0.05)


STEPS = {
    "a while with no news": lambda bench: bench.run(0.2),
    "a change of the job": change,
    "the start of a snapshot": lambda bench: bench.shard.snapshot(),
    "a new leader": lambda bench: bench.shard.lead(2, bench.now),
}


def test_a_cancel_of_them_all_is_acted_on_a_part_at_a_time():
    bench = with_open_rounds(1000)
    before = len(bench.entries)
    bench.change(cancel=True, running=True)
    bench.run(0.5)
    assert len(bench.seals) == 1000
    assert max(len(decode_entry(entry).seals) for entry in bench.entries[before:]) == ENTRY_TOUCHES


def test_a_step_is_no_longer_with_ten_times_the_open_rounds():
    few, many = with_open_rounds(400), with_open_rounds(4000)
    for name, step in STEPS.items():
        assert lines_run(lambda: step(many)) < 1.5 * lines_run(lambda: step(few)), name  # noqa: B023
