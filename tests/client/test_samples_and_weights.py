"""`seats_per_worker` and judges' weights from Python, HTTP and the command line, through a real cluster."""

import json
from collections import Counter

import pytest

import tallyhouse as th
from tests.client.test_commands import lines, run, save  # noqa: F401
from tests.web.api import JOB, ROUNDS, Api

pytestmark = pytest.mark.slow
WHOLE = {"quorum": 1, "floor": 1, "deadline": 60}


def test_each_seat_has_its_own_seed_state_and_spend(crew):
    async def sample(task, _):
        await task.save(task.seat)
        await task.spend(calls=1)
        return [task.saved, task.seed]

    crew.hire(sample, 2, slots=3)
    job = crew.job(th.Collect(), fanout=8, seats_per_worker=4, keep_values=True, **WHOLE)
    for seal in job.map({str(n): n for n in range(5)}):
        states, seeds = zip(*(each.item for each in seal.value), strict=True)
        assert (list(states), len(set(seeds))) == (list(range(8)), 8)
        assert Counter(seat["worker"] for seat in seal.seats()) == {"w0": 4, "w1": 4}
    assert job.info().spent == {"calls": 40}


def test_a_bad_input_is_not_asked_again_as_if_few_workers_were_to_blame(crew):
    crew.hire(lambda task, _: "no number" if task.input == "bad" else 1, 1)
    job = crew.job(th.Sum(), fanout=4, seats_per_worker=4, **WHOLE)
    assert [seal.status for seal in job.map({"a": "good", "b": "bad"})] == ["complete", "short"]
    assert job.info().opened == 2


def test_over_http(shared, crew):
    crew.hire(lambda task, _: {"value": "ab"[task.seat == 0], "weight": 2.5 if task.seat == 0 else 1}, 1)
    api, name = Api(shared), crew.handler
    spec = {"handler": name, "aggregate": {"type": "vote", "max_weight": 3}, "fanout": 3, **WHOLE}
    assert (
        "seats_per_worker"
        in api("PUT", JOB, {"spec": spec | {"seats_per_worker": 0}}, expect=400, job=name)["message"]
    )
    api("PUT", JOB, {"spec": spec | {"seats_per_worker": 3}}, job=name)
    value = api("POST", ROUNDS, {"input": 1}, job=name, wait=30)["seal"]["value"]
    assert value == {"winner": "b", "counts": {"b": 2.5, "a": 2}, "decided": True}


def test_from_the_command_line(run, crew, tmp_path):  # noqa: F811
    crew.hire(lambda task, _: th.Weighted(4 * task.seat, 1 + 2 * task.seat), 1)
    name, options = crew.handler, ["--fanout", 2, "--seats-per-worker", 2, "--deadline", 60, "--keep-values"]
    created = run("job", "create", name, "--handler", name, "--aggregate", "Stats", *options, "--json")
    assert json.loads(created)["spec"]["seats_per_worker"] == 2
    assert lines(run("submit", name, save(tmp_path / "in.jsonl", [1]), "--json"))[0]["value"]["mean"] == 3
