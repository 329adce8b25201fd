"""Times a gateway's reads, writes and handshakes over many loopback connections: `plain` or `tls`."""

import math
import os
import random
import resource
import socket
import sys
import tempfile
from pathlib import Path
from statistics import median
from time import monotonic, thread_time

from tallyhouse.config import certs, tls
from tallyhouse.wire.numbers import Numbers
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.transport.sockets import Sockets, listen_tcp

WORKERS, BATCH, PASSES = 3200, 400, 20  # about one gateway of the storm
BATCHES = [range(first, first + BATCH) for first in range(0, WORKERS, BATCH)] * PASSES


def play_workers(where, context, gateway):
    clients = []
    for _ in range(WORKERS):
        client = socket.create_connection(where)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        clients.append(context.wrap_socket(client) if context else client)
    gateway.recv(1)
    for batch in BATCHES:
        for index in random.sample(batch, BATCH):
            clients[index].send(bytes(60))
        gateway.send(b".")
        gateway.recv(1)
        for index in batch:
            clients[index].recv(400)


def play_gateway(listener, context, workers):
    opened = []
    sockets = Sockets(listener, lambda: context, Numbers(4096), lambda c, now: opened.append(c), print)
    joining_s = 0.0
    while len(opened) < WORKERS:
        sockets._epoll.poll()
        began = thread_time()
        sockets.poll(monotonic())
        joining_s += thread_time() - began
    workers.send(b".")
    reads, writes = [], []
    for batch in BATCHES:
        frames = Spans.of((opened[index], bytes(120)) for index in batch)
        workers.recv(1)
        began = thread_time()
        sockets.poll(monotonic())
        reads.append(thread_time() - began)
        sockets.write(frames)
        writes.append(thread_time() - began - reads[-1])
        workers.send(b".")
    read_us, write_us = (median(times) / BATCH * 1e6 for times in (reads, writes))
    print(f"read {read_us:.2f} µs, write {write_us:.2f} µs, join {joining_s / WORKERS * 1e6:.0f} µs")


def make_contexts():
    ca = certs.make_ca("timing")
    with tempfile.TemporaryDirectory() as folder:
        pem = Path(folder, "node.pem")
        pem.write_text("".join(certs.make_node_cert(ca, "a", "127.0.0.1")))
        tls.RECHECK_S = math.inf  # the file is about to go
        return tls.renewable_server(pem, pem).current(), tls.client_context(ca.cert)


if __name__ == "__main__":
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    server, client = make_contexts() if sys.argv[1] == "tls" else (None, None)
    listener = listen_tcp(("127.0.0.1", 0), shared=False)
    near, far = socket.socketpair()
    if os.fork():
        far.close()
        play_gateway(listener, server, near)
    else:
        near.close()
        play_workers(listener.getsockname(), client, far)
