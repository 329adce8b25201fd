"""Each caller gets the answer to its own question, through a real cluster: its input, version and judges."""

import asyncio
import json
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tests.client.conftest import Crew
from tests.web.api import JOB, ROUNDS, Api
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow

ITEMS = {f"item-{n}": n for n in range(60)}


class Release(Crew):
    """Three workers of one version, which can leave without the others. It notes each input that they get."""

    def __init__(self, crew, version, answer, count=3, **options):
        super().__init__(crew._cluster, crew._client)
        self.handler, self.version, self.inputs = crew.handler, version, Counter()

        def noting(task, number):
            self.inputs[task.input] += 1
            return answer(task)

        self.hire(noting, count, version=version, **options)
        self._client.wait_for_workers(count, handler=self.handler, version=version, timeout=20)

    def leave(self):
        self.dismiss()
        eventually(lambda: self._client.live(handler=self.handler, version=self.version).count == 0)


@pytest.fixture
def release(crew):
    started = []

    def start(version, answer, **options):
        started.append(Release(crew, version, answer, **options))
        return started[-1]

    yield start
    for each in started:
        each.dismiss()


def gives(value, after_s=0):
    return lambda task: asyncio.sleep(after_s, value)


def raises(task):
    raise ImportError("the new image lacks a module")


def grades(seals):
    return Counter((seal.version, seal.value.mean) for seal in seals)


def panel(crew, **settings):
    return crew.job(th.Stats(), **{"fanout": 3, "deadline": 5} | settings)


def tallyhouse(cluster, *arguments):
    command = [sys.executable, "-m", "tallyhouse", *map(str, arguments), "--profile", cluster.profile()]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


@pytest.mark.parametrize("aggregate", [th.Vote(), {"verdict": th.Vote()}], ids=["alone", "in a field"])
def test_a_close_vote_waits_for_the_slow_judges_that_turn_it(crew, aggregate):
    async def judge(task, number):
        await asyncio.sleep(0.5 if number >= 27 else 0)
        verdict = "pass" if number < 14 else "fail"
        return {"verdict": verdict} if isinstance(aggregate, dict) else verdict

    crew.hire(judge, 30)
    seal = crew.job(aggregate, fanout=30, quorum=0.9, deadline=20).submit(0, key="k").result(10)
    vote = seal.value["verdict"] if isinstance(aggregate, dict) else seal.value
    assert (seal.status, vote.winner, vote.decided) == ("complete", "fail", True)


def test_a_driver_that_names_no_rule_attaches_to_a_job_that_closes_at_its_quorum(client, crew):
    job = crew.job(th.Vote(), close="quorum")
    assert client.job(job.name, **crew.definition(th.Vote())).spec.close == "quorum"
    waiting = crew.job(th.Vote())
    with pytest.raises(th.Conflict, match="close is 'auto'"):
        client.job(waiting.name, **crew.definition(th.Vote(), close="quorum"))


@pytest.mark.parametrize("change", [{"version": "r2"}, {"version": "*"}, {"needs": ["b"]}], ids=str)
def test_a_driver_gets_the_judges_that_it_named_or_a_conflict(client, crew, release, change):
    release("r1", gives(9), tags=["a", "b"])
    release("r2", gives(2), tags=["a", "b"])
    definition = crew.definition(th.Stats(), fanout=3, version="r1", needs=["a"])
    job = client.job(crew.handler, **definition)
    assert grades(job.map({"old": 0})) == {("r1", 9): 1}
    job.pause()
    queued = job.submit(1, key="queued")
    with ThreadPoolExecutor(1) as pool:
        mapped = pool.submit(lambda: list(job.map({"mapped": 2})))
        eventually(lambda: job.info().submitted == 3)
        client.job(job.name).update(**change)
        job.resume()
        calls = [
            lambda: client.job(job.name, **definition),
            lambda: job.submit(3, key="new"),
            lambda: list(job.map({"new": 3})),
            lambda: job.seal(key="queued"),
            lambda: queued.result(10),
            lambda: mapped.result(10),
        ]
        for call in calls:
            with pytest.raises(th.Conflict):
                call()
    assert job.info().submitted == 3


