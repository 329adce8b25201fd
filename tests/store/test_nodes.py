"""Real nodes, with a folder and with S3."""

import asyncio
import os
import shutil
import socket
from contextlib import contextmanager, suppress
from types import SimpleNamespace

import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.backup import file, take
from tallyhouse.backup.objects import with_objects
from tallyhouse.backup.survey import survey
from tallyhouse.config.profile import load_profile
from tallyhouse.config.store import BESIDE_NODES
from tallyhouse.errors import Expired, NotFound, TooLarge, Unauthorized, Unavailable
from tallyhouse.node.local import LocalCluster
from tallyhouse.store.moving import copy_missing
from tallyhouse.store.opening import open_for_copying
from tallyhouse.store.tenancy import Tenancy, check_followed
from tallyhouse.transfers.store import Nodes
from tallyhouse.wire import objects
from tallyhouse.wire.objects import Reference
from tests.operations.helpers import fleet, job_of, restored, run, status_of
from tests.store.helpers import PATIENCE_S, Caller
from tests.transfers.rig import blob_of
from tests.worker.hosts import eventually, serving

pytestmark = pytest.mark.slow

DATA = os.urandom(3_000_000)
PLAIN = {"aggregate": th.Collect(), "deadline": 20, "late_window": 0}


async def count(task):
    return len(task.input)


@contextmanager
def running(folder, store=BESIDE_NODES, **options):
    with (
        LocalCluster(folder, shards=1, gateways=1, store=store, **options) as cluster,
        th.connect(cluster.profile("client")) as client,
    ):
        yield cluster, client


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with running(tmp_path_factory.mktemp("store")) as both:
        yield both


def soon(condition):
    return eventually(condition, PATIENCE_S)


def files_of(cluster, job):
    return sorted(cluster.dir.glob(f"store/*/1/{job.id}/*"))


def profile_for(cluster, name, role, *options):
    path = cluster.dir / f"{name}.toml"
    run("token", "issue", role, "--id", name, "--out", path, "--profile", cluster.profile("admin"), *options)
    return path


def check_life(cluster, client):
    """An object is written once, outlives its nodes, and goes with its seal or its job."""
    kept, brief = job_of(client, "kept", 1, **PLAIN), job_of(client, "brief", 1, keep=3, **PLAIN)
    callers = {job: Caller(cluster, job) for job in (kept, brief)}
    target = callers[kept].begin(DATA)
    with pytest.raises(NotFound, match="not in the store"):
        callers[kept].confirm(target.reference)
    with pytest.raises(Expired, match="never confirmed"):
        kept.submit(blob_of(target.reference))
    assert callers[kept].send("PUT", target.url, DATA)[0] == 200
    callers[kept].confirm(target.reference)
    callers[kept].send("PUT", target.url, bytes(len(DATA)))
    callers[kept].confirm(target.reference)
    passing = callers[brief].upload(DATA)
    with fleet(cluster.profile("worker"), 1, handler=count):
        for job, reference in (kept, target.reference), (brief, passing):
            assert job.submit(reference).result(PATIENCE_S).status == "complete"
        soon(lambda: callers[brief].read(passing) is None)
        with pytest.raises(Expired, match="has been swept"):
            brief.submit(blob_of(passing))
        for name in cluster.names:
            cluster.restart(name)
        cluster.wait()
        assert [Caller(cluster, kept, name).read(target.reference) for name in cluster.names] == [DATA] * 3
        assert kept.submit(target.reference).result(PATIENCE_S).status == "complete"
    url = callers[kept].url_of(target.reference)
    kept.delete()
    soon(lambda: callers[kept].send("GET", url)[0] == 404)


def test_the_life_of_an_object_in_a_folder(tmp_path):
    with running(tmp_path) as (cluster, client):
        check_life(cluster, client)
        assert "A folder is one copy" in run("status", "--profile", cluster.profile("admin"))
        assert not [path for path in tmp_path.glob("store/*/**/*") if path.is_file()]


def test_the_life_of_an_object_in_s3_through_an_outage_and_a_restore(tmp_path, s3):
    with running(tmp_path / "old", s3.url) as (cluster, client):
        check_life(cluster, client)
        caller = Caller(cluster, job := job_of(client, "job", 1, **PLAIN))
        reference, unconfirmed = caller.upload(DATA, is_shared=True), caller.begin(DATA)
        assert caller.send("PUT", unconfirmed.url, DATA[1:])[0] == 200
        with pytest.raises(NotFound, match="2,999,999 bytes"):
            caller.confirm(unconfirmed.reference)
        url = caller.url_of(reference)
        assert caller.send("GET", url.replace(f"/1/{job.id}/", "/1/1/"))[0] == 403
        run("backup", tmp_path / "backup", "--profile", cluster.profile("admin"))
        with restored(tmp_path / "backup", tmp_path / "new", "--store", s3.url) as new:
            new.start()
            assert Caller(new, job).read(reference) == DATA
        s3.kill()
        soon(lambda: "out of reach" in status_of(cluster)["store_alarm"])
        with pytest.raises(Unavailable, match="out of reach"):
            caller.call_once(objects.CONFIRMATIONS, references=[reference])
        with fleet(cluster.profile("worker"), 1, handler=count):
            assert job.submit("small").result(PATIENCE_S).status == "complete"


