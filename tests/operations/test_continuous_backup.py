"""`backup --follow`, and `restore` from it."""

import asyncio
import os
import shutil
import threading
import time
from contextlib import contextmanager, suppress
from types import SimpleNamespace

import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.backup.continuous import follow, writer
from tallyhouse.backup.continuous.files import open_files
from tallyhouse.backup.continuous.moment import Moment
from tallyhouse.backup.survey import survey
from tallyhouse.config.profile import load_profile
from tallyhouse.config.store import BESIDE_NODES
from tallyhouse.errors import Conflict, Unauthorized, Unavailable
from tallyhouse.node.local import LocalCluster
from tallyhouse.wire.api import ListTokens, TokenInfo
from tests.operations.following import WAIT_S, by_hand, in_process, reached, seals_of
from tests.operations.helpers import fleet, job_of, restored, run
from tests.operations.test_tokens import issue, listed
from tests.relay.rig import RelayProcess
from tests.store.conftest import s3  # noqa: F401
from tests.worker.hosts import eventually, serving

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

NODE = "--node=a=127.0.0.1:7000"  # never started
PATIENT = {"deadline": 200, "attempts": 16}
LARGE = os.urandom(limits.VALUE_BYTES + 1)


@contextmanager
def small(folder, nodes=1, **options):
    with (
        LocalCluster(folder, nodes, gateways=1, **options) as cluster,
        th.connect(cluster.profile("admin")) as client,
    ):
        yield cluster, client


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with small(tmp_path_factory.mktemp("shared"), store=BESIDE_NODES) as both:
        yield both


def lose_every_node(cluster):
    for name in cluster.names:
        cluster.kill(name)
        shutil.rmtree(cluster.folder(name))


def size_of(folder):
    return sum(path.stat().st_size for path in folder.glob("segments/*"))


async def grade(task):
    """The input "stuck" saves a state, and ends only once it is given one."""
    if task.input == "stuck" and task.saved is None:
        task.spend(usd=3)
        await task.save(41)
        await asyncio.sleep(1000)
    return task.source.value + 100 if task.source else task.saved or len(task.input)


def test_every_disk_is_lost_and_the_jobs_come_back_as_they_stood_at_a_chosen_time(tmp_path):
    url = tmp_path / "backup"
    with small(tmp_path / "old", 3, shards=2, store=str(tmp_path / "store")) as (old, client):
        run(
            "token",
            "issue",
            "submitter",
            "--team=red",
            "--out",
            tmp_path / "red.toml",
            "--profile",
            old.profile("admin"),
        )
        with by_hand(old, url) as passes, fleet(old.profile("worker"), 2, handler=grade):
            passes.catch_up()
            job_of(client, "again", 1, **PATIENT).submit("first life").result(WAIT_S)
            source = job_of(client, "source", 1, **PATIENT)
            follower = job_of(client, "follower", 1, source=source, **PATIENT)
            source.submit(LARGE, key="k0").result(WAIT_S)
            follower.seal(1, timeout=WAIT_S)
            passes.catch_up()
            client.job("again").delete()
            job_of(client, "again", 1, **PATIENT).submit("second").result(WAIT_S)
            follower.pause()
            source.submit("a", key="k1").result(WAIT_S)
            source.pause()
            source.enqueue({"k2": "bb", "k3": LARGE + b"!"})
            stuck = job_of(client, "stuck", 1, budget={"usd": 10}, **PATIENT)
            stuck.submit("stuck")
            with th.connect(tmp_path / "red.toml") as red:
                job_of(red, "theirs", 1, paused=True)

            def has_saved():
                passes.catch_up()
                jobs = {job.name: job for _, job in survey(Moment(open_files(str(url)))).jobs}
                return jobs["stuck"].queue[0].saved and jobs["stuck"].spent

            eventually(has_saved, WAIT_S)
            then, before = passes.catch_up(), seals_of(client)
            client.job("again").delete()
            job_of(client, "later", 1)
            for job in source, follower:
                job.resume()
            follower.seal(4, timeout=WAIT_S)
            passes.catch_up()
            assert passes.warnings == []
        lose_every_node(old)
    [old_objects] = (tmp_path / "store").glob("[0-9a-f]*")
    kept = sorted(old_objects.rglob("*"))
    assert "5 jobs and 8 sealed rounds" in run("backup", "--check", url)
    with restored(url, tmp_path / "new", "--at", then, "--store", tmp_path / "store") as new:
        new.start()
        with th.connect(new.profile("admin")) as client:
            assert seals_of(client) == before
            assert client.job("red::theirs").info().spec.team == "red"
            stuck = client.job("stuck")
            assert (stuck.info().spent, stuck.info().spec.budget) == ({"usd": 3}, {"usd": 10})
            with fleet(new.profile("worker"), 2, handler=grade):
                assert stuck.seal(1, timeout=WAIT_S).value == 41
                for name in "source", "follower":
                    client.job(name).resume()
                fed = [client.job("follower").seal(n, timeout=WAIT_S) for n in range(1, 5)]
            sizes = len(LARGE), 1, 2, len(LARGE) + 1
            assert [(seal.key, seal.value) for seal in fed] == [(f"k{n}", sizes[n] + 100) for n in range(4)]
            assert client.job("follower").info().submitted == 4
    assert sorted(old_objects.rglob("*")) == kept