def test_a_call_keeps_to_its_version_through_a_roll_out_and_says_which_is_live(crew, release, caplog):
    old = release("r1", gives(1, 0.02))
    job = panel(crew, deadline=1)
    seals = job.map(ITEMS, window=4)
    first = [next(seals) for _ in range(10)]
    new = release("r2", gives(2))
    first += [next(seals) for _ in range(10)]
    old.leave()
    with ThreadPoolExecutor(1) as pool:
        rest = pool.submit(list, seals)
        eventually(lambda: "Live: 3 with version 'r2'" in caplog.text, 20)
        release("r1", gives(1))
        assert grades(first + rest.result(30)) == {("r1", 1): 60}
    assert not new.inputs


def test_a_roll_out_between_runs_grades_again_and_a_roll_back_pays_nothing(crew, release):
    job, old = panel(crew), release("r1", gives(1))
    assert [seal.reused for seal in job.map(ITEMS)] == [False] * 60
    new = release("r2", gives(2), count=6)
    assert grades(job.map(ITEMS)) == {("r1", 1): 60} and job.submit(0, key="item-0").round == 1
    old.leave()
    eventually(lambda: job.submit(0, key="item-0").result(10).version == "r2")
    assert grades(job.map(ITEMS)) == {("r2", 2): 60}
    new.leave()
    back = release("r1", gives(1))
    eventually(lambda: job.submit(0, key="item-0").round == 1)
    again = list(job.map(ITEMS))
    assert grades(again) == {("r1", 1): 60} and all(seal.reused for seal in again)
    assert job.seal(key="item-7") == again[7] and not back.inputs and job.info().submitted == 120


def test_old_grades_are_not_given_while_the_next_versions_workers_are_arriving(crew, release, caplog):
    job, old = panel(crew), release("r1", gives(1))
    list(job.map(ITEMS))
    old.leave()
    release("r2", gives(2), count=1)
    with ThreadPoolExecutor(1) as pool:
        graded = pool.submit(lambda: grades(job.map(ITEMS)))
        eventually(lambda: "at version 'r2', and there is 1" in caplog.text, 20)
        release("r2", gives(2), count=2)
        assert graded.result(30) == {("r2", 2): 60}


def test_old_grades_are_not_given_while_workers_reconnect_after_a_restart(shared, crew, release):
    job, old = panel(crew), release("r1", gives(1))
    list(job.map(ITEMS))
    old.leave()
    release("r2", gives(2))
    for name in shared.names:
        shared.kill(name)
    shared.start(wait=False)
    with ThreadPoolExecutor(1) as pool:
        single = pool.submit(lambda: job.submit(59, key="item-59").result(30))
        assert grades(job.map(ITEMS)) == {("r2", 2): 60} and single.result().version == "r2"
    shared.wait()


def test_two_drivers_of_two_versions_share_a_job_and_its_keys(crew, release):
    releases = release("r1", gives(1, 0.01)), release("r2", gives(2, 0.01))
    job = panel(crew)
    with ThreadPoolExecutor(4) as pool:
        runs = list(pool.map(lambda version: grades(job.map(ITEMS, version=version)), ["r1", "r2"] * 2))
    assert runs == [{("r1", 1): 60}, {("r2", 2): 60}] * 2
    assert all(each.inputs == dict.fromkeys(range(60), 3) for each in releases)


def test_a_map_reads_the_rounds_that_single_submits_have_queued(crew, release):
    job, only = panel(crew, paused=True), release("r1", gives(1))
    for key, input in ITEMS.items():
        job.submit(input, key=key)
    with ThreadPoolExecutor(1) as pool:
        graded = pool.submit(lambda: grades(job.map(ITEMS)))
        job.resume()
        assert graded.result(30) == {("r1", 1): 60}
    assert only.inputs.total() == 180


def test_other_needs_are_another_question(crew):
    crew.hire(lambda task, number: 1, 3, tags=["small"])
    crew.hire(lambda task, number: 2, 3, tags=["large"])
    job = panel(crew, needs=["small"])
    for tag, grade, rounds in ("small", 1, 60), ("large", 2, 120), ("small", 1, 120):
        job.update(needs=[tag])
        assert grades(job.map(ITEMS)) == {(None, grade): 60} and job.info().submitted == rounds