def test_only_a_jobs_team_gets_its_urls(shared):
    cluster, client = shared
    job, other = (job_of(client, name, 1, **PLAIN) for name in ("mine", "other"))
    reference = Caller(cluster, job).upload(b"secret")
    assert Caller(cluster, job, profile="reader").read(reference) == b"secret"
    assert Caller(cluster, job, profile="admin").read(reference) == b"secret"
    with pytest.raises(Unauthorized, match="role"):
        Caller(cluster, job, profile="reader").begin(b"x")
    with pytest.raises(Unauthorized, match="role"):
        Caller(cluster, job, profile="worker").read(reference)
    with pytest.raises(NotFound, match="does not exist"):
        Caller(cluster, job, profile=profile_for(cluster, "rival", "submitter", "--team", "b")).read(
            reference
        )
    with pytest.raises(NotFound, match="another job's"):
        Caller(cluster, other).read(reference)
    with pytest.raises(NotFound, match="another job's"):
        other.submit(blob_of(reference))
    with pytest.raises(th.Invalid, match="a new job"):
        job_of(client, "standing", 1, every=1, input=blob_of(reference), **PLAIN)
    renamed = Reference.unpack(reference)._replace(job=other.id).pack()
    assert Caller(cluster, other).read(renamed) is None

    gone = Caller(cluster, job, profile=profile_for(cluster, "gone", "submitter"))
    assert gone.read(reference) == b"secret"
    run("token", "revoke", "gone", "--profile", cluster.profile("admin"))

    def is_refused():
        try:
            gone.url_of(reference)
        except Unauthorized:
            return True

    soon(is_refused)


def test_a_ticket_gives_one_worker_one_jobs_objects_and_its_result_pins_them(shared):
    cluster, client = shared
    job, other = (job_of(client, name, 1, keep=3600, **PLAIN) for name in ("ticket", "beside"))
    given, foreign = Caller(cluster, job).upload(b"given"), Caller(cluster, other).upload(b"foreign")
    worker, seen = th.Worker(cluster.profile("worker")), {}

    @worker.handler("h")
    def handle(task):
        access = {"ticket": task.ticket, "identity": worker._session._core.hello.identity}
        seen["caller"] = caller = Caller(cluster, profile="worker", **access)
        seen["unused"] = caller.upload(b"unused")
        return caller.upload(caller.read(task.input) * 2)

    with serving(worker):
        (made,) = (each.item for each in job.submit(given).result(PATIENCE_S).value)
    caller = seen["caller"]
    soon(lambda: caller.read(seen["unused"]) is None)
    assert Caller(cluster, job).read(made) == b"givengiven"
    with pytest.raises(Expired, match="no more results"):
        caller.begin(b"too late")
    with pytest.raises(NotFound, match="another job's"):
        caller.read(foreign)
    caller.access["ticket"] = other.id.to_bytes(4, "little") + caller.access["ticket"][4:]
    with pytest.raises(Unauthorized, match="not offered"):
        caller.read(foreign)


def test_a_url_is_good_for_one_method_object_and_size(shared):
    cluster, client = shared
    caller = Caller(cluster, job := job_of(client, "urls", 1, **PLAIN))
    target, other = caller.begin(b"12345"), caller.begin(b"12345")
    path, query = target.url.split("?")
    assert caller.send("GET", target.url)[0] == 403
    assert caller.send("PUT", caller.url_of(target.reference), b"")[0] == 403
    assert caller.send("PUT", f"{other.url.split('?')[0]}?{query}", b"12345")[0] == 403
    assert caller.send("PUT", target.url.replace("size=5", "size=6"), b"123456")[0] == 403
    assert caller.send("PUT", f"{path}/../../../../x?{query}", b"12345")[0] == 403
    assert caller.send("PUT", target.url, b"123456")[0] == 400
    assert not files_of(cluster, job)
    assert [caller.send("PUT", target.url, data)[0] for data in (b"12345", b"54321")] == [200, 412]
    assert caller.read(target.reference) == b"12345"
    assert caller.read(caller.upload(b"")) == b""
    with pytest.raises(TooLarge, match="2,147,483,648"):
        caller.call(objects.UPLOADS, contents=[{"size": limits.OBJECT_BYTES + 1, "sha256": bytes(32)}])


