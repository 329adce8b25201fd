"""Panels from Python, HTTP and the command line, through a real cluster."""

import json

import pytest

import tallyhouse as th
from tests.client.test_commands import lines, run, save  # noqa: F401
from tests.web.api import JOB, ROUND, ROUNDS, Api

PANEL = {"model-a": 2, "model-b": 1}


@pytest.fixture
def judges(crew):
    crew.hire(lambda task, number: 1, 4, tags=["model-a"])
    crew.hire(lambda task, number: 1 / 0 if task.input == "too long" else 100, 2, tags=["model-b"])
    crew.hire(lambda task, number: 10_000, 2)
    return crew


def test_from_python(client, judges):
    definition = {"handler": judges.handler, "aggregate": th.Sum(), "deadline": 10}
    job = client.job(judges.handler, panel=PANEL, **definition)
    assert [seal.value for seal in job.map({str(n): n for n in range(50)})] == [102] * 50
    short = job.submit("too long").result(5)
    assert (short.status, short.short_tags) == ("short", ["model-b"])
    assert short.panel["model-a"].fresh == 2
    with pytest.raises(th.ShortRound, match="Tag 'model-b' fell short"):
        _ = short.value
    assert (
        client.job(judges.handler, panel=dict(reversed(PANEL.items())), **definition).info().spec.fanout == 3
    )
    with pytest.raises(th.Conflict, match="panel"):
        client.job(judges.handler, panel={"model-a": 2, "model-c": 1}, **definition)
    job.update(panel={"model-a": 3, "model-b": 2})
    assert job.submit(0).result(5).value == 203
    with pytest.raises(th.Invalid, match="give only the panel"):
        job.update(fanout=2)


def test_over_http(shared, judges):
    api, name = Api(shared), judges.handler
    spec = {"handler": name, "aggregate": {"type": "sum"}, "deadline": 10}
    assert "fanout" in api("PUT", JOB, {"spec": spec}, expect=400, job=name)["message"]
    assert api("PUT", JOB, {"spec": spec | {"panel": PANEL}}, job=name)["spec"]["fanout"] == 3
    assert api("POST", ROUNDS, {"input": 1}, job=name, wait=5)["seal"]["value"] == 102
    assert api("PATCH", JOB, {"spec": {"panel": PANEL | {"model-a": 1}}}, job=name)["spec"]["fanout"] == 2
    assert api("POST", ROUNDS, {"input": "too long"}, job=name, wait=5)["seal"]["short_tags"] == ["model-b"]
    assert "Tag 'model-b' fell short" in api("GET", ROUND + "/explanation", job=name, round=2)["causes"][0]


def test_from_the_command_line(run, judges, tmp_path):  # noqa: F811
    name = judges.handler
    create = ["job", "create", name, "--handler", name, "--aggregate", "Sum", "--deadline", 10]
    assert "such as model-a=2" in run(*create, "--panel", "model-a", status=2)
    assert "given twice" in run(*create, "--panel", "model-a=1", "--panel", "model-a=2", status=2)
    created = json.loads(run(*create, "--panel", "model-a=2", "--panel", "model-b=1", "--json"))
    assert created["spec"]["panel"] == PANEL
    assert lines(run("submit", name, save(tmp_path / "good.jsonl", [1]), "--json"))[0]["value"] == 102
    run("submit", name, save(tmp_path / "bad.jsonl", [1, "too long"]), status=3)
    assert "Tag 'model-b' fell short" in run("explain", name)
    (tmp_path / "rounds.jsonl").write_text(run("job", "export", name))
    run("verify", tmp_path / "rounds.jsonl")
