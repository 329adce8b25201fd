"""Which round a key gives, through a real cluster: across versions, retries and a missing fleet."""

import asyncio
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tallyhouse import values
from tallyhouse.wire.api import Forward
from tallyhouse.wire.calls import Submit
from tests.worker.hosts import eventually


def hire_two_versions(crew):
    crew.hire(lambda task, number: 1, 3, version="old")
    crew.hire(lambda task, number: 100, 3, version="new")


def abstain_while(refusing):
    def answer(task, number):
        if task.input in refusing:
            raise th.Abstain
        return 1

    return answer


@pytest.mark.parametrize("late_window", [30, 0], ids=["in memory", "in history"])
@pytest.mark.slow
def test_a_file_is_graded_again_after_the_version_changes(crew, late_window):
    hire_two_versions(crew)
    job = crew.job(th.Stats(), fanout=3, version="old", deadline=2, late_window=late_window)
    items = {f"item-{n}": n for n in range(6)}
    assert {seal.value.mean for seal in job.map(list(items.items())[:3])} == {1}
    time.sleep(0 if late_window else 3.5)  # until those rounds have retired
    job.update(version="new")
    graded = list(job.map(items))
    assert {(seal.version, seal.value.mean) for seal in graded} == {("new", 100)}
    assert list(job.map(items)) == graded and job.info().submitted == 9
    assert job.seal(key="item-0") == graded[0] and job.seal(1).value.mean == 1
    job.update(version="old")
    assert job.submit(5, key="item-5").result(10).value.mean == 1
    with pytest.raises(th.Conflict, match="another input"):
        job.submit("something else", key="item-0")


def test_an_input_that_is_queued_across_a_change_belongs_to_the_version_that_ran_it(crew):
    hire_two_versions(crew)
    job = crew.job(th.Stats(), fanout=3, version="old", paused=True)
    queued = job.submit(0, key="a")
    job.update(version="new")
    assert job.submit(0, key="a").round == queued.round
    job.resume()
    assert queued.result(10).value.mean == 100
    assert job.submit(0, key="a").round == queued.round
    job.update(version="old")
    assert job.submit(0, key="a").result(10).value.mean == 1


def test_an_open_round_of_the_old_version_is_not_given_out_and_its_late_work_joins_nothing(crew):
    crew.hire(lambda task, number: asyncio.sleep(1.5, 1), 3, version="old")
    crew.hire(lambda task, number: asyncio.sleep(1.5, 100), 3, version="new")
    job = crew.job(th.Stats(), fanout=3, version="old", deadline=1)
    first = job.submit(0, key="a")
    eventually(lambda: job.info().opened == 1)
    job.update(version="new", deadline=20)
    seal = job.submit(0, key="a").result(20)
    assert (seal.round, seal.value.mean, seal.late, first.result().status) == (2, 100, 0, "short")
    assert job.submit(0, key="a").round == 2


def test_closing_a_job_drops_a_queued_second_round_and_keeps_the_first(crew):
    crew.hire(lambda task, number: asyncio.sleep(0.5, 1), 3, version="old")
    job = crew.job(th.Sum(), fanout=3, quorum=1, version="old", deadline=20)
    first = job.submit(0, key="a")
    eventually(lambda: job.info().opened == 1)
    job.pause()
    job.update(version="new")
    assert job.submit(0, key="a").round == 2
    job.cancel()
    job.close()
    assert first.result(20) == job.seal(1) and job.seal(2, 20).cancelled
    with pytest.raises(th.Conflict, match="read round 1, which ran under version 'old'"):
        job.seal(key="a")


def test_two_orders_of_a_dict_are_one_question(crew):
    job = crew.job(th.Sum(), paused=True)
    assert job.submit({"a": 1, "b": 2}, key="k").round == job.submit({"b": 2, "a": 1}, key="k").round


def test_retry_asks_again_only_after_a_short_round(crew):
    refusing = {"essay"}
    crew.hire(abstain_while(refusing), 3)
    job = crew.job(th.Sum(), fanout=3, quorum=1, deadline=1)
    assert job.submit("essay", key="a", after=0).result(10).status == "short"
    assert job.submit("essay", key="a").round == 1
    refusing.clear()
    job.pause()
    assert [job.submit("essay", key="a", after=0, retry=True).round for _ in range(2)] == [2, 2]
    with pytest.raises(th.NotFound, match="has not sealed"):
        job.seal(key="a", timeout=0)
    job.resume()
    assert job.seal(key="a").value == 3
    assert job.submit("essay", key="a", retry=True).round == 2
    with pytest.raises(th.NotFound, match="no round with key 'b'"):
        job.seal(key="b")
    with pytest.raises(th.Invalid, match="either"):
        job.seal(1, key="a")


