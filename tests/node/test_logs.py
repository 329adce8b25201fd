"""A node logs its own faults as errors, and not a peer's leaving."""

import json
import subprocess
import sys

CLOSED = "unable to perform operation on <TCPTransport closed=True reading=False 0x1>; the handler is closed"
PROGRAM = f"""
import uvloop
from tallyhouse.node.logs import log_as
log_as("a", "replica-1")
report = uvloop.new_event_loop().call_exception_handler
report(dict(message="Fatal error on SSL protocol", exception=RuntimeError({CLOSED!r})))
report(dict(message="Fatal error on SSL protocol", exception=RuntimeError("a bug")))
report(dict(message="Exception in callback", exception=RuntimeError({CLOSED!r})))
"""


def test_what_tls_has_left_to_write_to_a_closed_connection_is_no_error():
    """The first report is as a node logged it."""
    log = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, check=True, timeout=60).stderr
    assert [(line["message"], line["traceback"]) for line in map(json.loads, log.splitlines())] == [
        ("Fatal error on SSL protocol", "RuntimeError: a bug"),
        ("Exception in callback", f"RuntimeError: {CLOSED}"),
    ]