def test_an_upload_that_is_cut_off_leaves_nothing(shared):
    cluster, client = shared
    caller = Caller(cluster, job := job_of(client, "cut", 1, **PLAIN))
    target = caller.begin(DATA)
    with socket.create_connection(caller.where) as cut:
        head = f"PUT {target.url} HTTP/1.1\r\nHost: a\r\nContent-Length: {len(DATA)}\r\n\r\n"
        cut.sendall(head.encode() + DATA[:-1])
        soon(lambda: files_of(cluster, job))
        with pytest.raises(NotFound):
            caller.confirm(target.reference)
    soon(lambda: not files_of(cluster, job))


def test_a_folder_that_has_gone_is_an_outage_and_no_loss(shared):
    cluster, client = shared
    caller = Caller(cluster, job_of(client, "outage", 1, **PLAIN))
    url = caller.url_of(reference := caller.upload(b"data"))
    (cluster.dir / "store").rename(cluster.dir / "away")
    try:
        assert caller.send("GET", url)[0] == 503
        with pytest.raises(Unavailable, match="cannot use the store"):
            caller.call_once(objects.UPLOADS, contents=[objects.Content(1, bytes(32))])
        soon(lambda: "cannot use the store" in run("status", "--profile", cluster.profile("admin")))
    finally:
        (cluster.dir / "away").rename(cluster.dir / "store")
    assert caller.read(reference) == b"data"
    soon(lambda: "ALARM" not in run("status", "--profile", cluster.profile("admin")))


def test_a_backup_has_its_own_copies_and_says_if_it_lacks_one(tmp_path):
    with running(tmp_path / "old") as (cluster, client):
        caller, admin = Caller(cluster, job := job_of(client, "job", 1, **PLAIN)), cluster.profile("admin")
        sealed, queued = caller.upload(DATA * 2, is_shared=True), caller.upload(b"queued")
        with fleet(cluster.profile("worker"), 1, handler=count):
            job.submit(sealed).result(PATIENCE_S)
        job.pause()
        job.submit(queued)
        caller.begin(b"abandoned")
        assert "is whole" in run("backup", tmp_path / "whole", "--profile", admin)
        damaged = max(files_of(cluster, job), key=lambda path: path.stat().st_size)
        damaged.write_bytes(DATA[::-1] * 2)
        assert "lacks 1 stored object" in run("backup", tmp_path / "holed", "--profile", admin, status=1)
    assert "--store" in run(
        "restore", tmp_path / "whole", tmp_path / "bare", "--node=a=127.0.0.1:7000", status=1
    )
    with restored(tmp_path / "whole", tmp_path / "new", "--store", tmp_path / "second") as new:
        new.start()
        with th.connect(new.profile("client")) as client, fleet(new.profile("worker"), 1, handler=count):
            job = client.job("job")
            job.resume()
            assert job.submit(sealed).result(PATIENCE_S).round == 3
            caller = Caller(new, job)
            assert (caller.read(sealed), caller.read(queued)) == (DATA * 2, b"queued")


def test_a_backup_is_whole_though_its_jobs_are_deleted_before_it_copies_their_objects(tmp_path):
    with running(tmp_path / "cluster") as (cluster, client):
        source = job_of(client, "source", 1, **PLAIN)
        follower = job_of(client, "follower", 1, source=source, **PLAIN)
        reference = Caller(cluster, source, "a").upload(b"data")
        with fleet(cluster.profile("worker"), 1, handler=count):
            source.submit(reference).result(PATIENCE_S)
            follower.seal(1, timeout=PATIENCE_S)
        admin = load_profile(cluster.profile("admin"))
        stranger = Nodes.of(admin, lambda: {"b": admin.nodes["b"]})  # it has never been asked about them

        def parts():
            yield from take.parts(backing.call)
            follower.delete()
            source.delete()

        with th.connect(cluster.profile("admin")) as backing:
            file.write(tmp_path / "backup", with_objects(parts(), backing.call, stranger, tmp_path, 1e9))
    contents = survey(tmp_path / "backup")
    assert (len(contents.jobs), contents.objects, contents.holes) == (2, {reference}, [])


def test_a_running_cluster_is_given_a_store(tmp_path):
    with running(tmp_path / "cluster", "") as (cluster, client):
        caller = Caller(cluster, job_of(client, "job", 1, **PLAIN))
        with pytest.raises(TooLarge, match="--store"):
            caller.begin(b"data")
        setting = "cluster", "set", "--profile", cluster.profile("admin"), "--store"
        assert "one copy" in run(*setting, tmp_path / "first")

        def upload():
            with suppress(TooLarge):
                return caller.upload(b"data")

        reference = soon(upload)
        assert "--store-moved" in run(*setting, tmp_path / "second", status=1)
        (tmp_path / "first").rename(tmp_path / "second")
        run(*setting, tmp_path / "second", "--store-moved")
        soon(lambda: caller.send("GET", caller.url_of(reference)) == (200, b"data"))


