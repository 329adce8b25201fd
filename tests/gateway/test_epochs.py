"""After a forced recovery, a ticket for a lost round counts in no new round of that number."""

from itertools import count

import numpy as np
import pytest

from tallyhouse.consensus.ballot import EPOCH_SHIFT
from tallyhouse.gateway.epochs import tag_of
from tallyhouse.gateway.ticket_rules import TICKET, Ticket, mac_of
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.replicated.entry import FORMAT, CheckedSubmit, Entry, Open
from tallyhouse.wire.calls import Submit
from tallyhouse.wire.mesh import round_key
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore
from tests.gateway.bench import NEED, Bench
from tests.seats.bench import Bench as Cluster

FIRST, SECOND = 29_000_000, 29_000_007  # epochs


def recover(bench, epoch, survivors, open_rounds=()):
    bench.rows, bench.rounds, bench.session = [], {}, ((epoch << EPOCH_SHIFT) + 1, 1)
    bench.update(start=[round_key(1, number) for number in open_rounds], needs=[NEED], survivors=survivors)
    bench.run(0.1)


def sent(bench):
    return [key & 0xFFFF for rows in bench.rows for key in rows["key"].tolist()]


def move(core, bench):
    core.disconnect()
    bench.join(1, core)
    bench.run(0.1)


@pytest.mark.parametrize("before", [0, FIRST])
def test_a_lost_rounds_task_is_cancelled_and_its_results_are_unknown(before):
    bench = Bench(workers=2)
    if before:
        recover(bench, before, {})
    kept, lost = bench.ask(1, 2), bench.ask(2, 2)
    bench.finish({1: kept[1]})
    bench.finish({1: lost[1]})
    recover(bench, SECOND, {before: {1: 1}}, [1])
    assert (lost[1].outcome, lost[2].outcome) == (Code.UNKNOWN, Code.CANCELLED)
    bench.finish({2: kept[2]})
    assert sent(bench) == [1, 1] and bench.seats(1, "running") == [0, 1]
    again = bench.ask(2, 2)
    bench.finish(again)
    assert sent(bench) == [1, 1, 2, 2]


@pytest.mark.parametrize("has_finished", [False, True])
@pytest.mark.parametrize("survivors", [{0: {1: 1}}, {}])
def test_a_worker_that_was_away_brings_nothing_into_the_new_round(has_finished, survivors):
    old, new = Bench(workers=1), Bench(workers=0)
    lost = old.ask(2, 1)
    if has_finished:
        old.finish(lost)
    recover(new, FIRST, survivors, [2])
    move(old.workers[1], new)
    new.update()
    new.run(0.1)
    assert lost[1].outcome == (Code.UNKNOWN if has_finished else Code.CANCELLED)
    assert not sent(new) and not new.rounds


@pytest.mark.parametrize("frames", range(4))
def test_a_worker_that_finishes_a_lost_task_as_it_returns_runs_the_new_round_of_that_number(
    monkeypatch, frames
):
    old, new = Bench(workers=1), Bench(workers=0)
    lost, core = old.ask(2, 1)[1], old.workers[1]
    recover(new, FIRST, {0: {1: 1}})
    new.ask(2, 1)
    receive, received = WorkerCore.receive, count()

    def finish_and_receive(self, data, now):
        if next(received) == frames:
            self.finish(lost, results.of_value(1), now)
        return receive(self, data, now)

    monkeypatch.setattr(WorkerCore, "receive", finish_and_receive)
    move(core, new)
    for _ in range(14):
        new.update()
        new.run(0.1)
    assert lost.outcome in (Code.UNKNOWN, Code.CANCELLED)
    assert [task.round for task in core.tasks.values()] == [2] and new.seats(2, "running") == [0]


def test_a_gateway_that_has_yet_to_hear_of_the_new_epoch_keeps_its_results_until_it_does():
    current, behind = Bench(workers=1), Bench(workers=0)
    recover(current, FIRST, {})
    tasks = current.ask(1, 1)
    current.finish(tasks)
    move(current.workers[1], behind)
    assert not sent(behind) and not tasks[1].outcome
    recover(behind, FIRST, {}, [1])
    assert sent(behind) == [1]


def test_a_tagged_ticket_is_as_the_rules_define_it_and_its_tag_cannot_be_changed():
    bench = Bench(workers=1)
    recover(bench, FIRST, {0: {1: 5}})
    [task] = bench.ask(1, 1).values()
    ticket, worker = Ticket(*TICKET.unpack(task.ticket)), bench.workers[1].welcome.worker
    assert ticket.mac == mac_of(b"secret", worker, ticket, tag_of(FIRST))
    task.ticket = task.ticket[:-2] + np.uint16(0).tobytes()
    bench.finish({1: task})
    assert task.outcome == Code.NOT_OFFERED


def test_every_leader_of_an_epoch_names_the_same_survivors():
    cluster = Cluster(fanout=1)
    cluster.submit(2)
    shard, term = cluster.shards[1], (FIRST << EPOCH_SHIFT) + 1
    shard.machine.apply(Entry(FORMAT, shard.machine.clock))
    assert shard.machine.survivors(term) == {0: {1: 2}}
    shard.machine.apply(Entry(FORMAT, shard.machine.clock, term=term))
    third = CheckedSubmit(Submit(job=1, input=b"\0", request=b"third"), 0, Open(1, shard.machine.clock, 0))
    shard.machine.apply(Entry(FORMAT, shard.machine.clock, commands=[third]))
    shard.machine.apply(Entry(FORMAT, shard.machine.clock))
    shard.restore(shard.snapshot()(), cluster.now)
    assert shard.machine.survivors(term + 1) == {0: {1: 2}}
    assert shard.machine.survivors(SECOND << EPOCH_SHIFT) == {0: {1: 2}, FIRST: {1: 3}}


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_round_that_only_the_recovery_may_have_committed_takes_no_old_ticket(is_restored):
    cluster = Cluster(fanout=1)
    cluster.submit(2)
    shard, term = cluster.shards[1], (FIRST << EPOCH_SHIFT) + 1
    third = CheckedSubmit(Submit(job=1, input=b"\0", request=b"third"), 0, Open(1, shard.machine.clock, 0))
    shard.machine.apply(Entry(FORMAT, shard.machine.clock, commands=[third]))
    if is_restored:
        shard.restore(shard.snapshot()(), cluster.now)
    assert shard.machine.jobs[1].opened == 3 and shard.machine.survivors(term) == {0: {1: 2}}
    shard.machine.apply(Entry(FORMAT, shard.machine.clock, term=term))
    assert shard.machine.survivors(term + 1) == {0: {1: 2}}
