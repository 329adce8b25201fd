"""Promise 9 on real processes."""

import asyncio
import itertools
import json
import re
import sys

import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.replica.following.feeder import AHEAD_INPUTS
from tallyhouse.wire.frames import SOURCE_PROTOCOL
from tests.operations.helpers import run
from tests.teams.rig import profile_of
from tests.web.api import JOB, ROUNDS, Api
from tests.worker.hosts import eventually, serving

pytestmark = pytest.mark.slow

WAIT_S = 60


def inputs(count):
    return {f"k{n}": {"n": n} for n in range(count)}


def first(job, count):
    return list(itertools.islice(job.seals(timeout=WAIT_S), count))


def test_each_stage_gets_the_key_input_meta_and_seal_of_the_one_before(stages, shared, tmp_path):
    head = stages.job()
    second, beside = stages.job(head, keep_inputs=True), stages.job(head.name)
    third = stages.job(second)
    head.enqueue(inputs(300), meta={"run": "7"})
    head.close()
    seals = {job.name: list(job.seals(timeout=WAIT_S)) for job in (head, second, beside, third)}
    for job, source, more in (second, head, 1), (beside, head, 1), (third, second, 2):
        assert [(s.round, s.key, s.value) for s in seals[job.name]] == [
            (n + 1, f"k{n}", n + more) for n in range(300)
        ]
        assert [s.source.digest for s in seals[job.name]] == [s.digest for s in seals[source.name]]
        asked = sorted((task for task in stages.calls if task.job == job.name), key=lambda task: task.round)
        assert [task.source for task in asked] == seals[source.name]
        assert [(task.input, task.meta) for task in asked] == [({"n": n}, {"run": "7"}) for n in range(300)]
    assert head.info().followers == [second.name, beside.name]
    assert second.seal(key="k5").input() == {"n": 5}
    export = tmp_path / "export"
    export.write_text(run("job", "export", second.name, "--profile", shared.profile()))
    assert "300" in run("verify", export)


def test_a_reader_of_a_key_waits_for_the_whole_chain(stages):
    head = stages.job(paused=True)
    last = stages.job(stages.job(head))
    head.submit({"n": 1}, key="k")
    with pytest.raises(th.NotFound, match="waits for its source"):
        last.seal(key="k", timeout=0)
    with pytest.raises(TimeoutError):
        last.seal(key="k", timeout=0.05)
    with pytest.raises(th.NotFound, match="no round with key"):
        last.seal(key="other")
    head.resume()
    assert last.seal(key="k", timeout=WAIT_S).value == 3


def test_a_short_or_cancelled_round_costs_no_call(stages):
    head = stages.job(paused=True)
    second = stages.job(head)
    third = stages.job(second)
    stages.failing = {(head.name, "k0")}
    head.enqueue(inputs(2))
    head.cancel(["k1"])
    head.resume()
    for job in second, third:
        short, cancelled = first(job, 2)
        assert (short.key, short.status, short.cancelled, short.source.withheld) == (
            "k0",
            "short",
            False,
            "short",
        )
        assert (cancelled.key, cancelled.cancelled) == ("k1", True)
        assert "of its source was short" in str(short.explain())
        assert job.seal(key="k0") == short == job.submit({"n": 0}, key="k0", retry=True).result(WAIT_S)
        assert (job.info().short, job.info().withdrawn) == (1, 1)
    assert not stages.calls


def test_a_follower_is_no_better_than_its_source(crew, shared, tmp_path):
    crew.hire(lambda task, _: asyncio.sleep(3600 * task.seat, 1), 2, slots=64)
    head = crew.job(th.Sum(), fanout=2, quorum=1, deadline=3)
    second = crew.job(th.Sum(), fanout=1, deadline=20, source=head)
    head.enqueue(inputs(20))
    assert {(s.status, s.value, s.fresh) for s in first(second, 20)} == {("partial", 1, 1)}
    assert "source's round was partial" in str(second.seal(1).explain())
    export = tmp_path / "export"
    export.write_text(run("job", "export", second.name, "--profile", shared.profile()))
    run("verify", export)


