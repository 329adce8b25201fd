"""A worker's tray and its socket carry one stream, and no tray can harm a relay."""

import os
import socket
from random import Random

import pytest

from tallyhouse.relay._trays import Trays
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.transport import tray

pytestmark = pytest.mark.skipif(not tray.HAS_TRAYS, reason="this processor has no trays")


class Pair:
    def __init__(self, trays, number):
        self.worker, self.relay = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self.tray, unsent = tray.offer_tray(self.worker, b"hello")
        _, [(_, _, packed)], _, _ = self.relay.recvmsg(1, socket.CMSG_LEN(4), socket.MSG_PEEK)
        descriptor = int.from_bytes(packed, "little")
        is_attached = trays.attach(number, descriptor)
        assert is_attached and not unsent
        os.close(descriptor)
        self.written, self.heard, self.in_tray = b"hello", b"", 0

    def write(self, data):
        self.written += data
        if self.tray.put(data):
            self.in_tray += 1
        else:
            self.worker.sendall(data)

    def read(self, most=1 << 20):
        try:
            return self.relay.recv(most)
        except BlockingIOError:
            return b""


@pytest.fixture
def trays():
    return Trays(8)


@pytest.fixture
def pairs(trays):
    pairs = {number: Pair(trays, number) for number in (1, 2, 5)}
    yield pairs
    for pair in pairs.values():
        pair.worker.close()
        pair.relay.close()


def look(trays, pairs, most=1 << 20, meanwhile=lambda: None):
    reads = Spans.of([(number, data) for number, pair in pairs.items() if (data := pair.read(most))])
    meanwhile()
    merged = list(Spans(*trays.merge(reads.table, reads.data)))
    assert len(dict(merged)) == len(merged)
    for number, data in merged:
        pairs[number].heard += data


@pytest.mark.parametrize("seed", range(5))
def test_bytes_arrive_once_and_in_order_however_writes_and_looks_fall(trays, pairs, seed):
    rng = Random(seed)

    def write_some():
        for _ in range(rng.randrange(6)):
            rng.choice(list(pairs.values())).write(rng.randbytes(rng.choice([0, 10, 10, 50, 110, 700, 3000])))

    for _ in range(600):
        trays.watch(rng.random() < 0.9)
        write_some()
        look(trays, pairs, rng.choice([100, 1 << 20, 1 << 20]), write_some)
    look(trays, pairs)
    assert all(pair.heard == pair.written and pair.in_tray > 100 for pair in pairs.values())


def test_a_tray_is_used_only_while_it_is_watched_and_its_last_bytes_outlive_the_socket(trays, pairs):
    look(trays, pairs)
    pairs[1].write(b"first")
    trays.watch(True)
    look(trays, pairs)
    pairs[1].write(b"last")
    assert (pairs[1].heard, trays.detach(1), trays.detach(1)) == (b"hellofirst", b"last", b"")


def test_a_worker_that_scribbles_on_its_tray_spoils_no_other(trays, pairs):
    rng = Random(0)
    trays.watch(True)
    for _ in range(300):
        pairs[2].tray.page[:] = rng.randbytes(tray.PAGE_BYTES)
        pairs[2].tray.page[2:4] = rng.choice([b"\0\0", b"\xff\xff"])
        pairs[5].write(rng.randbytes(40))
        look(trays, pairs)
    assert pairs[5].heard == pairs[5].written and len(pairs[2].heard) > 100


def test_memory_that_could_be_taken_away_is_refused(trays, tmp_path):
    with open(os.memfd_create("unsealed"), "wb") as unsealed, (tmp_path / "file").open("w+b") as file:
        for each in unsealed, file:
            each.truncate(tray.PAGE_BYTES)
            assert not trays.attach(1, each.fileno())


def test_a_tray_keeps_no_descriptor_open(trays):
    before = len(os.listdir("/proc/self/fd"))
    pair = Pair(trays, 1)
    with pair.worker, pair.relay:
        assert len(os.listdir("/proc/self/fd")) <= before + 2
