"""Commands read and write whole, in whatever state their parent left the standard streams."""

import json
import os
import resource
import select
import socket
import subprocess
import sys

import pytest

import tallyhouse as th

COMMAND = [sys.executable, "-m", "tallyhouse"]
UNBUFFERED = os.environ | {"PYTHONUNBUFFERED": "1"}


@pytest.fixture
def submit(shared, crew):
    crew.hire(lambda task, number: task.input, 1)
    job = crew.job(th.Collect(), fanout=1, deadline=20)
    return [*COMMAND, "submit", job.name, "--json", "--profile", shared.profile()]


@pytest.fixture
def essay(tmp_path):
    (tmp_path / "essay.jsonl").write_text(json.dumps("word " * 50_000))
    return tmp_path / "essay.jsonl"


def items(output):
    return [json.loads(line)["value"][0]["item"] for line in output.splitlines()]


def test_standard_input_is_read_from_where_it_stands(submit, tmp_path):
    (tmp_path / "in").write_text("1\n2\n3\n")
    with open(tmp_path / "in", "rb", buffering=0) as file:
        file.seek(2)
        assert items(subprocess.check_output([*submit, "-"], stdin=file, timeout=60)) == [2, 3]


def test_standard_input_may_be_a_non_blocking_socket(submit):
    ours, theirs = socket.socketpair()
    theirs.setblocking(False)
    with theirs, ours:
        ours.sendall(b"1\n2\n")
        ours.shutdown(socket.SHUT_WR)
        assert items(subprocess.check_output([*submit, "-"], stdin=theirs, timeout=60)) == [1, 2]


def test_a_line_longer_than_a_non_blocking_pipe_is_written_whole(submit, essay):
    reads, writes = os.pipe()
    os.set_blocking(writes, False)
    with open(reads, "rb") as pipe, subprocess.Popen([*submit, essay], stdout=writes, env=UNBUFFERED) as run:
        os.close(writes)
        assert select.select([pipe], [], [], 60)[0]
        assert items(pipe.read()) == ["word " * 50_000]
    assert run.returncode == 0


def test_output_that_has_no_room_is_an_error(submit, essay, tmp_path):
    def limit():
        resource.setrlimit(resource.RLIMIT_FSIZE, (200_000, 200_000))

    with open(tmp_path / "out", "wb") as file:
        run = subprocess.run(
            [*submit, essay],
            stdout=file,
            stderr=subprocess.PIPE,
            env=UNBUFFERED,
            preexec_fn=limit,
            timeout=60,
        )
    assert (run.returncode, run.stderr) == (1, b"Error: cannot write the output: File too large\n")


@pytest.mark.parametrize("closing", ["<&-", "<&- >&- 2>&-"])
def test_a_command_ends_well_with_streams_closed(submit, essay, closing):
    assert (
        subprocess.run(
            ["sh", "-c", f'exec "$@" {closing}', "sh", *submit, essay], stdout=subprocess.DEVNULL, timeout=60
        ).returncode
        == 0
    )