def test_a_bare_mount_point_is_an_outage_even_for_one_node_that_restarts(tmp_path):
    store = tmp_path / "store"
    with running(tmp_path / "cluster", str(store), nodes=1) as (cluster, client):
        job = job_of(client, "job", 1, **PLAIN)
        reference = Caller(cluster, job).upload(b"data")
        soon(cluster.config("a").store_tenancy.exists)
        cluster.kill("a")
        store.rename(tmp_path / "disk"), store.mkdir()
        cluster.start()
        soon(lambda: "has lost its mark" in status_of(cluster)["store_alarm"])
        caller = Caller(cluster, job)
        with pytest.raises(Unavailable):
            caller.begin(b"more")
        store.rmdir(), (tmp_path / "disk").rename(store)
        soon(lambda: caller.send("GET", caller.url_of(reference)) == (200, b"data"))


def test_a_store_that_the_cluster_was_founded_with_moves_with_what_came_after_its_copy(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    with running(tmp_path / "cluster", str(old), nodes=1) as (cluster, client):
        caller = Caller(cluster, job_of(client, "job", 1, **PLAIN))
        caller.upload(b"before")
        shutil.copytree(old, new)
        reference = caller.upload(b"after")
        move = "cluster", "set", "--profile", cluster.profile("admin"), "--store", new, "--store-moved"
        assert "Copied 1 object" in run(*move)
        shutil.rmtree(old)
        soon(lambda: caller.send("GET", caller.url_of(reference)) == (200, b"after"))


def test_a_node_with_its_own_name_for_a_store_that_has_moved_has_an_alarm():
    config, last = SimpleNamespace(name="a", settings=SimpleNamespace(store="/mnt")), Tenancy("/old", "/mnt")
    check_followed(config, last, last)
    check_followed(config, last, Tenancy("/new", "/other"))
    with pytest.raises(Unavailable, match="still names /mnt"):
        check_followed(config, last, Tenancy("/new", "/mnt"))


def test_a_follower_reads_its_sources_objects_and_keeps_them_past_its_seals(shared):
    cluster, client = shared
    source, other = (job_of(client, name, 1, keep=3, **PLAIN) for name in ("source", "unrelated"))
    follower = job_of(client, "follower", 1, source=source, keep_inputs=True, **PLAIN)
    follower.pause()
    owner = Caller(cluster, source)
    reference, witness = owner.upload(b"draft"), Caller(cluster, other).upload(b"witness")
    with fleet(cluster.profile("worker"), 1, handler=count):
        source.submit(reference, key="k").result(PATIENCE_S)
        other.submit(witness).result(PATIENCE_S)
        soon(lambda: Caller(cluster, other).read(witness) is None)
        follower.resume()
        assert follower.seal(1, timeout=PATIENCE_S).status == "complete"
        source.submit(later := owner.upload(b"later"), key="later").result(PATIENCE_S)
        follower.seal(2, timeout=PATIENCE_S)
    run("job", "trim", "follower", "--before-round", 2, "--yes", "--profile", cluster.profile("admin"))
    soon(lambda: owner.read(reference) is None)
    assert Caller(cluster, follower).read(later) == b"later"
    with pytest.raises(NotFound, match="another job's"):
        owner.read(Caller(cluster, follower).upload(b"its own"))
    follower.delete()
    soon(lambda: owner.read(later) is None)


def test_a_trim_removes_the_objects_of_its_rounds_and_no_others(shared):
    cluster, client = shared
    caller = Caller(cluster, job := job_of(client, "trimmed", 1, keep_inputs=True, **PLAIN))
    old, both, new = (caller.upload(data, is_shared=True) for data in (b"old", b"both", b"new"))
    with fleet(cluster.profile("worker"), 1, handler=count):
        for references in [old, both], [both, new]:
            job.submit(references).result(PATIENCE_S)
    run("job", "trim", "trimmed", "--before-round", 2, "--yes", "--profile", cluster.profile("admin"))
    soon(lambda: caller.read(old) is None)
    assert [caller.read(both), caller.read(new)] == [b"both", b"new"]


def test_objects_move_to_a_bucket_and_back(tmp_path, s3):
    for name in "first", "last":
        (tmp_path / name).mkdir()
    first, bucket, last = (
        open_for_copying(str(each), "c") for each in (tmp_path / "first", s3.url, tmp_path / "last")
    )
    first.write(path := f"1/2/{'ab' * 16}", [DATA])
    assert [asyncio.run(copy_missing(*pair, [1])) for pair in [(first, bucket), (bucket, last)] * 2] == [
        1,
        1,
        0,
        0,
    ]
    assert b"".join(last.read(path)) == DATA
    with pytest.raises(NotFound):
        bucket.read("1/2/absent")
