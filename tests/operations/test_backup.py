import asyncio
import itertools
import os
import shutil
import signal
import sys
import threading
from pathlib import Path

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse import values
from tallyhouse.backup import file, take
from tallyhouse.backup.survey import survey
from tallyhouse.config.profile import load_profile
from tallyhouse.node.local import LocalCluster
from tallyhouse.wire.backup import ExportHistory, HistoryPage
from tests.operations.helpers import fleet, job_of, restored, run, status_of
from tests.worker.hosts import eventually, leader_of, running

pytestmark = pytest.mark.slow

SAMPLE = Path(__file__).with_name("backup-v1.thb")
NODE = "--node", "a=127.0.0.1:7000"  # never started


def test_a_backup_under_load_restores_to_the_same_seals_and_jobs_go_on(cluster, tmp_path):
    stop = threading.Event()

    def feed(job):
        for _ in job.map(((f"k{n}", n) for n in itertools.count(1)), window=8):
            if stop.is_set():
                return

    with fleet(cluster.profile("worker"), 12, "old"), th.connect() as client:
        client.wait_for_workers(12, timeout=20)
        jobs = [job_of(client, f"tick{n}", 10, every=0.05, input=n, keep_values=True) for n in range(4)]
        jobs.append(job_of(client, "keyed", 3))
        feeder = threading.Thread(target=feed, args=[jobs[-1]])
        feeder.start()
        job_of(client, "deleted", 3).delete()
        jobs[0].seal(50, timeout=20)
        before = {job.name: job.info().sealed for job in jobs}
        assert "5 jobs" in run("backup", tmp_path / "backup")
        stop.set()
        feeder.join()
        kept = {job.name: job.sealed for _, job in survey(tmp_path / "backup").jobs}
        assert all(kept[name] >= sealed for name, sealed in before.items())
        old = {job.name: list(itertools.islice(job.seals(), kept[job.name] + 1)) for job in jobs[:-1]}
        jobs[-1].submit(0, key="k0").result(10)  # so that some round is surely newer than the backup
        old["keyed"] = list(jobs[-1].seals(follow=False))
        assert all(seal.status == "complete" for seals in old.values() for seal in seals)
        exports = {name: run("job", "export", name, "--count", count) for name, count in kept.items()}
    cluster.stop()

    with restored(tmp_path / "backup", tmp_path / "new") as new, fleet(new.profile("worker"), 12, "new"):
        new.start()
        for node in new.names:
            with th.connect(new.profile(), node=node) as pinned:
                for name, count in kept.items():
                    seals = itertools.islice(pinned.job(name).seals(), count)
                    assert [encode(s.record) for s in seals] == [encode(s.record) for s in old[name][:count]]
        with th.connect(new.profile()) as client:
            assert client.cluster != old["keyed"][0].cluster
            assert [job.name for job in client.jobs()] == sorted(kept)
            client.wait_for_workers(12, timeout=20)
            reused = client.job("tick0").seal(kept["tick0"] + 1, timeout=10)
            assert reused.cluster == client.cluster and reused.digest != old["tick0"][-1].digest
            later = client.job("tick1").seal(client.job("tick1").info().opened + 5, timeout=10)
            assert later.status == "complete" and later.contributors()[0].worker.startswith("new")
            keyed = client.job("keyed")
            for number in 1, kept["keyed"], kept["keyed"] + 1:
                was = old["keyed"][number - 1]
                seal = keyed.submit(int(was.key[1:]), key=was.key).result(10)
                assert (seal.round, seal.key, seal.value) == (number, was.key, seal.fresh * int(was.key[1:]))
                assert (seal.digest == was.digest) == (number <= kept["keyed"])
            with pytest.raises(th.Conflict):
                keyed.submit("another input", key=old["keyed"][0].key)
            assert job_of(client, "deleted", 3).submit(2).result(10).value == 6
        for name, export in exports.items():
            again = run("job", "export", name, "--profile", new.profile())
            assert again.startswith(export) and '"worker":"old' in export
            (tmp_path / "export").write_text(again)
            assert "and 0 failed" in run("verify", tmp_path / "export")
        stale = replace(load_profile(cluster.profile()), nodes=load_profile(new.profile()).nodes)
        with pytest.raises(th.Unauthorized, match="another cluster"):
            th.connect(stale)