def test_workers_and_a_relay_rejoin_with_their_credentials_but_not_with_their_tickets(tmp_path):
    url, go, started, outcomes = tmp_path / "backup", threading.Event(), [], []

    async def answer(task):
        started.append(task.input)
        while task.input == "lost" and not go.is_set():
            with suppress(asyncio.CancelledError):  # so that its result is sent all the same
                await asyncio.sleep(0.01)
        return [task.input]

    with small(tmp_path / "old", tls=True) as (old, client):
        admin, where = ("--profile", old.profile("admin")), str(tmp_path / "relay")
        run("token", "issue", "reader", "--id=leaked", "--out", tmp_path / "leaked.toml", *admin)
        run("token", "issue", "reader", "--id=brief", "--ttl=1h", *admin)
        workers = [th.Worker(old.profile("worker"), relay=relay) for relay in ("", where)]
        for worker in workers:
            worker.handler("h")(answer)
            worker.on_outcome(outcomes.append)
        with RelayProcess(old.profile("worker"), where, tmp_path / "relay.log") as relay, serving(*workers):
            client.wait_for_workers(2, timeout=WAIT_S)
            job = job_of(client, "job", 2, aggregate=th.Collect(), quorum=1, **PATIENT)
            first = job.submit("kept").result(WAIT_S)
            with by_hand(old, url) as passes:
                then = passes.catch_up()
                job.submit("lost")
                later = job_of(client, "later", 1)
                for id in "leaked", "client":
                    run("token", "revoke", id, *admin)
                eventually(lambda: started.count("lost") == 2 and len(outcomes) == 2, WAIT_S)
                passes.catch_up()
            secret, node_token = old.config("a").secret, old.config("a").node_token
            lose_every_node(old)
            restore = "restore", url, tmp_path / "new", f"--node=a={load_profile(admin[1]).nodes['a']}"
            assert "no backup holds secrets" in run(*restore, "--keep-credentials", status=1)
            tokens = Moment(open_files(str(url))).tokens
            [brief] = [each for each in tokens.listed if each.id == "brief"]
            left_s = brief.expires_in - (time.time() - tokens.read_at)
            said = run(*restore, "--at", then, "--gateways=1", "--keep-credentials", *admin)
            assert "2 revocations" in said and "The last, of token client" in said
            old.stop()
            with LocalCluster(tmp_path / "new") as new, th.connect(admin[1]) as client:
                job = client.job("job")
                second = job.submit("new")
                go.set()
                seal = second.result(WAIT_S)
                assert (seal.round, [each.item for each in seal.value]) == (2, [["new"], ["new"]])
                assert job.seal(1).record == first.record and seal.cluster != first.cluster
                eventually(lambda: len(outcomes) == 6, WAIT_S)
                assert [each.state for each in outcomes].count("counted") == 4
                assert job_of(client, "another", 1).id != later.id
                eventually(lambda: relay.metric("live_workers") == 1, WAIT_S)
                for revoked in tmp_path / "leaked.toml", old.profile("client"):
                    with pytest.raises(Unauthorized, match="revoked"), th.connect(revoked):
                        pass
                listed = {each.id: each for each in client.call(ListTokens(), list[TokenInfo])}
                assert 3000 < listed["brief"].expires_in < left_s and not listed["brief"].revoked
                with th.connect(new.profile("client")) as fresh:
                    assert len(fresh.jobs()) == 2
                with pytest.raises(Unauthorized, match="another cluster"):
                    new.config("a").authorize(node_token, new.config("a").view())
                assert "choose another place" in run("backup", "--follow", url, *admin, status=1)
    stored = b"".join(map(repr_of, Moment(open_files(str(url))).parts()))
    assert secret.hex().encode() not in stored and load_profile(admin[1]).token.encode() not in stored