def test_a_key_follows_its_source_through_a_retry_a_replace_and_back(stages):
    head = stages.job()
    last = stages.job(stages.job(head))
    stages.failing = {(head.name, "k")}
    head.submit({"n": 1}, key="k")
    assert last.seal(key="k", timeout=WAIT_S).status == "short"
    stages.failing = set()
    for n, how in (1, {"retry": True}), (10, {"replace": True}), (1, {"replace": True}):
        head.submit({"n": n}, key="k", **how)
        assert last.seal(key="k", timeout=WAIT_S).value == n + 2
    assert last.info().submitted == 3
    stages.failing = {(head.name, "k")}
    head.submit({"n": 20}, key="k", replace=True)
    assert last.seal(key="k", timeout=WAIT_S).status == "short"
    assert len({seal.record.question for seal in first(last, 4)}) == 4


@pytest.mark.parametrize("inputs_given", [(1, 10, 1), (1, 10, 1, 20), (1, 10)])
def test_a_key_stays_at_its_current_input_once_its_sources_seals_have_expired(stages, inputs_given):
    head = stages.job(keep=3)
    second = stages.job(head)
    third = stages.job(second)
    for n in inputs_given:
        head.submit({"n": n}, key="k", replace=True)
    head.submit({"n": 0}, key="later").result(WAIT_S)
    eventually(lambda: has_expired(head, head.info().sealed), WAIT_S)
    assert [job.seal(key="k").value for job in (second, third)] == [n + 1, n + 2]
    assert second.submit({"n": n}, key="k").result(WAIT_S).value == n + 1


def test_a_stage_whose_source_lost_a_keys_current_round_gives_no_other(stages):
    head = stages.job()
    second = stages.job(head)
    third = stages.job(second)
    for n in 1, 10, 1:
        head.submit({"n": n}, key="k", replace=True)
    third.seal(2, timeout=WAIT_S)
    second.trim(before_round=2)
    with pytest.raises(th.NotFound):
        third.seal(key="k")
    second.submit({"n": 1}, key="k")
    assert third.seal(key="k", timeout=WAIT_S).value == 3


def test_a_followers_own_short_round_is_asked_again_at_no_cost_to_its_source(stages):
    head = stages.job()
    second = stages.job(head)
    third = stages.job(second)
    stages.failing = {(second.name, "k1"), (second.name, "k2")}
    head.enqueue(inputs(4), meta={"run": "7"})
    assert [seal.status for seal in first(third, 4)] == ["complete", "short", "short", "complete"]
    stages.failing = set()
    assert second.submit({"n": 1}, key="k1").round == 2
    again = second.submit({"n": 1}, key="k1", retry=True).result(WAIT_S)
    assert (again.round, again.source.round, again.value, stages.calls[-1].meta) == (5, 2, 2, {"run": "7"})
    assert [(s.round, s.value) for s in second.map(inputs(4))] == [(1, 1), (5, 2), (6, 3), (4, 4)]
    assert [seal.value for seal in third.map(inputs(4))] == [2, 3, 4, 5]
    head.submit({"n": 9}, key="k9")
    assert third.seal(key="k9", timeout=WAIT_S).round == 7
    assert head.info().submitted == 5


def test_a_map_of_a_follower_waits_for_its_source_and_ends_on_its_short_rounds(stages):
    head = stages.job(rate=50)
    second = stages.job(head)
    stages.failing = {(head.name, "k3")}
    head.enqueue(inputs(20))
    seals = list(second.map(inputs(20)))
    assert [seal.unchecked_value for seal in seals] == [None if n == 3 else n + 1 for n in range(20)]
    assert second.info().submitted == 20


def test_a_new_version_grades_the_same_seals_again(stages):
    head = stages.job()
    second = stages.job(head)
    head.enqueue(inputs(3))
    first(second, 3)
    stages.crew.leave()
    stages.hire("2")
    assert [(s.version, s.source.round) for s in second.map(inputs(3))] == [("2", 1), ("2", 2), ("2", 3)]


