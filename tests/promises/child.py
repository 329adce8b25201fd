"""The harness's own processes, and the logs that they keep. Times are the machine's monotonic clock."""

import os
import subprocess
import sys
import threading
from pathlib import Path

import msgspec

ROOT = Path(__file__).parents[2]


def spawn(module, *args, errors, python=sys.executable):
    """Runs a module of this package, to be told things on stdin and to answer on stdout."""
    command = [python, "-m", f"tests.promises.{module}", *map(str, args)]
    with open(errors, "ab") as stderr:
        pipe = subprocess.PIPE
        return subprocess.Popen(command, cwd=ROOT, stdin=pipe, stdout=pipe, stderr=stderr, bufsize=0)


def end(process):
    process.kill()
    with process:
        pass


def obey(on_line):
    """In a child: hand on each line from the parent, and exit when the parent is gone."""

    def listen():
        for line in sys.stdin:
            on_line(line)
        os._exit(1)

    threading.Thread(target=listen, daemon=True).start()


def write_line(file, *fields):
    """The file is unbuffered, so the log of a killed process is whole."""
    file.write(msgspec.json.encode(fields) + b"\n")


def read_lines(path):
    """The whole lines of a log, which may still be growing."""
    data = Path(path).read_bytes()
    return msgspec.json.Decoder().decode_lines(data[: data.rfind(b"\n") + 1])
