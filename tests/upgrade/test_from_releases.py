"""What each release stored opens whole. `make_sample.py` says what a sample holds, and how it was made."""

import contextlib
import re
import shutil
import tarfile
import time
from pathlib import Path

import pytest
from msgspec.msgpack import decode

import tallyhouse as th
from tallyhouse.model.seal import digest_of
from tallyhouse.node.local import LocalCluster
from tallyhouse.replica.anchor import boot_id
from tallyhouse.rounds.replicated import records, snapshot
from tallyhouse.rounds.replicated.entry import decode_entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.wire.mesh import round_key
from tests.cli.test_admin import serving as nodes_serving
from tests.cli.test_admin import wait_for_status
from tests.operations.helpers import reserved, restored, run
from tests.promises.by_hand import ByHand
from tests.upgrade import summary
from tests.worker.hosts import eventually, serving

RELEASES = "0.1.0", "cf1cad2", "a7829e1", "5c343fb", "59d82e2", "72387eaa", "4dc047fa", "5263bd40", "9529480a"
RELEASES += ("b94ee5f1",)
WAIT_S = 30

pytestmark = [pytest.mark.slow, pytest.mark.timeout(240)]


def in_turn(release):
    """Its sample is unpacked once, and no two clusters with its id run at once."""
    return pytest.param(release, marks=pytest.mark.xdist_group(f"upgrade-{release}"))


@pytest.fixture(scope="module", params=[in_turn(release) for release in RELEASES])
def release(request):
    return request.param


@pytest.fixture(scope="module")
def sample(release, tmp_path_factory):
    folder = tmp_path_factory.mktemp("sample")
    with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz")) as archive:
        archive.extractall(folder)
    yield folder
    shutil.rmtree(folder)  # up to 220 MB, nearly all zeros


@pytest.fixture(scope="module")
def expected(release, sample):
    told = decode((sample / "expected.msgpack").read_bytes())
    for round_ in told["state"]["rounds"].values():
        round_.pop("mixed", None)  # every round now has the check that this turned on
    return told | {"release": release}