def test_open_rounds_are_asked_again_and_a_restored_node_can_be_rebuilt(cluster, tmp_path):
    with th.connect() as client:
        slow = job_of(client, "slow", 2, deadline=60)
        for number in range(1, 4):
            slow.submit(number, key=f"k{number}")
        standing = job_of(client, "standing", 2, deadline=60, every=1, input=0)
        eventually(lambda: slow.info().opened == 3 and standing.info().opened)
        run("backup", tmp_path / "backup")
    with restored(tmp_path / "backup", tmp_path / "new", "--paused") as new:
        new.start()
        with fleet(new.profile("worker"), 2), th.connect(new.profile()) as client:
            client.wait_for_workers(2, timeout=20)
            client.job("standing").close()
            slow = client.job("slow")
            assert (slow.info().opened, slow.info().submitted) == (0, 3)
            slow.resume()
            assert [(s.key, s.value) for s in itertools.islice(slow.seals(), 3)] == [
                (f"k{n}", 2 * n) for n in range(1, 4)
            ]
            new.kill("x")
            shutil.rmtree(new.config("x").data)
            new.restart("x")
            eventually(lambda: {node["state"] for node in status_of(new)["nodes"]} == {"serving"}, 30)
            assert slow.submit(3, key="k3").result(10).round == 3


def test_answered_rounds_behind_a_slow_one_make_room_and_are_backed_up_whole(cluster, tmp_path):
    inputs = {f"k{n}": f"{n} " + "x" * 900_000 for n in range(90)}  # more than a job may hold
    answered, seals = set(), []

    async def size(task):
        while task.key == "k0" and not is_released.is_set():
            await asyncio.sleep(0.01)
        answered.add(task.key)
        return len(task.input)

    is_released, worker = threading.Event(), th.Worker(cluster.profile("worker"), slots=8)
    worker.handler("size")(size)
    serving = threading.Thread(target=asyncio.run, args=[worker.serve()], daemon=True)
    serving.start()
    with th.connect() as client:
        client.wait_for_workers(1, timeout=20)
        job = client.job("large", handler="size", aggregate=th.Sum(), fanout=1, deadline=120, late="carry")
        driver = threading.Thread(target=lambda: seals.extend(job.map(inputs)))
        driver.start()
        try:
            eventually(lambda: len(answered) == len(inputs) - 1, 60)
            run("backup", tmp_path / "backup")
        finally:
            is_released.set()
            driver.join()
            worker.drain()
            serving.join()
    assert {seal.key: seal.value for seal in seals} == {key: len(text) for key, text in inputs.items()}
    [(_, kept)] = survey(tmp_path / "backup").jobs
    assert {asked.key: values.decode(asked.input) for asked in kept.queue} == inputs


def test_the_open_rounds_of_a_closed_job_are_asked_again(cluster, tmp_path):
    with th.connect() as client:
        job = job_of(client, "closed", 2, deadline=60)
        for number in 1, 2:
            job.submit(number)
        eventually(lambda: job.info().opened == 2)
        job.close()
        run("backup", tmp_path / "backup")
    with restored(tmp_path / "backup", tmp_path / "new", names="x") as new:
        new.start()
        with fleet(new.profile("worker"), 2), th.connect(new.profile()) as client:
            assert [seal.value for seal in client.job("closed").seals(timeout=20)] == [2, 4]
            with pytest.raises(th.JobClosed):
                client.job("closed").submit(3)


def test_a_restored_job_waits_for_its_workers(cluster, tmp_path):
    with th.connect() as client:
        job_of(client, "queued", 2, deadline=60).submit(1, key="k")
        job_of(client, "periodic", 2, deadline=0.1, every=0.1, input=1)
        run("backup", tmp_path / "backup")
    sealed_before = max(job.sealed for _, job in survey(tmp_path / "backup").jobs)
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        new.start()
        with th.connect(new.profile()) as client:
            job_of(client, "new", 2, deadline=4).submit(0).result(20)  # as long as a restart's grace
            assert [job.opened for job in client.jobs() if job.name != "new"] == [sealed_before, 0]
            assert "waits for enough workers" in client.job("queued").info().blocked
            with fleet(new.profile("worker"), 1):
                assert client.job("queued").seal(key="k").value == 1
                client.job("periodic").seal(sealed_before + 1)