def test_a_retry_whose_reply_was_lost_is_not_a_second_retry(client, crew):
    job = crew.job(th.Sum(), deadline=0.05)
    job.submit(0, key="a").result(10)
    call = Submit(job=job.id, input=values.encode(0), request=b"one", key="a", retry=True)
    for _ in range(2):
        assert client.call(Forward(shard=job.info().shard, call=call), int) == 2
        assert job.seal(2).status == "short"


def test_map_asks_once_in_each_run_for_a_key_that_no_handler_answers(crew):
    refusing = {"bad"}
    crew.hire(abstain_while(refusing), 3)
    job = crew.job(th.Sum(), fanout=3, deadline=1)
    items = [("a", "good"), ("b", "bad"), ("b", "bad")]
    assert [(seal.round, seal.status) for seal in job.map(items, window=1)][1:] == [(2, "short")] * 2
    assert [seal.round for seal in job.map(items, retry=False)] == [1, 2, 2]
    refusing.clear()
    assert [(seal.round, seal.status) for seal in job.map(items)] == [(n, "complete") for n in (1, 3, 3)]


def test_map_waits_for_a_missing_fleet_and_says_so_but_reads_old_keys_without_one(crew, caplog):
    job = crew.job(th.Sum(), fanout=3, floor=1, deadline=5)
    items = {str(n): n for n in range(40)}
    with ThreadPoolExecutor(1) as pool:
        graded = pool.submit(lambda: list(job.map(items)))
        eventually(lambda: f"3 live workers with handler '{crew.handler}', and there are 0" in caplog.text)
        assert job.info().submitted == 0
        crew.hire(lambda task, number: task.input, 3)
        assert [seal.value for seal in graded.result(30)] == [3 * n for n in range(40)]
    crew.leave()
    assert list(job.map(items)) == graded.result()


def test_an_outage_in_the_middle_of_a_file_spoils_no_key(crew):
    crew.hire(lambda task, number: asyncio.sleep(600 if task.input >= 10 else 0, 1), 3)
    job = crew.job(th.Sum(), fanout=3, floor=1, deadline=3)
    with ThreadPoolExecutor(1) as pool:
        graded = pool.submit(lambda: list(job.map({str(n): n for n in range(60)})))
        eventually(lambda: job.info().sealed >= 10 and job.info().opened > 10)
        crew.leave()
        eventually(lambda: job.info().short)
        crew.hire(lambda task, number: 1, 3)
        assert [(seal.key, seal.value) for seal in graded.result(60)] == [(str(n), 3) for n in range(60)]


def test_submit_exits_3_and_names_the_short_keys_until_the_file_is_finished(shared, crew, tmp_path):
    def tallyhouse(*arguments):
        command = [sys.executable, "-m", "tallyhouse", *arguments, "--profile", shared.profile()]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    refusing, job = {"bad"}, crew.job(th.Sum(), fanout=3, floor=1, deadline=2)
    (tmp_path / "in.csv").write_text("id,text\na,good\nb,bad\n")
    submit = "submit", job.name, tmp_path / "in.csv", "--key", "id", "--input", "text"
    with tallyhouse(*submit) as first:
        assert "Read 2 records" in first.stderr.readline()
        assert "is waiting: its floor needs 3 live workers" in first.stderr.readline()
        crew.hire(abstain_while(refusing), 3)
        assert "1 complete, 1 short.\nShort: 'b'." in first.stderr.read()
    with tallyhouse("explain", job.name, "--key", "b") as explain:
        assert "(key 'b') is short" in explain.stdout.read()
    refusing.clear()
    with tallyhouse(*submit) as second:
        assert "2 complete" in second.stderr.read()
    assert (first.returncode, second.returncode) == (3, 0)
    assert Counter(seal.key for seal in job.seals(follow=False)) == {"a": 1, "b": 2}