@pytest.mark.parametrize(("version", "late"), [("r2", 0), ("*", 3)])
def test_late_work_crosses_versions_only_where_they_are_mixed(crew, release, version, late):
    old = release("r1", gives(1, 1), slots=1)
    release("r2", gives(2, 1))
    job = panel(crew, version="r1", late="carry", deadline=0.3)
    assert job.submit(0).result(10).status == "short"
    job.update(version=version, deadline=10)
    assert job.submit(1).result(10).late == late
    eventually(lambda: len(old.outcomes) >= 3)
    assert {outcome.reason for outcome in old.outcomes[:3]} == {None if late else "other_question"}


def test_periodic_rounds_leave_a_broken_version(crew, release):
    release("sound", gives(1, 0.1), slots=2)
    release("broken", raises, slots=2)
    periodic = panel(crew, every=0.1, deadline=5, input=0)
    assert sum(periodic.seal(number).status == "short" for number in range(1, 31)) <= 2


def test_single_submits_keep_to_a_version_that_has_graded_while_it_has_room(crew, release):
    release("sound", gives(1), slots=2)
    jobs = [panel(crew, deadline=1, late_window=0) for _ in range(10)]
    for job in jobs:
        job.submit(0, key="first").result(10)
    release("broken", raises, slots=50)
    time.sleep(4)  # for those rounds to leave the shard's memory
    seals = [job.submit(number, key=f"k{number}").result(10) for number in range(3) for job in jobs]
    assert Counter((seal.version, seal.status) for seal in seals) == {("sound", "complete"): 30}


def test_stored_grades_follow_a_roll_back_once_the_fleet_has_gone(crew, release):
    job, first_half = panel(crew), dict(list(ITEMS.items())[:30])
    for version, value, items in ("r1", 1, first_half), ("r2", 2, ITEMS), ("r1", 1, ITEMS):
        judges = release(version, gives(value))
        assert grades(job.map(items)) == {(version, value): len(items)}
        judges.leave()
    assert grades(job.map(ITEMS)) == {("r1", 1): 60}


def test_inputs_that_no_version_can_grade_do_not_move_a_file_to_another_version(crew, release):
    for version in "r1", "r2":
        release(version, lambda task: raises(task) if task.input < 5 else 1)
    job = panel(crew)
    runs = [list(job.map(ITEMS, version=version)) for version in ("r2", None)]
    assert runs[0][5:] == runs[1][5:] and len(grades(runs[0][5:])) == 1


def test_a_map_that_has_had_no_grade_follows_a_roll_back(crew, release):
    broken = release("broken", raises)
    seals = panel(crew).map(ITEMS, window=1)
    assert next(seals).status == "short"
    release("sound", gives(1))
    broken.leave()
    assert grades(seals) == {("sound", 1): 59}


def test_another_input_is_a_conflict_only_under_the_same_judges_and_without_replace(crew, release):
    release("r1", lambda task: task.input)
    release("r2", lambda task: -task.input)
    job, changed = panel(crew, version="r1"), []
    list(job.map({"a": 1, "b": 2}))
    with pytest.raises(th.Conflict, match="another input"):
        list(job.map({"a": 10, "b": 2}))
    rest = job.map({"a": 10, "b": 2}, on_conflict=lambda key, error: changed.append(key))
    assert [seal.key for seal in rest] == ["b"] and changed == ["a"]
    assert [(s.round, s.value.mean) for s in job.map({"a": 10, "b": 2}, replace=True)] == [(3, 10), (2, 2)]
    assert job.seal(key="a").round == job.submit(10, key="a").round == 3 and job.submit(1, key="a").round == 1
    assert [s.value.mean for s in job.map([("c", 1), ("c", 2), ("c", 1)], replace=True)] == [1, 2, 1]
    job.update(version="r2")
    assert job.submit(100, key="a").result(10).value.mean == -100


