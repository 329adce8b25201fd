"""What is legal but unusual works, and what is not gets a clear refusal, through a real cluster."""

import asyncio
import json
import math
import os
import subprocess
import sys

import numpy as np
import pytest

import tallyhouse as th
from tallyhouse import values
from tallyhouse.client import job as aio_job
from tallyhouse.model.question import hash_of_input, hashes_of_input
from tallyhouse.wire.api import IssueToken
from tests.client.test_questions import tallyhouse
from tests.web.api import JOB, ROUNDS, Api

slow = pytest.mark.slow


def with_nans(nan):
    arrays = [np.array([1, nan], kind) for kind in ("f2", "f4", "f8")]
    return {"alone": nan, "inside": [th.Scored(1, [nan]), th.Weighted(np.array(nan), 1.0), *arrays]}


def test_only_an_input_with_an_odd_nan_has_another_hash_than_in_earlier_releases():
    plain, odd = values.encode(with_nans(math.nan)), values.encode(with_nans(-math.nan))
    assert hashes_of_input(odd) == (hash_of_input(plain), hash_of_input(odd)) and plain != odd
    assert hashes_of_input(plain) == hashes_of_input(odd)
    data = values.encode([math.inf, -math.inf, -0.0, 2**70, "float32", np.arange(3.0)])
    assert hashes_of_input(data) == (hash_of_input(data), b"")


@slow
def test_a_nan_of_either_sign_is_the_same_input(shared, crew):
    job, odd = crew.job(th.Sum(), deadline=0.1), with_nans(-math.nan)
    first = job.submit(odd, key="k")
    assert job.submit(with_nans(math.nan), key="k").round == first.round
    request = {"key": "k", "input": values.to_json(odd)}
    assert Api(shared)("POST", ROUNDS, request, job=job.name)["round"] == first.round
    assert job.submit(odd).result(20).key is None
    with pytest.raises(th.Conflict):
        job.submit(with_nans(math.inf), key="k")


@slow
def test_a_key_that_an_earlier_release_stored_with_an_odd_nan_keeps_its_round(crew, monkeypatch):
    crew.hire(lambda task, number: 1, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=20)
    with monkeypatch.context() as patched:
        patched.setattr(aio_job, "hashes_in_order", lambda data: (hash_of_input(data), b""))
        job.submit(-math.nan, key="k").result(20)
    assert job.submit(-math.nan, key="k").result(20).round == 1
    assert [seal.round for seal in job.map({"k": -math.nan})] == [1]
    assert job.submit(math.nan, key="k").result(20).round == 1
    assert [seal.round for seal in job.map({"k": math.nan})] == [1]
    job.submit(0, key="k", replace=True).result(20)
    assert job.submit(-math.nan, key="k", replace=True).result(20).round == 1


@slow
def test_an_argument_that_cannot_be_encoded_is_invalid(client, crew):
    job = crew.job(th.Sum())
    for call, cause in [
        (lambda: job.update(fanout=2**64), "64 bits"),
        (lambda: job.update(version="\ud800"), "lone surrogate"),
        (lambda: job.submit(0, after=10**30), "64 bits"),
        (lambda: job.submit(0, after=object()), "bad argument"),
        (lambda: job.seal(10**30), "64 bits"),
        (lambda: client.live(handler="\ud800"), "lone surrogate"),
    ]:
        with pytest.raises(th.Invalid, match=cause):
            call()
    assert job.info().submitted == 0


@slow
def test_a_setting_that_cannot_be_encoded_is_a_400(shared, crew):
    change = {"spec": {"panel": {"x": 10**30}}}
    assert "64 bits" in Api(shared)("PATCH", JOB, change, expect=400, job=crew.job(th.Sum()).name)["message"]


@slow
def test_a_definition_that_no_frame_holds_is_too_large(crew):
    votes = {str(field): th.Vote([f"{n:0256}" for n in range(1024)]) for field in range(10)}
    with pytest.raises(th.TooLarge, match="definition"):
        crew.job(votes)


@slow
def test_the_longest_name_key_and_version_can_be_read_over_http(shared, client, crew):
    name = "\N{GRINNING FACE}" * 200
    job = client.job(name, **crew.definition(th.Sum(), deadline=0.1, version=name))
    job.submit(0, key=name).result(20)
    assert Api(shared)("GET", JOB + "/keys/{key}", job=name, key=name, version=name)["key"] == name


@slow
def test_an_async_client_in_another_event_loop_is_told_to_connect_again(shared, crew):
    name = crew.job(th.Sum()).name

    async def first():
        client = await th.aio.connect(shared.profile())
        return client, await client.job(name)

    async def second(client, job):
        for call in client.jobs(), job.submit(0), job.seal(1), job.pause(), anext(job.map({"k": 0})):
            with pytest.raises(th.Invalid, match="connect again"):
                await asyncio.wait_for(call, 20)
        await client.close()

    asyncio.run(second(*asyncio.run(first())))


@slow
def test_a_round_past_64_bits_is_refused_in_one_line(shared, crew):
    ran = tallyhouse(shared, "job", "watch", crew.job(th.Sum()).name, "--after", 10**30)
    assert (ran.returncode, ran.stderr) == (1, "Error: a whole number must fit in 64 bits\n")


@slow
def test_wide_characters_are_printed_in_a_narrow_locale(shared, crew):
    key, job = "\N{GRINNING FACE}\N{DEGREE SIGN}", crew.job(th.Sum(), deadline=0.1)
    job.submit(0, key=key).result(20)

    def output(*arguments):
        command = [
            sys.executable,
            "-m",
            "tallyhouse",
            "job",
            *arguments,
            job.name,
            "--profile",
            shared.profile(),
        ]
        narrow = os.environ | {"PYTHONIOENCODING": "latin-1"}
        return subprocess.run(command, env=narrow, capture_output=True, timeout=60, check=True).stdout

    watch = "watch", "--after=0", "--count=1"
    assert json.loads(output("export"))["key"] == json.loads(output(*watch, "--json"))["key"] == key
    assert b"\\U0001f600\xb0" in output(*watch)


@slow
def test_a_tokens_note_cannot_steer_the_terminal(shared, client):
    client.call(IssueToken(id="odd", role="reader", note="\x1b[2Jwiped"), str)
    command = [sys.executable, "-m", "tallyhouse", "token", "list", "--profile", shared.profile("admin")]
    assert b"\\x1b[2Jwiped" in subprocess.run(command, capture_output=True, timeout=60, check=True).stdout


@slow
def test_submit_says_that_its_job_is_paused(shared, crew, tmp_path):
    crew.hire(lambda task, number: 1, 1)
    job, file = crew.job(th.Sum(), fanout=1, deadline=20), tmp_path / "inputs.jsonl"
    file.write_text("1\n")
    assert "paused" not in tallyhouse(shared, "submit", job.name, file).stderr
    job.pause()
    assert f"tallyhouse job resume {job.name}" in tallyhouse(shared, "submit", job.name, file).stderr