def test_what_would_break_the_chain_is_refused_with_the_reason(stages, client, shared):
    head = stages.job()
    second = stages.job(head)
    head.submit({"n": 1}, key="k")
    definition = stages.crew.definition(th.Sum())
    with th.connect(profile_of(shared, "submitter", "red")) as red:
        with pytest.raises(th.Forbidden, match="another team"):
            red.job("theirs", source=head, **definition)
        with pytest.raises(th.NotFound, match="of this token's team"):
            red.job("theirs", source=head.name, **definition)
        own = red.job("theirs", source=red.job(head.name, **definition), **definition)
        assert (own.spec.source, own.spec.team) == (head.name, "red")
    for error, reason, call in [
        (th.Invalid, "cannot follow itself", lambda: client.job("loop", source="loop", **definition)),
        (th.Invalid, "source cannot be changed", lambda: head.update(source=second)),
        (th.Invalid, "no `every`", lambda: second.update(every=1)),
        (th.Invalid, "no `every`", lambda: stages.job(head, late="carry")),
        (th.Invalid, "submit new inputs to that job", lambda: second.submit(1)),
        (th.Invalid, "submit new inputs to that job", lambda: second.enqueue({"new": 1})),
        (th.Conflict, "another input", lambda: second.submit({"n": 2}, key="k", replace=True)),
        (th.Conflict, f"is followed by '{second.name}'", head.delete),
    ]:
        with pytest.raises(error, match=reason):
            call()
    assert client.job(head.name).id == head.id
    last = second
    with pytest.raises(th.TooLarge, match="the chain"):
        for _ in range(limits.STAGES - 1):
            last = stages.job(last)
    while last.id != head.id:
        last.delete()
        last = client.job(last.spec.source)
    head.delete()


def test_a_backlog_outlasts_keep_shows_in_info_and_can_be_cancelled(stages):
    count = AHEAD_INPUTS + 500
    head = stages.job(keep=0.2)
    second = stages.job(head, paused=True)
    head.enqueue(inputs(count))
    eventually(lambda: head.info().sealed == count, WAIT_S)
    assert (second.info().submitted, second.info().opened) == (count, 0)
    eventually(lambda: has_expired(head, 1), WAIT_S)
    assert head.seal(count).value == count - 1
    second.cancel(["k1", f"k{count - 2}"])
    second.resume()
    second.close()
    seals = list(second.seals(timeout=WAIT_S))
    wanted = [None if n in (1, count - 2) else n + 1 for n in range(count)]
    assert [seal.unchecked_value for seal in seals] == wanted
    eventually(lambda: has_expired(head, count), WAIT_S)


def has_expired(job, number):
    try:
        return not job.seal(number)
    except th.Expired:
        return True


def test_a_close_finishes_what_the_chain_has_accepted_and_no_more(stages):
    head = stages.job(paused=True)
    second = stages.job(head)
    third, paused = stages.job(second), stages.job(second, paused=True)
    head.enqueue(inputs(5))
    third.close()
    paused.close()
    head.submit({"n": 9}, key="later")
    head.resume()
    assert [seal.value for seal in third.seals(timeout=WAIT_S)] == [2, 3, 4, 5, 6]
    assert len(first(second, 6)) == 6
    assert (third.info().submitted, list(paused.seals(timeout=WAIT_S))) == (5, [])


def test_a_closed_follower_ends_if_its_source_drops_its_queue(stages):
    head = stages.job(paused=True)
    second = stages.job(head)
    head.enqueue(inputs(5))
    second.close()
    head.cancel()
    head.close()
    assert [seal.status for seal in second.seals(timeout=WAIT_S)] == ["short"] * 5


def test_a_follower_waits_for_workers_and_keeps_to_its_budget(stages, client):
    head = stages.job()
    second = client.job(
        f"{head.name}-paid", handler="paid", aggregate=th.Sum(), fanout=1, deadline=20, source=head
    )
    second.change_budget({"usd": 2})
    head.enqueue(inputs(20))
    eventually(lambda: "waits for workers" in second.info().blocked and second.info().submitted == 20, WAIT_S)
    worker = th.Worker(stages.crew._cluster.profile("worker"), slots=1)

    @worker.handler("paid")
    async def paid(task):
        await task.spend(usd=1)
        return task.source.value

    with serving(worker):
        eventually(lambda: "budget" in second.info().blocked, WAIT_S)
        assert second.info().opened < 20
        second.change_budget({"usd": None})
        assert [seal.value for seal in first(second, 20)] == list(range(20))


def test_a_periodic_job_is_followed_from_its_first_round(stages):
    head = stages.job(every=0.05, deadline=10, input={"n": 1})
    head.seal(3, timeout=WAIT_S)
    second = stages.job(head)
    second.seal(5, timeout=WAIT_S)
    head.set_input({"n": 5})
    head.seal(head.info().opened + 3, timeout=WAIT_S)
    head.close()
    seals = list(second.seals(timeout=WAIT_S))
    assert [seal.value for seal in seals] == [seal.value + 1 for seal in head.seals()]
    assert (seals[0].value, seals[-1].value, {seal.late for seal in seals}) == (2, 6, {0})