def set_boot(path, has_rebooted):
    """Make a replica's clock file that of another boot, or of this one a moment ago."""
    version, *fields = path.read_text().split()
    if version != "1":  # which names no boot
        owner = fields[:1] if int(version) > 3 else []
        _, clock, _, *rest = fields[len(owner) : len(fields) // 2]
        boot, offset = boot_id()[::-1] if has_rebooted else boot_id(), float(clock) - time.monotonic()
        path.write_text(" ".join([version, *[*owner, boot, clock, str(offset), *rest] * 2]))


@pytest.fixture(params=["rebooted", "same boot"])
def upgraded(sample, tmp_path, request):
    root = shutil.copytree(sample / "cluster", tmp_path / "cluster")
    with started(root, request.param == "rebooted") as cluster:
        yield cluster


@contextlib.contextmanager
def started(root, has_rebooted):
    """A sample's nodes, started by this release on ports that are free now."""
    for path in root.glob("*/data/clock-*"):
        set_boot(path, has_rebooted)
    with reserved("abc") as addresses:
        for path in root.rglob("*.toml"):
            text = path.read_text()
            for name, address in addresses.items():
                text = re.sub(rf'(?m)^{name} = ".*"$', f'{name} = "{address}"', text)
            path.write_text('marks = "marks"\n' + text if path.name == "node.toml" else text)
        with LocalCluster(root) as cluster:
            yield cluster
    for logs in root.glob("*/data/group-1"):
        shutil.rmtree(logs)


@contextlib.contextmanager
def new_workers(cluster, handler, version=None):
    async def grade(task):
        if handler == "measure":
            return len(task.input)
        if handler == "never_finish":
            return 10 if task.saved == {"seat": 0} else 0
        return task.input["grade"] if handler == "grade" else 1

    workers = [th.Worker(cluster.profile("worker"), name=f"new{n}", slots=100) for n in range(3)]
    for worker in workers:
        worker.handler(handler, version=version)(grade)
    with serving(*workers), th.connect(cluster.profile()) as client:
        client.wait_for_workers(3, handler=handler, timeout=WAIT_S)
        yield


def replay(machine, entries):
    decoded = [decode_entry(entry.data) for entry in entries if entry.data]
    answers = [list(map(summary.answer_of, machine.apply(entry))) for entry in decoded]
    return answers, summary.records_of(machine, records.seal_decoder)


def test_the_whole_log_replays_as_its_release_applied_it(sample, expected):
    stored, machine = summary.stored_by(sample / "cluster" / "c", expected["cluster"]), Machine()
    assert stored.snapshot is None
    answers, history = replay(machine, stored.entries)
    assert answers == expected["answers"]
    assert history == expected["records"]
    assert summary.state_of(machine) == expected["state"]
    assert summary.state_of(snapshot.restore(snapshot.capture(machine)())) == expected["state"]


def test_a_snapshot_and_the_log_after_it_give_the_same_state(release, sample, expected):
    stored = summary.stored_by(sample / "cluster" / "a", expected["cluster"])
    machine = snapshot.restore(stored.snapshot.data)
    answers, history = replay(machine, stored.entries)
    assert answers == expected["answers"][-len(answers) :]
    assert history == expected["records"][-len(history) :]
    assert summary.state_of(machine) == expected["state"]

    entries = [decode_entry(entry.data) for entry in stored.entries if entry.data]
    refusals = {answer for some in answers for answer in some}
    assert any(entry.seats for entry in entries) and "Conflict" in refusals
    if release == "0.1.0":
        assert any(entry.mixed for entry in entries) and refusals >= {"JobClosed", "Overloaded", "TooLarge"}


def check_old_seals(cluster, expected, tmp_path):
    for node in cluster.names:
        with th.connect(cluster.profile(), node=node) as client:
            assert sorted(job.name for job in client.jobs()) == sorted(expected["seals"])
            for name, seals in expected["seals"].items():
                assert summary.seals_of(client.job(name), len(seals)) == seals
    with th.connect(cluster.profile()) as client:
        for seal in client.job("graded").seals(follow=False):
            assert digest_of(seal.record) == seal.record.digest
        assert client.job("graded").seal(1).values() == [2, 2, 2]
    (tmp_path / "export").write_text(run("job", "export", "graded", "--profile", cluster.profile()))
    assert "and 0 failed" in run("verify", tmp_path / "export")


def check_old_keys(client, expected):
    for name in "graded", "pinned", "retired":
        job = client.job(name)
        for seal in expected["seals"][name]:
            if seal["key"] in ("first", "second"):
                for asked in {"reasoning": seal["key"], "grade": 2}, {"grade": 2, "reasoning": seal["key"]}:
                    assert job.submit(asked, key=seal["key"]).round == seal["round"]
                with pytest.raises(th.Conflict):
                    job.submit({"grade": 9}, key=seal["key"])
        assert job.info().submitted == len(expected["seals"][name])


def check_old_keys_belong_to_their_version(client, expected):
    job, old = client.job("pinned"), next(s for s in expected["seals"]["pinned"] if s["key"] == "first")
    asked = {"reasoning": "first", "grade": 2}
    assert job.submit(asked, key="first", retry=True).round == job.seal(key="first").round == old["round"]
    job.update(version="a later one")
    assert job.submit(asked, key="first").round == len(expected["seals"]["pinned"]) + 1
    eventually(lambda: job.info().opened == job.info().submitted, WAIT_S)  # or it takes the next setting
    job.update(version="1", needs=["a tag"])
    assert job.submit(asked, key="first").round == len(expected["seals"]["pinned"]) + 2
    eventually(lambda: job.info().opened == job.info().submitted, WAIT_S)
    job.update(needs=[])
    assert job.submit(asked, key="first").round == old["round"]


def check_old_drivers_attach(client, expected):
    close = "quorum" if expected["release"] in ("0.1.0", "cf1cad2") else "auto"  # the default of its day
    usual = {"handler": "grade", "aggregate": th.Sum(), "fanout": 3, "quorum": 1, "deadline": 5}
    spec = client.job("graded", **usual, keep_values=True).spec
    assert (spec.close, spec.keep_contributors) == (close, None)
    if "voted" in expected["seals"]:
        job = client.job("voted", **usual | {"aggregate": th.Vote()})
        assert job.spec.close == close
        assert job.submit({"grade": "pass"}, key="key").result(WAIT_S).value.winner == "pass"


def check_work_goes_on(cluster, client):
    with new_workers(cluster, "grade", "1"):
        graded = client.job("graded").map({"first": {"reasoning": "first", "grade": 2}})
        assert [(seal.round, seal.reused) for seal in graded] == [(1, True)]
        queued = client.job("queued")
        assert queued.submit({"reasoning": "second", "grade": 4}, key="second").round == 3
        queued.resume()
        seals = [queued.seal(number, timeout=WAIT_S) for number in range(1, 5)]
        assert [(s.key, s.value) for s in seals] == [("first", 12), (None, 15), ("second", 12), (None, 15)]
        periodic = client.job("periodic")
        later = periodic.seals(after=periodic.info().opened, timeout=WAIT_S)
        whole = next(seal for seal in later if seal.status == "complete")
        assert (whole.fresh, whole.value) == (3, 3 + whole.late)
    with new_workers(cluster, "later"):
        many = client.job("many")
        many.seal(260, timeout=WAIT_S)
        assert [(s.key, s.value) for s in many.seals(follow=False)] == [(str(n), 1) for n in range(260)]


def check_queue_on_disk(cluster, client, expected):
    if "spooled" in expected["seals"]:
        with new_workers(cluster, "measure"):
            job = client.job("spooled")
            job.resume()
            job.seal(70, timeout=2 * WAIT_S)
            sizes = [(seal.key, seal.value) for seal in job.seals(follow=False)]
            assert sizes == [(str(number), 1_000_000 + number) for number in range(70)]


def check_unfinished_work(cluster, client, expected):
    """What `make_sample.leave_unfinished` left, before the snapshot and after it."""
    if "trial-first" not in expected["seals"]:
        return

    def both(name):
        return [client.job(f"{name}-{half}") for half in ("first", "second")]

    def grades(job, count):
        seals = [job.seal(number, timeout=WAIT_S) for number in range(1, count + 1)]
        assert job.info().submitted == count
        return [(seal.key, seal.value, seal.version) for seal in seals]

    with new_workers(cluster, "comes-later", "1"):
        for job in both("waiting"):
            job.resume()
            assert grades(job, 3) == [(key, 1, "1") for key in ("unchosen", "unchosen too", "chosen")]
    for job in both("trial"):
        first = round_key(expected["state"]["jobs"][job.name]["counts"][0], 1)
        tried = expected["state"]["rounds"][first]["offered"][-1]
        with new_workers(cluster, "rival", tried):
            assert grades(job, 12) == [(str(number), 1, tried) for number in range(12)]
    with new_workers(cluster, "never_finish"):
        for job in both("saved"):
            assert grades(job, 1) == [("0", 10, None)] and job.info().spent == {"usd": 0.5}
    with new_workers(cluster, "pay"):
        for job in both("budgeted"):
            assert (job.info().opened, job.info().spent) == (2, {"usd": 2})
            job.update(budget={"usd": 3})
            assert grades(job, 3) == [(key, 1, None) for key in "012"]
    with new_workers(cluster, "be_refused_once"):
        for job in both("slowed"):
            job.resume()
        for job in both("slowed"):
            assert grades(job, 80) == [(str(number), 1, None) for number in range(80)]


def check_open_rounds(cluster, client, expected):
    for name, hands in expected["hands"].items():  # each worker comes back with the task that it had
        for role, (identity, ticket) in hands.items():
            with contextlib.closing(ByHand(cluster.profile("worker"), "no longer offered")) as hand:
                hand._identity = identity
                hand.connect("b")
                hand.answer(ticket, 10 if role == "answered" else 100)
                assert hand.outcome(ticket) == 1
        seal = client.job(name).submit("open", key="open").result(WAIT_S)
        assert (seal.round, seal.status, seal.value) == (1, "complete", 210)


def test_a_stopped_cluster_is_upgraded_and_goes_on(upgraded, expected, tmp_path):
    check_old_seals(upgraded, expected, tmp_path)
    with th.connect(upgraded.profile()) as client:
        check_old_keys(client, expected)
        check_old_drivers_attach(client, expected)
        check_old_keys_belong_to_their_version(client, expected)
        check_open_rounds(upgraded, client, expected)
        check_work_goes_on(upgraded, client)
        check_queue_on_disk(upgraded, client, expected)
        check_unfinished_work(upgraded, client, expected)


@pytest.mark.parametrize("release", [in_turn("0.1.0")], indirect=True)
@pytest.mark.parametrize("upgraded", ["same boot"], indirect=True)
def test_two_replicas_go_on_though_an_old_snapshot_left_out_what_the_log_has(upgraded, expected):
    wait_for_status(upgraded, nodes_serving("abc"))
    upgraded.terminate("a")
    with th.connect(upgraded.profile()) as client:
        check_open_rounds(upgraded, client, expected)


def test_a_backup_is_restored_and_goes_on(sample, expected, tmp_path):
    with restored(sample / "backup.thb", tmp_path / "new") as cluster:
        cluster.start()
        check_old_seals(cluster, expected, tmp_path)
        with th.connect(cluster.profile()) as client:
            check_old_keys(client, expected)
            check_old_drivers_attach(client, expected)
            with new_workers(cluster, "open-first"):
                seal = client.job("open-first").submit("open", key="open").result(WAIT_S)
                assert (seal.round, seal.status, seal.value) == (1, "complete", 3)
            check_work_goes_on(cluster, client)
            check_queue_on_disk(cluster, client, expected)
            check_unfinished_work(cluster, client, expected)
