"""What the command line says is so, and what it suggests works, through a real cluster."""

import json
import shlex
import signal
import subprocess
import sys

import pytest

import tallyhouse as th
from tallyhouse.cli.inputs import read_inputs
from tests.client.test_questions import tallyhouse
from tests.web.api import ROUNDS, Api
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


def numbers(tmp_path, count):
    (path := tmp_path / "a.jsonl").write_text("".join(json.dumps({"id": n}) + "\n" for n in range(count)))
    return path


def test_a_changed_key_does_not_hide_that_time_ran_out(shared, crew, tmp_path):
    crew.hire(lambda task, _: 1, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=20)
    job.submit("another", key=0).result(20)
    job.pause()
    done = tallyhouse(shared, "submit", job.name, numbers(tmp_path, 500), "--key=id", "--json", "--timeout=1")
    sealed = len(done.stdout.splitlines())
    assert f"Time ran out before {499 - sealed} records, and stopped {sealed} rounds" in done.stderr
    assert done.returncode == 1 and "1 record got no grade" in done.stderr
    [hint] = [line for line in done.stderr.splitlines() if line.startswith("To see why: ")]
    command = [sys.executable, "-m", *shlex.split(hint.removeprefix("To see why: "))]
    assert subprocess.run(command, capture_output=True, timeout=60).returncode == 0


def test_a_large_tables_blank_row_is_not_counted(tmp_path):
    rows = [f"{n},{'word ' * 500}\n" for n in range(1000)]
    (path := tmp_path / "a.csv").write_text("".join(["id,text\n", *rows[:700], " , \n", *rows[700:]]))
    assert len(read_inputs(path, key_field="id")) == len(read_inputs(path)) == 1000


def test_ctrl_c_withdraws_what_a_detached_run_has_queued_and_no_more(shared, crew, tmp_path):
    crew.hire(lambda task, _: 1, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=20, paused=True)
    job.submit({"id": 1}, key=1)
    command = [sys.executable, "-m", "tallyhouse", "submit", job.name, numbers(tmp_path, 300_000), "--key=id"]
    command += ["--detach", "--profile", shared.profile()]
    with subprocess.Popen(command, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)) as driver:
        eventually(lambda: job.info().submitted > 1, 60)
        driver.send_signal(signal.SIGINT)
        assert driver.wait(60) == 130
    job.resume()
    job.seal(job.info().submitted, timeout=90)
    assert job.info().withdrawn == job.info().submitted - 1 and job.seal(key=1).value == 1


def test_sigterm_withdraws_a_runs_inputs_too(shared, crew, tmp_path):
    crew.hire(lambda task, _: 1, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=20, paused=True)
    command = [sys.executable, "-m", "tallyhouse", "submit", job.name, numbers(tmp_path, 10), "--key=id"]
    with subprocess.Popen([*command, "--profile", shared.profile()]) as driver:
        eventually(lambda: job.info().submitted == 10, 60)
        driver.terminate()
        assert driver.wait(60) == 143
    job.resume()
    job.seal(10, timeout=60)
    assert job.info().withdrawn == 10


def test_so_it_does_if_the_reader_of_its_output_has_ended_too(shared, crew, tmp_path):
    crew.hire(lambda task, _: 1, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=20, paused=True)
    command = [sys.executable, "-m", "tallyhouse", "submit", job.name, numbers(tmp_path, 10), "--key=id"]
    with subprocess.Popen([*command, "--profile", shared.profile()], stderr=subprocess.PIPE) as driver:
        eventually(lambda: job.info().submitted == 10, 60)
        driver.stderr.close()
        driver.terminate()
    job.resume()
    job.seal(10, timeout=60)
    assert job.info().withdrawn == 10


def test_a_large_files_input_that_is_too_large_for_the_fan_out_stops_it_first(shared, crew, tmp_path):
    rows = [f"{n},{'word ' * 500}\n" for n in range(1000)]
    (path := tmp_path / "a.csv").write_text("".join(["id,text\n", *rows, f"z,{'x' * 1_000_000}\n"]))
    job = crew.job(th.Sum(), fanout=5000, paused=True)
    done = tallyhouse(shared, "submit", job.name, path, "--key=id", "--detach")
    assert "line 1002" in done.stderr and (done.returncode, job.info().submitted) == (1, 0)


def test_a_seal_with_a_number_for_its_key_is_as_http_gives_it(shared, crew):
    crew.hire(lambda task, _: 1, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=20)
    [seal] = job.map({7: 0})
    assert seal.key == 7
    assert seal.to_dict() == Api(shared)("GET", ROUNDS + "/{round}", job=job.name, round=1)


def test_a_budget_that_is_not_named_stays(shared, crew):
    job = crew.job(th.Sum(), budget={"tokens": 100})
    for given, budget in [
        ("usd=3", {"tokens": 100, "usd": 3}),
        ("tokens=none", {"usd": 3}),
        ("usd=none", None),
    ]:
        assert tallyhouse(shared, "job", "update", job.name, "--budget", given).returncode == 0
        assert job.info().spec.budget == budget