def test_a_restore_keeps_the_last_use_of_tokens_and_gives_no_reader_a_gap(tmp_path, monkeypatch, keep_ports):
    monkeypatch.setattr(follow, "TOKENS_S", 0.0)
    url = tmp_path / "backup"
    with small(tmp_path / "old") as (old, client), fleet(old.profile("worker"), 1, handler=grade):
        admin, job = old.profile("admin"), job_of(client, "job", 1, **PATIENT)
        issue(old, "reader", "brief", "--ttl=1h")
        job.submit("kept")
        behind, ahead = job.seals(timeout=WAIT_S), job.seals(timeout=WAIT_S)
        assert next(behind).record == next(ahead).record
        with by_hand(old, url) as passes:
            passes.catch_up()
            th.connect(old.dir / "brief.toml").close()
            before = eventually(lambda: (token := listed(old)["brief"])["last_used"] and token, WAIT_S)
            passes.catch_up()
        job.submit("lost")
        assert next(ahead).round == 2
        keep_ports(load_profile(admin))
        old.stop()
        node = f"--node=a={load_profile(admin).nodes['a']}"
        run("restore", url, tmp_path / "new", node, "--gateways=1", "--keep-credentials", "--profile", admin)
        with LocalCluster(tmp_path / "new") as new:
            assert [job.submit(each).round for each in ("a", "bb")] == [2, 3]
            assert [next(behind).value for _ in range(2)] == [1, 2]
            with pytest.raises(Conflict, match="round 2 of 'job' was lost in a restore"):
                next(ahead)
            after = listed(new)["brief"]
            assert after["last_used"] == before["last_used"] and after["expires_in"] < before["expires_in"]


def repr_of(part):
    return repr(part).encode()


def test_it_outlasts_its_own_kill_a_failover_and_an_outage_of_the_store(tmp_path, s3):  # noqa: F811
    def catch_up(follower):
        began = time.time()

        def has_reached():
            assert follower.poll() is None, follower.stderr.read()
            time.sleep(0.2)
            with suppress(Unavailable):
                return reached(s3.url) > began

        eventually(has_reached, WAIT_S)

    with small(tmp_path / "old", 3, shards=1, store=s3.url) as (old, client), fleet(old.profile("worker"), 1):
        job = job_of(client, "job", 1, aggregate=th.Collect(), every=0.1, input=1, deadline=20)
        with in_process(old, s3.url) as follower:
            catch_up(follower)
        with in_process(old, s3.url) as follower:
            large = job_of(client, "large", 1, aggregate=th.Collect(), **PATIENT)
            large.submit(LARGE * 6).result(WAIT_S)
            catch_up(follower)
            old.kill(eventually(lambda: client.status().leaders[1]))
            s3.kill()
            job.seal(job.info().sealed + 25, timeout=WAIT_S)
            s3.start()
            job.close()
            eventually(lambda: job.info().sealed == job.info().opened, WAIT_S)
            catch_up(follower)
            follower.terminate()
            assert follower.wait(WAIT_S) == 0
        before = seals_of(client)
    with restored(s3.url, tmp_path / "new", "--store", tmp_path / "store", names="x") as new:
        new.start()
        with th.connect(new.profile()) as client:
            assert seals_of(client) == before
            assert [each.item for each in client.job("large").seal(1).load()] == [LARGE * 6]


def test_a_second_writer_is_refused_and_one_that_was_overtaken_stops(shared, tmp_path, monkeypatch):
    (cluster, client), files = shared, open_files(str(tmp_path))
    with by_hand(cluster, tmp_path) as first:
        first.catch_up()
        with monkeypatch.context() as patch, pytest.raises(Conflict, match="stop it first"):
            beating = SimpleNamespace(**vars(time) | {"sleep": lambda seconds: first.writer.beat()})
            patch.setattr(writer, "time", beating)
            writer.Writer(files, client.cluster)
        monkeypatch.setattr(writer, "TAKEOVER_S", 0)
        with by_hand(cluster, tmp_path) as second:
            second.catch_up()
            with pytest.raises(Conflict, match="taken over"):
                first.catch_up()
            monkeypatch.setattr(first.writer, "_check_turn", lambda: None)  # as if it froze just after that
            job_of(client, "raced", 1)
            with pytest.raises(Conflict, match="taken over"):
                first.catch_up()
    assert "is whole" in run("backup", "--check", tmp_path)


