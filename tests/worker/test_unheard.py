"""A worker that hears its node leaves it all the same if the node's machine gets none of its bytes."""

import ctypes
import select
import socket
import struct
import time

from tallyhouse.timers import GATEWAY_SILENT_S
from tallyhouse.values import INT
from tallyhouse.wire import worker as wire
from tests.wire.test_cut_links import SO_ATTACH_FILTER
from tests.worker.hosts import script
from tests.worker.scripted import tasks

# Load TCP's flags, and drop the packet if it has PSH. So acknowledgements alone get through.
STEPS = (0x30, 0, 0, 13), (0x45, 0, 1, 0x08), (0x06, 0, 0, 0), (0x06, 0, 0, 0xFFFFFFFF)
DROP_DATA = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in STEPS))
BODY = """
    @worker.handler("h")
    def answer(task):
        return bytes(1_000_000) if task.input else 1
"""


def test_a_worker_whose_bytes_are_lost_brings_its_result_on_a_new_connection(gateway, profile):
    with script(profile, BODY):
        gateway.accept()
        gateway.ask(1)
        program = struct.pack("HP", len(STEPS), ctypes.addressof(DROP_DATA))
        gateway.socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
        gateway.send(tasks(2, remaining_ms=60_000))
        assert select.select([gateway.listener], [], [], 10)[0], "it is still on the first connection"
        assert gateway.accept().held == 1
        assert [gateway.row()[:2] for _ in range(2)] == [(2, wire.HELD), (2, INT)]


def test_a_worker_stays_with_a_node_that_is_only_slow_to_read(gateway, profile):
    with script(profile, BODY):
        gateway.accept()
        gateway.send(tasks(*range(1, 9), input=True, remaining_ms=60_000))
        time.sleep(2 * GATEWAY_SILENT_S)
        assert {gateway.row()[0] for _ in range(8)} == set(range(1, 9))
