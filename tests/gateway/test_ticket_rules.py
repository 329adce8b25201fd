"""Holds the gateway's native making and checking of tickets to their definition in Python."""

import struct
from collections import Counter
from random import Random

import numpy as np
import pytest

from tallyhouse.gateway import _intake
from tallyhouse.gateway.ticket_rules import NO_SHARD, TICKET, Ticket, mac_of, shard_for
from tallyhouse.gateway.tickets import Tickets
from tallyhouse.values import BLOB, FLOAT
from tallyhouse.wire.mesh import RESULT, round_key
from tallyhouse.wire.worker import ERROR, HELD, RELEASED
from tests.gateway.bench import Bench

SECRET = b"secret"


def test_a_task_s_ticket_is_good_for_its_own_worker_and_no_other():
    bench = Bench()
    for owner, task in bench.ask(1, 3).items():
        ticket, workers = Ticket(*TICKET.unpack(task.ticket)), bench.gateway.roster.worker.tolist()
        good_for = [
            connection for connection in bench.workers if shard_for(SECRET, workers[connection], ticket)
        ]
        assert good_for == [owner]


@pytest.mark.parametrize("seed", range(3))
def test_the_c_routes_rows_as_the_python_does(seed):
    random = Random(seed)
    tickets, workers = Tickets(SECRET, random, 8), [0, *(random.getrandbits(63) for _ in range(7))]
    tickets.seed(np.arange(8), np.array(workers, "u8"))
    sent, blobs, expected = b"", [], Counter()
    for _ in range(1000):
        connection, kind = random.randrange(8), random.choice([FLOAT, BLOB, ERROR, HELD, RELEASED])
        ticket = Ticket(*(random.getrandbits(32) for _ in range(3)), shard=random.choice([1, 2, 65_535]))
        offered_to = workers[connection] if random.random() < 0.9 else random.choice(workers)
        packed = bytearray(TICKET.pack(*ticket[:-1], mac_of(SECRET, offered_to, ticket)))
        if random.random() < 0.3:
            packed[random.randrange(len(packed))] ^= 1 << random.randrange(8)
        ticket, has_blob = Ticket(*TICKET.unpack(packed)), kind in (BLOB, ERROR)
        value = random.randbytes(3) if has_blob else random.getrandbits(64)
        sent += packed + struct.pack("<HQI", kind, len(blobs) if has_blob else value, connection)
        blobs += [value] if has_blob else []
        if worker := workers[connection]:  # a connection with no worker has no say
            shard, note = shard_for(SECRET, worker, ticket), kind if kind >= HELD else 0
            expected[
                shard,
                note,
                round_key(ticket.job, ticket.origin),
                worker,
                value,
                ticket.seat,
                kind,
                connection,
            ] += 1

    routed, unanswered = Counter(), np.zeros(8, np.int32)
    groups = _intake.route(
        bytes(sent), blobs, tickets.encrypt, np.array(workers, "u8"), tickets.seeds, unanswered
    )
    for shard, note, rows, own_blobs in groups:
        for key, worker, word, seat, kind, connection in np.frombuffer(rows, RESULT).tolist():
            value = own_blobs[word] if kind in (BLOB, ERROR) else word
            routed[shard, note, key, worker, value, seat, kind, connection] += 1
    assert routed == expected
    assert 200 < sum(row[0] == NO_SHARD for row in routed) < 500
