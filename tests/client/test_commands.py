"""The job commands, through a real cluster."""

import json
import os
import pty
import subprocess
import sys

import numpy as np
import pytest
from click.testing import CliRunner

import tallyhouse as th
from tallyhouse.cli import main
from tests.worker.hosts import leader_of


@pytest.fixture
def run(shared):
    def run(*args, status=0, input=None):
        environment = {"TALLYHOUSE_PROFILE": str(shared.profile())}
        result = CliRunner().invoke(main, list(map(str, args)), input, environment, catch_exceptions=False)
        assert result.exit_code == status, result.output
        return result.stdout if status == 0 else result.output

    return run


def lines(text):
    return [json.loads(line) for line in text.splitlines()]


def save(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def test_a_job_is_created_changed_watched_and_deleted(run, crew):
    crew.hire(lambda task, number: {"n": task.input, "v": "[bold]yes"}, 2)
    name, aggregate = "[red]odd[/] :smile:", "{'n': Stats(lo=-1, hi=10), 'v': vote}"
    settings = ["--fanout", 2, "--quorum", 1, "--deadline", 2, "--every", 0.05, "--input", 3, "--paused"]
    create = ["job", "create", name, "--handler", crew.handler, "--aggregate", aggregate, *settings]
    assert json.loads(run(*create, "--json"))["id"] == json.loads(run(*create, "--json"))["id"]
    assert "fanout is 2, not 3" in run(*create, "--fanout", 3, status=1)
    assert f"{name}  paused" in run("job", "list")
    run("job", "update", name, "--input", 4, "--late", "refuse", "--keep-values", "--patience", 1.5)
    run("job", "resume", name)
    watched = lines(run("job", "watch", name, "--after", 0, "--count", 2, "--json"))
    assert [(seal["round"], seal["value"]["n"]["mean"]) for seal in watched] == [(1, 4), (2, 4)]
    assert json.loads(run("job", "pause", name, "--json"))["state"] == "paused"
    run("job", "close", name)
    assert "complete" in run("job", "watch", name, "--after", 0)
    shown = json.loads(run("job", "show", name, "--json"))
    assert (shown["state"], shown["spec"]["late"], shown["spec"]["keep_values"]) == ("closed", "refuse", True)
    assert shown["spec"]["patience"] == 1.5
    assert "Stats(lo=-1.0, hi=10.0" in run("job", "show", name)
    run("job", "delete", name, input="n\n", status=1)
    run("job", "delete", name, "--yes")
    assert "tallyhouse job list" in run("job", "show", name, status=1)


@pytest.mark.parametrize("aggregate", ["Mean()", "Stats(lo=", "TopK", "TopK(open('x'))", "{**Sum()}", "3"])
def test_a_bad_aggregate_is_told_how_to_write_one(run, aggregate):
    create = ["job", "create", "x", "--handler", "h", "--fanout", 1, "--deadline", 1]
    assert "Write it as in Python" in run(*create, "--aggregate", aggregate, status=1)


def test_submitting_a_file_again_runs_only_what_is_new(run, crew, tmp_path):
    ran = []
    crew.hire(lambda task, number: ran.append(task.input) or len(task.input["text"]), 1)
    job = crew.job(th.Sum(), fanout=1)
    rows = [{"text": "a"}, {"text": "bb"}, {"text": "a"}]
    first = lines(run("submit", job.name, save(tmp_path / "in.jsonl", rows), "--json"))
    assert [seal["value"] for seal in first] == [1, 2, 1]
    (tmp_path / "in.csv").write_text("text\nccc\na\nbb\na\n")
    second = lines(run("submit", job.name, tmp_path / "in.csv", "--json"))
    assert second[1:] == first and second[0]["value"] == 3 and len(ran) == 4


def test_a_bad_line_stops_a_file_before_anything_is_submitted(run, crew, tmp_path):
    job = crew.job(th.Sum())
    file = save(tmp_path / "in.jsonl", [{"id": 1}, {"id": 2}, {"id": 1}])
    assert "line 3: key '1' is also on line 1" in run("submit", job.name, file, "--key", "id", status=1)
    assert job.info().submitted == 0


def test_on_a_terminal_the_bar_leaves_redirected_output_alone(shared, crew):
    crew.hire(lambda task, number: "[/bold]", 1)
    job = crew.job(th.Vote(), fanout=1)
    near, far = pty.openpty()
    command = [sys.executable, "-m", "tallyhouse", "submit", job.name, "-", "--profile", shared.profile()]
    environment = os.environ | {"TERM": "xterm"}
    done = subprocess.run([*command, "--json"], input=b"1\n2\n", stdout=-1, stderr=far, env=environment)
    assert [seal["value"]["winner"] for seal in lines(done.stdout)] == ["[/bold]"] * 2
    assert b"2/2" in os.read(near, 1 << 16)
    os.close(near)
    os.close(far)


def test_a_short_round_has_no_value_and_is_explained(run, crew, tmp_path):
    crew.hire(lambda task, number: 1 if number < 2 else None, 5)
    job = crew.job(th.Sum(), deadline=1)
    assert "has not sealed" in run("explain", job.name, 1, status=1)
    told = run("submit", job.name, save(tmp_path / "in.jsonl", [0]), "--json", "--no-retry", status=3)
    seal = json.loads(told.splitlines()[0])
    assert (seal["status"], seal["value"], seal["unchecked_value"]) == ("short", None, 2)
    assert "5 seats never offered: only 5 live workers" in run("explain", job.name, 1)
    assert json.loads(run("explain", job.name, 1, "--json"))["seats"]["unoffered"] == 5
    assert "either ROUND or --key" in run("explain", job.name, 1, "--key", "a", status=2)


def test_explain_finds_the_latest_short_round(run, crew):
    crew.hire(lambda task, number: task.input, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=20)
    job.submit(1).result()
    assert "Round 1 " in run("explain", job.name)
    list(job.map(((str(n), "bad" if n in (0, 2) else n) for n in range(300)), window=16))
    assert "Round 4 " in run("explain", job.name)


def everything(task, number):
    vector = th.Weighted(np.full(3, number / 7, np.float32), number + 1)
    return {
        "s": number / 3,
        "v": str(number % 2),
        "t": th.Scored(number, b"x"),
        "c": [2**70, np.nan],
        "m": vector,
    }


EVERYTHING = {"s": th.Stats(), "v": th.Vote(), "t": th.TopK(2), "c": th.Collect(), "m": th.VectorMean(3)}


@pytest.mark.parametrize(
    ("aggregate", "answer"), [(EVERYTHING, everything), (th.Sum(), lambda task, number: number or 0.1)]
)
def test_an_export_verifies_and_its_result_is_recomputed(run, crew, tmp_path, aggregate, answer):
    crew.hire(answer, 4)
    job = crew.job(aggregate, fanout=4, quorum=1, keep_values=True)
    list(job.map({"a": 1, "b": 2}))
    for options, checks in [([], [2, 2, 2]), (["--no-contributors", "--after", 1], [1, 0, 0])]:
        file = save(tmp_path / "out.jsonl", lines(run("job", "export", job.name, *options)))
        assert list(json.loads(run("verify", file, "--json"))["passed"].values()) == checks


def test_verify_catches_each_change_to_an_export(run, crew, tmp_path):
    crew.hire(lambda task, number: number, 4)
    job = crew.job(th.Sum(), fanout=4, quorum=1, keep_values=True)
    job.submit(0).result(timeout=10)
    (line,) = lines(run("job", "export", job.name))
    first, *rest = line["contributors"]
    changes = {
        "`value` differs": {"value": 7},
        "`status` differs": {"status": "partial"},
        "does not have its digest": {"cluster": "another"},
        "do not have their hash": {"contributors": rest},
        "do not combine": {"contributors": [first | {"value": 99}, *rest]},
        "not a round": {"record": "AAAA"},
    }
    for told, change in changes.items():
        out = run("verify", save(tmp_path / "out.jsonl", [line, line | change]), status=1)
        assert told in out and "line 2" in out and "1 round verified" in out


def test_a_driver_killed_half_way_and_then_a_node_grade_nothing_twice(shared, client, crew, tmp_path):
    crew.hire(lambda task, number: task.input, 3)
    job = crew.job(th.Sum(), fanout=1, deadline=20)
    command = [sys.executable, "-m", "tallyhouse", "submit", job.name, save(tmp_path / "in", range(1000))]
    command += ["--json", "--window", "32", "--profile", shared.profile()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as driver:
        before = [driver.stdout.readline() for _ in range(400)]
        driver.kill()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as driver:
        after = [driver.stdout.readline() for _ in range(700)]
        shared.restart(leader_of(client, job.info().shard))
        after += driver.stdout
    shared.wait()
    assert driver.returncode == 0 and after[:400] == before
    assert [(seal["value"], seal["fresh"]) for seal in lines("".join(after))] == [(n, 1) for n in range(1000)]
    assert job.info().submitted == 1000
