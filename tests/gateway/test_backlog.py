"""Bulky results wait at their gateway, and go as the leader grants room."""

from collections import Counter
from random import Random

import numpy as np

from tallyhouse.gateway.backlog import Backlog, blob_bytes
from tallyhouse.gateway.batches import join_results
from tallyhouse.limits import MIB
from tallyhouse.rounds.leading.grants import LATE_TURN_S, ROOM_BYTES, UNUSED_S, Grants
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.values import BLOB, FLOAT
from tallyhouse.wire.mesh import RESULT, round_key
from tests.gateway.bench import Bench

MIB_OF_ZEROS = bytes(MIB)


def results(job, number, blobs):
    """None stands for a plain number. Seats count from 0."""
    rows = np.zeros(len(blobs), RESULT)
    rows["key"], rows["seat"] = round_key(job, number), range(len(blobs))
    rows["kind"] = [FLOAT if blob is None else BLOB for blob in blobs]
    rows["word"][rows["kind"] == BLOB] = range(len(blobs) - blobs.count(None))
    return rows, [blob for blob in blobs if blob is not None]


def listed(batches):
    return [
        (key >> 32, key & 0xFFFF, seat, blobs[word] if kind == BLOB else None)
        for rows, blobs in batches
        for key, seat, kind, word in rows[["key", "seat", "kind", "word"]].tolist()
    ]


def test_numbers_and_other_jobs_small_values_pass_a_bulky_job():
    backlog = Backlog()
    batch = join_results([results(1, 1, [MIB_OF_ZEROS, None, MIB_OF_ZEROS]), results(2, 1, [b"vote"])])
    assert listed([backlog.hold_back(batch, MIB)]) == [(1, 1, 1, None), (2, 1, 0, b"vote")]
    assert backlog.fresh_and_late_bytes({round_key(1, 1)}) == (2 * MIB, 0)


def test_jobs_take_turns_and_a_job_s_fresh_work_passes_its_late_work():
    backlog, open_rounds = Backlog(), {round_key(1, 2), round_key(2, 1)}
    for job, number in (1, 1), (1, 2), (2, 1):
        backlog.hold_back(results(job, number, [MIB_OF_ZEROS] * 3), 0)
    taken = [listed(backlog.take(MIB, open_rounds, fresh=True))[0][:2] for _ in range(4)]
    assert taken == [(1, 2), (2, 1), (1, 2), (2, 1)]
    assert [row[:2] for row in listed(backlog.take(9 * MIB, open_rounds, fresh=False))] == [(1, 1)] * 3


def test_every_result_comes_out_once_with_its_own_value():
    random, backlog, put, got = Random(0), Backlog(), [], []
    for number in range(1, 200):
        sizes = random.choices([None, 0, 10, 5000, 200_000], k=random.randrange(1, 20))
        blobs = [None if size is None else random.randbytes(min(size, 4)).ljust(size) for size in sizes]
        put += [results(job, number, blobs) for job in random.sample(range(1, 6), 2)]
        got.append(backlog.hold_back(join_results(put[-2:]), random.choice([0, 20_000, MIB])))
        open_rounds = {round_key(job, number) for job in range(1, 6)}
        got += backlog.take(random.choice([0, 1, MIB]), open_rounds, fresh=random.random() < 0.5)
        assert backlog.bytes == sum(map(blob_bytes, put)) - sum(map(blob_bytes, got))
    assert Counter(listed(got + backlog.take_all())) == Counter(listed(put))


def test_a_gateway_sends_bulky_results_only_as_it_is_granted_room():
    bench = Bench()
    bench.finish(bench.ask(1, 3), bytes(MIB - 5))
    assert not bench.rows
    bench.update(grant=(MIB, 0))
    bench.run(0.1)
    assert sum(map(len, bench.rows)) == 1
    bench.rows = []
    bench.fail_over()
    bench.update(grant=(3 * MIB, 0))
    bench.run(0.1)
    assert not bench.rows  # their round is no longer open
    bench.update(grant=(0, 3 * MIB))
    bench.run(0.1)
    assert sum(map(len, bench.rows)) == 3


def asking(count, fresh_bytes, late_bytes):
    sessions = [Session((index, "a"), (1, index), 0.0, 0.0) for index in range(count)]
    for session in sessions:
        session.fresh_bytes, session.late_bytes = fresh_bytes, late_bytes
    return sessions


def test_the_leader_grants_one_entry_s_room_however_many_gateways_ask_and_each_gets_a_turn():
    sessions, grants, turns = asking(160, 50 * MIB, 0), Grants(), Counter()
    for step in range(40):
        grants.give(sessions, 0, step * 1.1 * UNUSED_S)
        grants.give(sessions, 0, step * 1.1 * UNUSED_S)
        granted = {each.name: each.take_update(0.0).grant for each in sessions if each.update}
        assert sum(map(sum, granted.values())) == ROOM_BYTES
        turns.update(granted.keys())
    assert len(turns) == 160


def test_late_work_gets_little_room_while_fresh_work_waits_but_is_not_starved():
    sessions, grants, total = asking(6, 50 * MIB, 50 * MIB), Grants(), np.zeros(2)
    for step in range(100):
        grants.give(sessions, 0, step * LATE_TURN_S / 3.5)
        for session in sessions:
            total += session.take_update(0.0).grant or 0
            session.granted = 0
    assert 20 * MIB < total[1] < total[0] / 10
