"""A worker that is cut from its node finds another within the default patience."""

import asyncio
import ctypes
import os
import socket
import struct
import threading
import time
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.config.profile import load_profile
from tallyhouse.model.view import WORKER_PORT
from tallyhouse.node.local import LocalCluster
from tests.client.conftest import Crew
from tests.wire.test_cut_links import DROP_ALL, SO_ATTACH_FILTER
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow

SO_MAX_PACING_RATE = 47  # in bytes a second


def test_a_worker_that_is_cut_from_its_node_keeps_its_seat_until_it_finds_another(tmp_path):
    started, may_answer = [], threading.Event()

    async def answer(task, number):
        if task.input == "chatter":
            return 0
        started.append(number)
        while number == 0 and not may_answer.is_set():
            await asyncio.sleep(0.05)
        return 1

    with LocalCluster(tmp_path, shards=1, gateways=1) as cluster, th.connect(cluster.profile()) as client:
        whole = load_profile(cluster.profile("worker"))
        profiles = (replace(whole, nodes={node: whole.nodes[node]}) for node in "ab")
        crew = Crew(SimpleNamespace(profile=lambda role: next(profiles)), client)
        try:
            crew.hire(answer, 2)
            time.sleep(3)  # so that no grace from the cluster's start is still running
            crew.job(th.Sum(), fanout=2, every=0.1, input="chatter")  # so that it waits longest for its node
            round_ = crew.job(th.Sum(), fanout=2, quorum=1, deadline=5).submit(0, key="k")
            eventually(lambda: len(started) == 2)
            time.sleep(0.3)  # for the task to be acknowledged
            port = cluster.config("a").listen(WORKER_PORT)[1]
            [link] = [c for c in psutil.Process().net_connections() if c.raddr and c.raddr.port == port]
            with socket.socket(fileno=os.dup(link.fd)) as cut:
                cut.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 1)
                program = struct.pack("HP", 1, ctypes.addressof(DROP_ALL))
                cut.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
            time.sleep(1)  # so that its result waits for the next connection
            may_answer.set()
            seal = round_.result(30)
            assert (seal.status, seal.fresh) != ("complete", 1), seal.explain()
        finally:
            crew.dismiss()