def test_a_pass_costs_what_has_changed(shared, tmp_path):
    cluster, client = shared
    for number in range(50):
        job_of(client, f"idle{number}", 1)
    deep = job_of(client, "deep", 1, paused=True)
    deep.enqueue({f"k{n}": os.urandom(500) for n in range(3000)})
    with by_hand(cluster, tmp_path) as passes:
        passes.catch_up()
        first = size_of(tmp_path)
        passes.catch_up()
        assert size_of(tmp_path) == first > 1_500_000
        deep.enqueue({"one more": 1})
        passes.catch_up()
        assert first < size_of(tmp_path) < first + 2000


def test_seals_that_were_trimmed_before_they_were_copied_are_reported(shared, tmp_path):
    cluster, client = shared
    job, admin = job_of(client, "trimmed", 1, **PATIENT), ("--profile", cluster.profile("admin"))
    with fleet(cluster.profile("worker"), 1):
        with by_hand(cluster, tmp_path) as passes:
            job.submit(1).result(WAIT_S)
            passes.catch_up()
        for number in range(2, 6):
            job.submit(number).result(WAIT_S)
    run("job", "trim", "trimmed", "--before-round", 5, "--yes", *admin)

    def has_lost_them():
        run("backup", path := tmp_path / f"{time.time()}.thb", *admin)
        return list(survey(path).seals[job.id]) == [5]

    eventually(has_lost_them, WAIT_S)
    with by_hand(cluster, tmp_path) as passes:
        passes.catch_up()
        passes.catch_up()
    [warning] = passes.warnings
    assert "'trimmed' lost 3 seals of rounds 2 to 4" in warning
    assert warning in run("backup", "--check", tmp_path, status=1)
    assert warning in run("restore", tmp_path, tmp_path / "new", NODE, "--store", tmp_path / "store")


def test_damage_is_named_with_the_time_that_can_still_be_restored(shared, tmp_path):
    (cluster, client), url = shared, tmp_path / "backup"
    restore = "restore", url, tmp_path / "new", NODE, "--store", tmp_path / "store"
    with by_hand(cluster, url) as passes:
        assert "first copy" in run("backup", "--lag", url, status=1) and "first copy" in run(
            *restore, status=1
        )
        job = job_of(client, "stored", 1, paused=True)
        job.enqueue({"k": LARGE})
        for number in range(3):
            passes.catch_up()
            job.enqueue({f"k{number}": number})
        shutil.move(url, tmp_path / "unmounted")
        passes.follower.step()
        assert "no longer has" in passes.follower.obstacle and not url.exists()
        shutil.move(tmp_path / "unmounted", url)
        passes.catch_up()
    job.delete()
    assert "begins at" in run(*restore, "--at", "2020-01-01T00:00Z", status=1)
    assert "must be a time" in run(*restore, "--at", "noon", status=1)
    assert "lacks the last" in run("restore", url, tmp_path / "late", *restore[3:], "--at", time.time() + 60)
    [copy] = url.glob("objects/*")
    copy.write_bytes(copy.read_bytes()[::-1])
    assert "lacks 1 stored object" in run("backup", "--check", url, status=1)
    *_, third, _ = sorted(url.glob("segments/*"))
    third.write_bytes(third.read_bytes()[:-9])
    said = run(*restore, status=1)
    assert f"segment {int(third.name)} " in said and "damaged" in said
    assert "Restored" in run(*restore, "--at", said.split()[-1])


def test_credentials_are_kept_through_damage_unless_it_may_hide_a_revocation(shared, tmp_path):
    (cluster, client), url = shared, tmp_path / "backup"
    admin = "--profile", cluster.profile("admin")
    issue(cluster, "reader", "leaked")
    with by_hand(cluster, url) as passes:
        then = passes.catch_up()
        for name in "first", "second":
            job_of(client, f"damaged-{name}", 1)
            passes.catch_up()
        damaged = max(url.glob("segments/*"))
        run("token", "revoke", "leaked", *admin)
        passes.catch_up()
    options = NODE, "--at", then, "--store", tmp_path / "store", "--keep-credentials", *admin
    damaged.unlink()
    assert "The last, of token leaked" in run("restore", url, tmp_path / "new", *options)
    max(url.glob("segments/*")).unlink()
    assert "may hold a revocation" in run("restore", url, tmp_path / "other", *options, status=1)
