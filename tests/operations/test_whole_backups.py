"""A backup is whole or says why not, whatever happens while it runs, and a restore can be run to its end."""

import asyncio
import itertools
import resource
import subprocess
import sys

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse import values
from tallyhouse.backup import file, take
from tallyhouse.backup.survey import survey
from tallyhouse.config.node import load_node
from tallyhouse.node.local import LocalCluster
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.records import is_seal
from tallyhouse.rounds.replicated.rewind import rewound
from tallyhouse.wire.backup import ExportHistory, ExportJobs, HistoryPage, JobIds, JobPage
from tallyhouse.wire.calls import CreateJob
from tests.operations.helpers import fleet, job_of, restored, run
from tests.rounds.bench import spec_of
from tests.seats.test_restored_rounds import with_a_saved_state
from tests.worker.hosts import serving

NODE = "--node", "a=127.0.0.1:7000"  # never started


@pytest.fixture
def client():
    with (
        LocalCluster(nodes=1, shards=1) as one,
        fleet(one.profile("worker"), 1),
        th.connect(one.profile("admin")) as client,
    ):
        client.wait_for_workers(1, timeout=20)
        yield client


def around_the_jobs(client, before, after):
    def ask(call, reply):
        if not isinstance(call, ExportJobs):
            return client.call(call, reply)
        before()
        page = client.call(call, reply)
        after()
        return page

    return take.parts(ask)


def empty(path, shards=1, **head):
    file.write(path, [file.Head("c", shards, "today", **head)])
    return path


@pytest.mark.slow
def test_a_job_that_is_deleted_late_in_a_backup_is_left_out(client, tmp_path):
    job, _ = job_of(client, "deleted", 1), job_of(client, "kept", 1)
    file.write(tmp_path / "backup", around_the_jobs(client, lambda: job.submit(1).result(10), job.delete))
    assert [job.name for _, job in survey(tmp_path / "backup").jobs] == ["kept"]


@pytest.mark.slow
@pytest.mark.parametrize(("options", "value"), [((), 0), (("--same-workers",), 7)])
def test_states_that_an_old_backup_does_not_mark_are_named_or_handed_on(tmp_path, options, value):
    machine = with_a_saved_state().shards[1].machine
    job = rewound(machine, machine.jobs[1])
    job.queue[0].saved[0].made_by, job.queue[0].input = b"", values.encode(0)
    page = JobPage(
        shard=1, format=6, clock=machine.clock, keep_names=0, jobs=[encode(job)], index=1, last=1, done=True
    )
    file.write(tmp_path / "backup", [file.Head("c", 1, "today"), page])
    said = run("restore", tmp_path / "backup", tmp_path / "unused", *NODE, *options)
    assert ("--same-workers" in said) == (not options)
    with restored(tmp_path / "backup", tmp_path / "new", *options, names="x") as new:
        new.start()
        worker = th.Worker(new.profile("worker"))
        worker.handler("h", version="v1")(lambda task: task.saved or 0)
        with serving(worker), th.connect(new.profile()) as again:
            assert again.job(job.name).submit(0, key="k").result(30).value == value


@pytest.mark.slow
def test_a_key_that_is_replaced_before_its_record_is_read_keeps_its_round(client, tmp_path):
    job = job_of(client, "j", 1)

    def grade(value):
        job.submit(value, key="k", replace=True).result(10)

    file.write(tmp_path / "backup", around_the_jobs(client, lambda: grade(1), lambda: grade(2)))
    with restored(tmp_path / "backup", tmp_path / "new", names="x") as new:
        new.start()
        with th.connect(new.profile()) as again:
            seal = again.job("j").submit(1, key="k").result(10)
            assert (seal.round, seal.value, again.job("j").info().submitted) == (1, 1, 1)


@pytest.mark.slow
def test_a_backup_ends_though_the_shard_writes_more_for_each_page_that_is_read(client, tmp_path):
    job, pages = job_of(client, "j", 1, aggregate=th.Collect()), itertools.count()

    def ask(call, reply):
        if isinstance(call, ExportHistory) and not getattr(call, "only_replacements", False):
            assert next(pages) < 40
            page = client.call(call, reply)
            job.submit("x" * 1000).result(10)
            return replace(page, done=False)
        return client.call(call, reply)

    job.submit("x").result(10)
    file.write(tmp_path / "backup", take.parts(ask))
    contents = survey(tmp_path / "backup")
    assert contents.jobs[0][1].sealed > 1 and not contents.holes


