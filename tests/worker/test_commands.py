"""A command's reply is never taken for another task's."""

import sys

import pytest

import tallyhouse as th
from tallyhouse import values
from tallyhouse.wire import worker as wire
from tests.worker.hosts import job_for, script, serving

ITEMS, ODD_ONE = 12, 5
ECHO = """
import json, os, sys, threading, time
def say(task, value):
    print(json.dumps({{"value": value, **{ids}}}), flush=True)
for line in sys.stdin:
    task = json.loads(line)
    time.sleep(0.06)
    if task["input"] == {odd_one}:
        {stray}
    else:
        say(task, task["input"])
"""
WITH_IDS, NO_IDS = '{"task_id": task["task_id"]}', "{}"
LATER = "say(task, 5); time.sleep(0.03); say(task, 5)"
FROM_A_THREAD = "say(task, 5); threading.Timer(0.03, say, [task, 5]).start()"
BEFORE = "say(task, -1); time.sleep(0.03); say(task, 5)"
NAMELESS = "say(task, 5); time.sleep(0.03); print('{\"value\": 5}', flush=True)"


def command(profile, program, **options):
    worker = th.Worker(profile, **options)
    worker.command("h", [sys.executable, "-c", program])
    return worker


@pytest.mark.parametrize(
    ("ids", "stray", "may_fail"),
    [
        (NO_IDS, LATER, {ODD_ONE}),
        (NO_IDS, FROM_A_THREAD, {ODD_ONE}),
        (NO_IDS, BEFORE, {ODD_ONE}),
        (WITH_IDS, LATER, set()),
        (WITH_IDS, FROM_A_THREAD, set()),
        (WITH_IDS, NAMELESS, {ODD_ONE + 1}),
    ],
)
@pytest.mark.slow
def test_a_stray_line_gives_no_input_another_answer(cluster, client, ids, stray, may_fail):
    program = ECHO.format(ids=ids, stray=stray, odd_one=ODD_ONE)
    with serving(command(cluster.profile("worker"), program, slots=1)):
        job = job_for(client, 1, deadline=20)
        seals = [job.submit(number).result(30) for number in range(ITEMS)]
    answers = {number: seal.value for number, seal in enumerate(seals) if seal.status == "complete"}
    assert list(answers.values()) == list(answers)
    assert set(range(ITEMS)) - set(answers) <= may_fail
    assert all("it wrote" in seal.record.errors[0] for seal in seals if seal.status != "complete")


@pytest.mark.parametrize(("ids", "processes"), [(WITH_IDS, 1), (NO_IDS, 3)])
def test_a_process_is_kept_only_if_it_names_its_tasks(gateway, caplog, ids, processes):
    with serving(command(gateway.profile, ECHO.format(ids=ids, stray="say(task, os.getpid())", odd_one=0))):
        gateway.accept()
        assert len({gateway.ask(origin, 0)[1] for origin in (1, 2, 3)}) == processes
    assert caplog.text.count("started afresh for each task") == (processes > 1)


def test_a_reply_that_names_no_task_of_the_process_is_an_error(gateway):
    with serving(command(gateway.profile, ECHO.format(ids='{"task_id": 0}', stray="pass", odd_one=0))):
        gateway.accept()
        kind, text = gateway.ask(1, 1)
    assert (kind, b'expected "task_id": 1' in text) == (wire.ERROR, True)


@pytest.mark.parametrize("ending", ["sys.exit(3)", "time.sleep(60)"])
def test_a_process_that_is_used_once_finishes_its_work_and_its_reply_stands(gateway, tmp_path, ending):
    after = f"open({str(tmp_path / 'saved')!r}, 'w').close(); {ending}"
    with serving(command(gateway.profile, ECHO.format(ids=NO_IDS, stray="pass", odd_one=0) + after)):
        gateway.accept()
        assert gateway.ask(1, 7) == (values.INT, 7)
        assert (tmp_path / "saved").exists()


@pytest.mark.parametrize(
    "value",
    [
        "'\"' + 'x' * 2_000_000 + '\"'",
        "'\"' + 'x' * 9_000_000 + '\"'",
        *(f"'[' * {n} + ']' * {n}" for n in (700, 9000)),
    ],
)
def test_a_reply_that_is_too_large_is_told_from_a_failure(gateway, profile, value):
    program = f"input(); print('{{\"task_id\": 1, \"value\": ' + {value} + '}}', flush=True); input()"
    with script(profile, f"worker.command('h', {[sys.executable, '-c', program]})"):
        gateway.accept()
        kind, text = gateway.ask(1)
    assert kind == wire.ERROR and text.startswith(wire.OVERSIZE_TEXTS)


NAMELESS_SAVE = """
import json, os, sys
for line in sys.stdin:
    task = json.loads(line)
    if task["input"]:
        print(json.dumps({"save": "whose?"}), flush=True)
    print(json.dumps({"task_id": task["task_id"], "value": os.getpid()}), flush=True)
"""


def test_a_save_that_could_be_either_tasks_is_refused_and_its_program_is_then_not_kept(gateway, caplog):
    with serving(command(gateway.profile, NAMELESS_SAVE, slots=1)):
        gateway.accept()
        assert gateway.ask(1, 0) == gateway.ask(2, 0)
        kind, text = gateway.ask(3, 1)
        assert (kind, b'expected a "task_id" in each save and spend' in text) == (wire.ERROR, True)
        answers = [gateway.ask(origin, 1) for origin in (4, 5)]
    assert answers[0] != answers[1] and wire.ERROR not in dict(answers)
    assert caplog.text.count("into its saves and spend") == 1


def test_spend_with_no_task_id_fails_no_task_of_a_process_that_has_had_one_job(gateway):
    program = NAMELESS_SAVE.replace('{"save": "whose?"}', '{"spend": {"usd": 1}}')
    with serving(command(gateway.profile, program, slots=1)):
        gateway.accept()
        assert gateway.ask(1, 0) == gateway.ask(2, 1) != gateway.ask(3, 0)
