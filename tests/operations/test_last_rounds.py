"""Round numbers have 32 bits. A job passes 2**31 unharmed, and loses nothing at its last round."""

import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.aggregates import Sum
from tallyhouse.backup import restore
from tallyhouse.errors import JobClosed
from tallyhouse.model.export import verify
from tallyhouse.node.local import LocalCluster
from tallyhouse.rounds.replicated.entry import CheckedSubmit, NewKeys
from tallyhouse.wire.calls import Submit
from tests.operations.helpers import fleet, job_of, restored, run
from tests.rounds.bench import Bench
from tests.rounds.test_inputs import Log
from tests.web.api import JOB, ROUND, ROUNDS, Api

LEFT = 100


def skip_to(job, number):
    job.opened = job.sealed = job.retired = job.retired_place = number


@pytest.mark.parametrize("in_memory", [100, 2], ids=["in memory", "on disk"])
def test_a_batch_is_taken_up_to_the_last_round(monkeypatch, in_memory):
    monkeypatch.setattr(limits, "QUEUED_INPUTS", in_memory)
    log, keys = Log(1), list("abcdefgh")
    skip_to(log.machine.jobs[1], first := limits.ROUNDS - 5)
    like = CheckedSubmit(Submit(job=1, input=b"", request=b""), first, searched=first + 8, may_spool=True)
    answers = log.command(NewKeys(like, keys, [b"1"] * 8, [key.encode() for key in keys], [b"hash"] * 8))
    assert answers[:5] == list(range(first + 1, limits.ROUNDS + 1))
    assert [type(each) for each in answers[5:]] == [JobClosed] * 3
    assert len(log.machine.jobs[1].spool) == max(0, 5 - in_memory)


def test_a_periodic_job_stops_at_the_last_round():
    bench = Bench(input=0, aggregate=Sum(), every=0.1, deadline=0.1)
    bench.change(state="paused")
    bench.run(40)
    for shard in bench.shard, bench.follower:
        skip_to(shard.machine.jobs[1], limits.ROUNDS - 3)
    bench.change(state="running")
    bench.run(2)
    jobs = bench.follower.machine.jobs
    assert jobs[1].opened == jobs[1].sealed == limits.ROUNDS and jobs[1].skipped
    assert "go on in a new job" in jobs.standing_refusal(jobs[1])


@pytest.mark.slow
def test_real_jobs_pass_the_sign_bit_and_end_at_the_limit(tmp_path, monkeypatch):
    starts = {"middle": 2**31 - LEFT // 2, "last": limits.ROUNDS - LEFT, "periodic": limits.ROUNDS - 5}

    def skip_ahead(jobs):
        for job in jobs:
            skip_to(job, starts[job.name])

    def check_seals(job, count=LEFT):
        seals = list(job.seals(after=starts[job.name], follow=False))
        assert [(seal.round - starts[job.name], seal.value) for seal in seals] == [
            (n + 1, 2 * n) for n in range(count)
        ]
        assert {each.origin for each in seals[-1].contributors()} == {seals[-1].round}
        assert job.submit(70, key="70").result(20).round == starts[job.name] + 71

    with LocalCluster(nodes=1, shards=1) as first, th.connect(first.profile()) as client:
        for name in "middle", "last":
            job_of(client, name, 2, deadline=30, keep_values=True, paused=True)
        job_of(client, "periodic", 2, deadline=10, every=0.1, input=1, paused=True)
        run("backup", tmp_path / "first", "--profile", first.profile("admin"))
    monkeypatch.setattr(restore, "excuse_excess", skip_ahead)
    with restored(tmp_path / "first", tmp_path / "a", names="x") as cluster:
        monkeypatch.undo()
        cluster.start()
        with th.connect(cluster.profile()) as client, fleet(cluster.profile("worker"), 2):
            client.wait_for_workers(2, timeout=20)
            middle, last, periodic = map(client.job, starts)
            for job in middle, last, periodic:
                job.resume()
            for job in middle, last:
                assert len(list(job.map({str(n): n for n in range(LEFT - 1)}))) == LEFT - 1
            for ask in lambda: last.enqueue({"99": 99, "more": 0}), lambda: last.submit(0):
                with pytest.raises(th.JobClosed, match="4,294,967,039 rounds"):
                    ask()
            last.seal(limits.ROUNDS, timeout=20)
            check_seals(middle, LEFT - 1)
            check_seals(last)
            assert periodic.seal(limits.ROUNDS, timeout=20).value == 2
            assert "new job" in periodic.info().blocked
            api = Api(cluster, node="x")
            api("POST", ROUNDS, {"input": 0}, 409, job="last")
            for name, number in ("middle", 2**31), ("last", limits.ROUNDS):
                assert len(verify(api("GET", ROUND + "/export", job=name, round=number))) == 3
                assert api("POST", JOB + "/answers", {}, job=name, after=number - 1)["seals"]
            run("backup", tmp_path / "second", "--allow-missing", "--profile", cluster.profile("admin"))
    with restored(tmp_path / "second", tmp_path / "b", names="y") as cluster:
        cluster.start()
        with th.connect(cluster.profile()) as client:
            check_seals(client.job("middle"), LEFT - 1)
            check_seals(last := client.job("last"))
            with pytest.raises(th.JobClosed):
                last.submit(0)