@pytest.mark.slow
def test_a_check_fails_a_backup_that_lacks_seals(client, tmp_path):
    job_of(client, "j", 1).submit(1).result(10)
    head, *parts = take.parts(client.call)
    has_seal = [isinstance(p, HistoryPage) and any(is_seal(r.key) for r in p.records) for p in parts]
    spoilt = [part for part, is_lost in zip(parts, has_seal, strict=True) if not is_lost]
    file.write(tmp_path / "new", [head, *spoilt])
    assert "lacks part of the history" in run("backup", "--check", tmp_path / "new", status=1)
    older = [replace(head, ends_with_ids=False), *(part for part in spoilt if not isinstance(part, JobIds))]
    file.write(tmp_path / "old", older)
    assert "'j' lacks 1 of its 1 seal" in run("backup", "--check", tmp_path / "old", status=1)
    assert "'j' lacks 1" in run("restore", tmp_path / "old", tmp_path / "rest", *NODE)
    assert head.fixed_shards


def test_a_cluster_that_does_not_answer_is_named_as_the_cause(tmp_path):
    def ask(call, reply):
        raise TimeoutError("shard 2 has no leader")

    with pytest.raises(th.Unavailable, match="shard 2 has no leader"):
        file.write(tmp_path / "backup", take.parts(ask))
    assert not list(tmp_path.iterdir())


def test_a_restore_removes_the_draft_of_one_that_was_killed(tmp_path):
    draft = tmp_path / "new/.restore.abc.partial"
    (draft / "a").mkdir(parents=True)
    run("restore", empty(tmp_path / "backup"), tmp_path / "new", *NODE)
    assert not draft.exists() and load_node(tmp_path / "new/a")


@pytest.mark.parametrize("fixed", [True, False])
def test_a_restore_keeps_a_fixed_number_of_shards_and_takes_replicas(tmp_path, fixed):
    nodes = [f"--node={name}=127.0.0.1:{7000 + 20 * at}" for at, name in enumerate("abcde")]
    run("restore", empty(tmp_path / "backup", fixed_shards=fixed), tmp_path / "new", *nodes, "--replicas", 3)
    view = load_node(tmp_path / "new/a").view()
    assert (view.shards, list(map(len, view.groups))) == (1 if fixed else None, [3, 3])


@pytest.mark.slow
def test_a_restore_needs_fewer_files_than_there_are_shards(tmp_path):
    subprocess.run(
        [
            sys.executable,
            "-m",
            "tallyhouse",
            "restore",
            empty(tmp_path / "backup", 40),
            tmp_path / "new",
            *NODE,
        ],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (32, 32)),
        check=True,
        timeout=60,
    )
    assert len(load_node(tmp_path / "new/a").view().groups) == 41


@pytest.mark.slow
def test_a_key_that_is_replaced_during_a_backup_does_not_go_back_to_its_open_draft(tmp_path):
    async def slow_on_the_draft(task):
        await asyncio.sleep(150 * (task.input == 1))
        return task.input

    def replace_with(value):
        return job.submit(value, key="k", replace=True).result(30, ordered=False)

    with (
        LocalCluster(nodes=1, shards=1) as one,
        fleet(one.profile("worker"), 1, handler=slow_on_the_draft),
        th.connect(one.profile("admin")) as client,
    ):
        client.wait_for_workers(1, timeout=20)
        job = job_of(client, "j", 1, deadline=200)
        job.submit(1, key="k"), replace_with(2)
        file.write(tmp_path / "backup", around_the_jobs(client, lambda: replace_with(3), lambda: None))
    with restored(tmp_path / "backup", tmp_path / "new", names="x") as new, fleet(new.profile("worker"), 1):
        new.start()
        with th.connect(new.profile()) as client:
            job = client.job("j")
            assert job.submit(2, key="k").round == 2
            assert [job.seal(1, timeout=30).value, job.seal(key="k").value] == [1, 2]
            assert (job.submit(1, key="k").round, job.info().submitted) == (1, 2)


def test_followers_are_left_out_with_a_source_whose_name_was_used_again(tmp_path):
    def page(shard, *jobs):
        stored = [encode(job) for job in jobs]
        return JobPage(shard=shard, format=10, clock=0, keep_names=0, jobs=stored, index=1, last=9, done=True)

    old, new = Jobs(lambda *_: None), Jobs(lambda *_: None)
    old.follow_format(10), new.follow_format(10)
    for id, name, source in (1, "drafts", None), (2, "best", "drafts"), (3, "last", "best"):
        old.create(CreateJob(job=id, name=name, spec=spec_of(source=source)), 0.0)
    new.create(CreateJob(job=4, name="drafts", spec=spec_of()), 0.0)
    parts = [file.Head("c", 2, "today"), page(1, *old.values()), page(2, *new.values())]
    file.write(tmp_path / "backup", parts)
    assert [job.id for _, job in survey(tmp_path / "backup").jobs] == [4]
