"""A chain gives each input one round in each stage, through faults and backups, with no driver."""

from contextlib import suppress

import pytest

import tallyhouse as th
from tallyhouse.backup import file, take
from tallyhouse.replica.following.feeder import AHEAD_INPUTS
from tallyhouse.replica.history import exports
from tallyhouse.wire.backup import ExportJobs, JobPage, Place, ReadIndex
from tests.following.test_following import has_expired
from tests.operations.helpers import fleet, job_of, restored, run
from tests.worker.hosts import eventually, leader_of

pytestmark = [pytest.mark.slow, pytest.mark.timeout(600)]

WAIT_S = 200
NAMES = "first", "second", "third"


async def add_input(task):
    return task.source.value + task.input if task.source else task.input


def chain_of(client, **settings):
    jobs = []
    for name in NAMES:
        source = jobs[-1] if jobs else None
        jobs.append(job_of(client, name, 1, deadline=120, attempts=16, source=source, **settings))
    return jobs


def check_stages(client, count, names=NAMES):
    for name in names:
        times = NAMES.index(name) + 1
        seals = [(seal.round, seal.key, seal.value) for seal in client.job(name).seals(timeout=WAIT_S)]
        assert seals == [(n + 1, f"k{n}", times * n) for n in range(count)]


def test_ten_thousand_inputs_through_killed_leaders_a_restart_and_a_restore(cluster, tmp_path):
    count = 10_000
    with fleet(cluster.profile("worker"), 3, handler=add_input), th.connect() as client:
        first, _, third = chain_of(client, rate=600)
        first.enqueue({f"k{n}": n for n in range(count)})
        first.close()
        for step in range(1, 4):
            third.seal(1000 * step, timeout=WAIT_S)
            cluster.restart(leader_of(client, third.info().shard))
            cluster.wait()
        for name in cluster.names:
            cluster.kill(name)
        cluster.start()
        third.seal(third.info().sealed + 1, timeout=WAIT_S)
        run("backup", tmp_path / "backup")
    cluster.stop()
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        new.start()
        with th.connect(new.profile()) as client:
            assert 3000 <= client.job("third").info().sealed < count
            for name in NAMES[1:]:
                client.job(name).update(rate=None)
            with fleet(new.profile("worker"), 3, handler=add_input):
                check_stages(client, count)


def test_a_backup_that_lacks_a_followers_newest_inputs_feeds_them_again(cluster, tmp_path):
    """They are fed, and their sources expire, after the backup has read the inputs and before the jobs."""
    count = 50
    with fleet(cluster.profile("worker"), 3, handler=add_input), th.connect() as client:
        first = job_of(client, "first", 1, deadline=10, keep=0.1, paused=True)
        second = job_of(client, "second", 1, deadline=120, source=first, paused=True)
        job_of(client, "third", 1, deadline=120, source=second)
        first.enqueue({f"k{n}": n for n in range(count)}, meta={"a": "b"})

        def ask(call, reply):
            if isinstance(call, ExportJobs) and first.info().state == "paused":
                first.resume()
                first.close()
                eventually(lambda: has_expired(first, count), WAIT_S)
                swept = job_of(client, "swept", 1, keep=3)  # so long that history has swept meanwhile
                swept.submit(0).result(WAIT_S)
                eventually(lambda: has_expired(swept, 1), WAIT_S)
            return client.call(call, reply)

        file.write(tmp_path / "backup", take.parts(ask))
    cluster.stop()
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        new.start()
        with th.connect(new.profile()) as client, fleet(new.profile("worker"), 3, handler=add_input):
            client.job("second").resume()
            check_stages(client, count, NAMES[1:])
            with pytest.raises(th.Conflict, match="followed by"):
                client.job("first").delete()


@pytest.mark.parametrize("keep", [None, 600])
def test_a_backup_is_not_whole_if_a_trim_took_what_a_follower_must_be_fed_again(cluster, tmp_path, keep):
    with fleet(cluster.profile("worker"), 1, handler=add_input), th.connect() as client:
        first = job_of(client, "first", 1, deadline=120, keep=keep, paused=True)
        job_of(client, "second", 1, source=first, paused=True)
        first.enqueue({f"k{n}": n for n in range(5)})

        def is_trimmed():
            with suppress(th.Conflict):
                return first.trim(before_round=4) == 3

        def ask(call, reply):
            if isinstance(call, ExportJobs) and first.info().state == "paused":
                first.resume()
                eventually(is_trimmed, WAIT_S)
            if isinstance(call, ExportJobs):
                call.index = client.call(ReadIndex(shard=call.shard), Place).index
            return client.call(call, reply)

        file.write(tmp_path / "backup", take.parts(ask))
    said = run("backup", tmp_path / "backup", "--check", status=1)
    assert "job 'second' needs 3 seals that job 'first' lost to a trim" in said
    assert "is whole" in run("backup", tmp_path / "again")


def test_a_backup_reads_a_source_and_its_followers_at_one_moment(cluster):
    with th.connect() as client:
        first = job_of(client, "first", 1)
        for n in range(2 * exports.PAGE_JOBS + 10):
            job_of(client, f"other-{n}", 1)
        job_of(client, "third", 1, source=job_of(client, "second", 1, source=first))
        pages = [part for part in take.parts(client.call) if isinstance(part, JobPage)]
    assert len(pages) > 2 and sum(len(page.jobs) for page in pages) == 2 * exports.PAGE_JOBS + 13
    [page] = [page for page in pages if any(b"first" in job for job in page.jobs)]
    assert any(b"third" in job for job in page.jobs)


def test_nor_if_it_took_a_seal_that_was_fed_just_after_the_jobs_were_read(cluster, tmp_path):
    count = AHEAD_INPUTS + 50
    with fleet(cluster.profile("worker"), 1, handler=add_input), th.connect() as client:
        first = job_of(client, "first", 1, deadline=120, keep=600)
        second = job_of(client, "second", 1, deadline=120, source=first, paused=True)
        first.enqueue({f"k{n}": n for n in range(count - 1)})
        first.seal(count - 1, timeout=WAIT_S)

        def is_trimmed():
            with suppress(th.Conflict):
                return first.trim(before_round=count + 1) == count

        def ask(call, reply):
            if not (isinstance(call, ExportJobs) and call.shard == first.info().shard):
                return client.call(call, reply)
            first.submit(0, key="last").result(WAIT_S)
            call.index = client.call(ReadIndex(shard=call.shard), Place).index
            page = client.call(call, reply)
            second.resume()
            eventually(is_trimmed, WAIT_S)
            swept = job_of(client, "swept", 1, keep=3)  # so long that history has swept meanwhile
            swept.submit(0).result(WAIT_S)
            eventually(lambda: has_expired(swept, 1), WAIT_S)
            return page

        file.write(tmp_path / "backup", take.parts(ask))
    said = run("backup", tmp_path / "backup", "--check", status=1)
    assert "job 'second' needs 1 seal that job 'first' lost to a trim" in said