def test_a_thin_round_is_asked_again_only_on_request(crew, release):
    release("r1", gives(1), count=2)
    job, items = panel(crew, quorum=1, deadline=0.5), [("a", 0), ("a", 0)]
    assert [(seal.round, seal.fresh) for seal in job.map(items)] == [(1, 2)] * 2
    assert [seal.round for seal in job.map(items, retry="thin", window=1)] == [2, 2]
    crew.hire(lambda task, number: 1, 1, version="r1")
    crew._client.wait_for_workers(3, handler=crew.handler)
    assert job.submit(0, key="a", retry=True).round == 2
    assert job.submit(0, key="a", retry="thin").result(10).fresh == 3
    assert job.submit(0, key="a", retry="thin").round == 3
    with pytest.raises(th.Invalid, match="retry must be"):
        job.submit(0, key="a", retry="thick")


def test_the_command_names_a_version_that_gave_no_grade(shared, crew, release, tmp_path):
    release("r3", raises)
    (tmp_path / "in.jsonl").write_text("1\n2\n")
    run = tallyhouse(shared, "submit", panel(crew).name, tmp_path / "in.jsonl")
    assert run.returncode == 3 and "No grades from version 'r3'." in run.stderr


def test_the_command_names_its_version_counts_reused_grades_and_passes_changed_rows(
    shared, crew, release, tmp_path
):
    release("r1", gives(1))
    job, file = panel(crew), tmp_path / "in.csv"
    submit = "submit", job.name, file, "--key", "id", "--input", "text", "--json"
    file.write_text("id,text\na,tpyo\nb,fine\n")
    assert "Grades from version 'r1': 2 new and 0 reused." in tallyhouse(shared, *submit).stderr
    file.write_text("id,text\na,typo\nb,fine\nc,more\n")
    run = tallyhouse(shared, *submit)
    assert [json.loads(line)["key"] for line in run.stdout.splitlines()] == ["b", "c"]
    assert run.returncode == 1 and "another input: 'a'" in run.stderr and "--replace" in run.stderr
    run = tallyhouse(shared, *submit, "--replace", "--retry", "thin", "--version", "r1")
    assert run.returncode == 0 and "1 new and 2 reused" in run.stderr
    job.update(version="r2")
    run = tallyhouse(shared, *submit, "--version", "r1")
    assert (run.returncode, run.stdout) == (1, "") and "this call is for 'r1'" in run.stderr


def test_http_insists_on_judges_replaces_and_retries_as_python_does(shared, crew, release):
    release("r1", gives(1), count=2)
    release("r2", gives(2))
    api, job = Api(shared), panel(crew, quorum=1, deadline=0.5)

    def post(expect=200, **body):
        return api("POST", ROUNDS, {"input": 0, "key": "a"} | body, expect, job=job.name, wait=10)

    assert [post(version=version)["seal"]["value"]["mean"] for version in ("r1", "r2")] == [1, 2]
    assert [post(version="r1")["round"], post(version="r1", retry="thin")["round"]] == [1, 3]
    assert "another input" in post(409, input=1)["message"]
    assert post(input=1, version="r2", replace=True)["round"] == 4
    assert api("GET", JOB + "/keys/{key}", job=job.name, key="a", version="r1")["round"] == 3
    api("GET", JOB + "/keys/{key}", expect=409, job=job.name, key="a", version="r3")
    assert "Live: " in post(429, version="r3", needs_workers=True)["message"]
    job.update(version="r2")
    for insisting in {"version": "r1"}, {"needs": ["gpu"]}:
        assert "this call is for" in post(409, **insisting)["message"]
    post(400, version="")


def test_a_batch_over_http_gets_one_versions_grades_and_names_it(shared, crew, release):
    api, job, path = Api(shared), panel(crew), JOB + "/batch"
    rounds = [{"key": key, "input": input} for key, input in ITEMS.items()]
    scores = {"r1": 1, "r2": 2}
    release("r1", gives(1, 0.05), slots=4)
    first = api("POST", path, {"rounds": rounds}, job=job.name)
    release("r2", gives(2, 0.05), slots=4)
    chosen = first["version"]
    assert grades(job.seal(n, timeout=30) for n in first["rounds"]) == {(chosen, scores.pop(chosen)): 60}
    assert api("POST", path, {"rounds": rounds}, job=job.name)["rounds"] == first["rounds"]
    [(other, score)] = scores.items()
    second = api("POST", path, {"rounds": rounds, "version": other}, job=job.name)
    assert grades(job.seal(n, timeout=30) for n in second["rounds"]) == {(other, score): 60}