def test_followers_are_read_and_a_backup_outlives_a_node(cluster, tmp_path):
    with th.connect(node="a") as client:
        job = job_of(client, "j", 1, every=0.01, deadline=0.01, input=0)
        job.seal(200, timeout=20)
        shard = job.info().shard
        leader = leader_of(client, shard)
        victim = next(name for name in "bc" if name != leader)

        def ask(call, reply):
            if isinstance(call, ExportHistory) and call.after and cluster.running(victim):
                cluster.kill(victim)
            return client.call(call, reply)

        file.write(tmp_path / "backup", take.parts(ask))
        ((_, kept),) = survey(tmp_path / "backup").jobs
        assert kept.sealed >= 200 and not cluster.running(victim)
        process = cluster.pids(leader_of(client, shard))[f"replica-{shard}"]
        os.kill(process, signal.SIGSTOP)
        assert client.call(ExportHistory(shard=shard, after=0), HistoryPage).records


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_an_interrupted_backup_leaves_nothing_that_looks_whole(cluster, tmp_path, number):
    with th.connect() as client:
        job_of(client, "j", 1, every=0.01, deadline=0.01, input=0).seal(300, timeout=20)
    with running(sys.executable, "-m", "tallyhouse", "backup", tmp_path / "backup", "--rate", 0.1) as process:
        eventually(lambda: any(path.stat().st_size for path in tmp_path.iterdir()), 30)
        process.send_signal(number)
        assert process.wait(10) != 0
    left = list(tmp_path.iterdir())
    assert len(left) == (number == signal.SIGKILL)
    for path in left:
        assert path.suffix == ".partial" and "cut short" in run("backup", "--check", path, status=1)


def test_a_backup_needs_an_admin_and_a_new_name(cluster, tmp_path):
    assert "role" in run("backup", tmp_path / "backup", "--profile", cluster.profile("client"), status=1)
    assert "cannot write" in run("backup", tmp_path / "missing/backup", status=1)
    assert not list(tmp_path.iterdir())
    assert "0 jobs" in run("backup", tmp_path / "backup")
    assert "never overwritten" in run("backup", tmp_path / "backup", status=1)
    assert "never overwritten" in run("restore", tmp_path / "backup", tmp_path, *NODE, status=1)


def test_every_flipped_byte_and_every_cut_is_refused(tmp_path):
    sound, path = SAMPLE.read_bytes(), tmp_path / "backup"
    for offset in range(len(sound)):
        for data in sound[:offset], sound[:offset] + bytes([sound[offset] ^ 4]) + sound[offset + 1 :]:
            path.write_bytes(data)
            with pytest.raises(th.Invalid):
                list(file.read(path))
    assert "damaged" in run("restore", path, tmp_path / "new", *NODE, status=1)
    assert not list((tmp_path / "new").iterdir())
    path.write_bytes(sound.replace(b"backup 1", b"backup 6", 1))
    assert "format 6, and this release reads 5" in run("backup", "--check", path, status=1)


def test_the_stored_sample_restores(tmp_path):
    with restored(SAMPLE, tmp_path / "new", names="x") as new:
        new.start()
        with th.connect(new.profile()) as client:
            seal = client.job("sample").submit(7, key="seven").result(10)
            assert (seal.round, seal.value) == (1, 14)
            assert sorted(each.worker for each in seal.contributors()) == ["w0", "w1"]
        (tmp_path / "export").write_text(run("job", "export", "sample", "--profile", new.profile()))
    assert "recomputed in 1" in run("verify", tmp_path / "export")


if __name__ == "__main__":  # writes the sample, for a new format
    with LocalCluster(nodes=1) as one, fleet(one.profile("worker"), 2), th.connect(one.profile()) as client:
        client.wait_for_workers(2)
        job_of(client, "sample", 2, keep_values=True).submit(7, key="seven").result()
        run("backup", SAMPLE, "--profile", one.profile("admin"))
