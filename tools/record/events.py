"""The record: each process appends events to a file of its own, timed by the machine's monotonic clock."""

import os
import random
from pathlib import Path
from time import monotonic as now

import msgspec

_file = -1


def open_log(out, role):
    global _file
    _file = os.open(Path(out) / f"{role}-{os.getpid()}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)


def log(event, /, **fields):
    """One unbuffered write, so that a killed process has logged all that it did."""
    os.write(_file, msgspec.json.encode({"e": event, "t": now(), **fields}) + b"\n")


def uid():
    return random.getrandbits(50)
