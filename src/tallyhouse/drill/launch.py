"""Starts a drill's parts on other machines, through a launcher such as ssh, and brings back what they write.

A part's orders and files go to its standard input, so the profile's token is on no command line. That input
then stays open, and the part stops when it closes. Its progress comes back on standard error.
"""

import asyncio
import contextlib
import math
import os
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import msgspec
from msgspec import Struct

from tallyhouse.drill.display import Display
from tallyhouse.drill.part import DRIVER_SEATS_PER_S
from tallyhouse.drill.plan import Plan
from tallyhouse.errors import Invalid, Unavailable

AUDITOR_PORT = 7900  # plus the part's number, so that a host may be listed twice
AUDITOR_CORES = 2  # that each auditor's machine is taken to have for auditing
STOP_S = 15.0  # for a part to clean up
LAST_WORDS = 5  # lines of a failed part's output that are shown


class Parcel(Struct):
    arguments: list[str]  # of `tallyhouse drill`
    files: dict[str, str]  # by name: the text of each file that it reads


class Outcome(Struct):
    status: int
    files: dict[str, str]  # that it wrote


def choose_auditors(hosts: list[str], plan: Plan) -> str:
    """As many of the first hosts as the load needs, as `--auditors` takes them."""
    count = max(1, math.ceil(plan.seats_per_s() / DRIVER_SEATS_PER_S / AUDITOR_CORES))
    names = (host.rpartition("@")[2] for host in hosts[:count])
    return ",".join(f"{name}:{AUDITOR_PORT + part}" for part, name in enumerate(names))


async def launch(
    launcher: list[str], hosts: list[str], command: str, parcels: list[Parcel], display: Display
) -> Outcome:
    """The first part's outcome. A part that fails stops the rest, since the audit needs them all."""
    try:
        async with asyncio.TaskGroup() as group:
            parts = [
                group.create_task(_run_part([*launcher, host, command], host, parcel, display, part))
                for part, (host, parcel) in enumerate(zip(hosts, parcels, strict=True))
            ]
    except* (Unavailable, Invalid) as errors:
        raise errors.exceptions[0] from None
    return parts[0].result()


async def _run_part(words: list[str], host: str, parcel: Parcel, display: Display, part: int) -> Outcome:
    pipe = asyncio.subprocess.PIPE
    try:
        process = await asyncio.create_subprocess_exec(*words, stdin=pipe, stdout=pipe, stderr=pipe)
    except OSError as error:
        raise Invalid(f"cannot run the launcher {words[0]!r}: {error.strerror}") from None
    assert process.stdin and process.stdout and process.stderr
    try:
        process.stdin.write(msgspec.json.encode(parcel) + b"\n")
        output, said = await asyncio.gather(
            process.stdout.read(), _listen(process.stderr, display if part == 0 else None)
        )
    finally:
        process.stdin.close()
        await _stop(process)
    with contextlib.suppress(msgspec.DecodeError):  # a login may print a greeting first
        outcome = msgspec.json.decode(output.rstrip().rpartition(b"\n")[2], type=Outcome)
        if outcome.status == 0 or outcome.files:
            return outcome
    raise Unavailable("\n  ".join([f"part {part} failed on {host}:", *said[-LAST_WORDS:]]))


async def _listen(stream: asyncio.StreamReader, display: Display | None) -> list[str]:
    lines = []
    async for line in stream:
        lines.append(line.decode(errors="replace").rstrip())
        if display:
            display.say(lines[-1])
    return lines


async def _stop(process: asyncio.subprocess.Process) -> None:
    try:
        await asyncio.wait_for(process.wait(), STOP_S)
    except TimeoutError:
        process.kill()


def run_launched() -> None:
    """On a host: run the part whose parcel is on standard input, and print its outcome."""
    try:
        parcel = msgspec.json.decode(sys.stdin.buffer.readline(), type=Parcel)
    except msgspec.DecodeError:
        raise Invalid("this command is run by `tallyhouse drill --hosts`, of the same version") from None
    with tempfile.TemporaryDirectory(prefix="tallyhouse-part-") as name:
        folder = Path(name)
        for file, text in parcel.files.items():
            (folder / Path(file).name).write_text(text)
        command = [sys.executable, "-m", "tallyhouse", "drill", *parcel.arguments]
        part = subprocess.Popen(command, cwd=folder, stdin=subprocess.DEVNULL, stdout=sys.stderr)
        threading.Thread(target=_stop_at_end_of_input, args=[part], daemon=True).start()
        status = part.wait()
        written = {path.name: path.read_text() for path in folder.iterdir() if path.name not in parcel.files}
    sys.stdout.buffer.write(b"\n" + msgspec.json.encode(Outcome(status, written)) + b"\n")


def _stop_at_end_of_input(part: subprocess.Popen[bytes]) -> None:
    while os.read(sys.stdin.fileno(), 1):
        pass
    part.terminate()