def test_a_late_follower_gets_the_inputs_that_were_kept_and_can_be_given_the_rest(stages):
    head = stages.job(keep=0.1)
    head.submit({"n": 9}, key="gone")
    eventually(lambda: has_expired(head, 1), WAIT_S)
    head.update(keep=None)
    head.submit({"n": 0}, key="k0").result(WAIT_S)
    head.update(keep_inputs=True)
    head.submit({"n": 1}, key="k1").result(WAIT_S)
    second = stages.job(head)
    seals = {
        seal.key: seal for seal in itertools.takewhile(lambda s: s.key != "k1", second.seals(timeout=WAIT_S))
    }
    assert "kept no input" in str(seals["k0"].explain())
    assert [seal.value for seal in second.map(inputs(2))] == [1, 2]


def test_a_seal_and_an_input_may_together_pass_the_limit_on_an_input(crew):
    size = limits.VALUE_BYTES - 100

    def answer(task, _):
        return (
            len(task.input) + sum(len(each.item) for each in task.source.value) if task.source else task.input
        )

    crew.hire(answer, 5)
    head = crew.job(th.Collect(), fanout=3, quorum=1, deadline=30)
    second = crew.job(th.Sum(), fanout=1, deadline=30, source=head)
    head.submit(bytes(size), key="fits")
    assert second.seal(key="fits", timeout=WAIT_S).value == 4 * size
    head.update(fanout=5)
    head.submit(bytes(size), key="does not")
    assert second.seal(key="does not", timeout=WAIT_S).source.withheld == "too_large"


def test_a_worker_of_an_earlier_release_is_given_no_task_of_a_follower(unstaffed, monkeypatch):
    usual = th.Worker._hello

    def hello(worker):
        hello = usual(worker)
        hello.up_to = SOURCE_PROTOCOL - 1
        return hello

    with monkeypatch.context() as patched:
        patched.setattr(th.Worker, "_hello", hello)
        unstaffed.hire()
    head = unstaffed.job()
    second = unstaffed.job(head)
    head.enqueue(inputs(50))
    eventually(lambda: head.info().sealed == 50 and "0.9.0 or later" in second.info().blocked, WAIT_S)
    assert second.info().opened == 0
    unstaffed.hire()
    assert [seal.value for seal in first(second, 50)] == list(range(1, 51))
    assert {each.worker for seal in first(second, 50) for each in seal.contributors()} <= {"w3", "w4", "w5"}


ADD = """
import json, sys
for line in sys.stdin:
    task = json.loads(line)
    value = task["source"]["value"] + task["input"]["n"]
    print(json.dumps({"task_id": task["task_id"], "value": value}), flush=True)
"""


def test_http_the_command_line_and_a_command_worker_follow_too(stages, shared):
    head, api, profile = stages.job(), Api(shared), ("--profile", shared.profile())
    spec = {"handler": "add", "aggregate": api("GET", JOB, job=head.name)["spec"]["aggregate"]}
    api("PUT", JOB, {"spec": spec | {"fanout": 1, "deadline": 20, "source": head.name}}, job="by-http")
    options = "--handler", "add", "--aggregate", "Sum()", "--fanout", 1, "--deadline", 20
    run("job", "create", "by-cli", *options, "--source", "by-http", *profile)
    worker = th.Worker(shared.profile("worker"), slots=1)
    worker.command("add", [sys.executable, "-c", ADD])
    with serving(worker):
        api("POST", ROUNDS, {"input": {"n": 5}, "key": "k"}, job=head.name)
        seal = api("GET", JOB + "/keys/{key}", job="by-cli", key="k", wait=19)
    assert (seal["value"], seal["source"]["round"], seal["source"]["status"]) == (15, 1, "complete")
    assert json.loads(run("job", "show", "by-http", "--json", *profile))["followers"] == ["by-cli"]
    assert "followed by" in api("DELETE", JOB, job="by-http", expect=409)["message"]


def test_a_trim_spares_unfed_seals_and_a_new_follower_begins_after_it(stages, shared):
    count = AHEAD_INPUTS + 1
    head = stages.job()
    second = stages.job(head, paused=True)
    head.enqueue(inputs(count))
    head.seal(count, timeout=WAIT_S)
    trim = "job", "trim", head.name, "--before-round", count, "--yes", "--profile", shared.profile("admin")
    oldest = int(re.search(r"has yet to be given round (\d+)", run(*trim, status=1))[1])
    assert head.trim(before_round=oldest) == oldest - 1
    second.delete()
    run(*trim)
    assert stages.job(head).seal(1, timeout=WAIT_S).source.round == count
