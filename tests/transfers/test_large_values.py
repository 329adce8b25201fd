"""Large values on a real cluster, whose store is a folder."""

import asyncio
import json
import re
import sys
import time
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.backup.objects import with_objects
from tallyhouse.client.connection import Connection
from tallyhouse.client.stowing import Stower
from tallyhouse.config.profile import load_profile
from tallyhouse.transfers.store import StoreDown
from tests.client.test_examples import run as run_example
from tests.operations.helpers import job_of, run
from tests.tasks.test_kinds import way
from tests.transfers.handlers import KINDS, worker_of
from tests.transfers.rig import MB, digest, file_of, folder_of, items, noise, outage
from tests.web.api import JOB, ROUND, ROUNDS, Api
from tests.web.test_api import NEED_A_STORE
from tests.worker.hosts import eventually, program_of, serving

pytestmark = pytest.mark.slow

ONE = {"fanout": 1, "deadline": 60}


@pytest.mark.parametrize("is_relayed", [False, True], ids=["direct", "relayed"])
def test_each_kind_of_handler_takes_saves_and_gives_them(shared, client, tmp_path, cache, is_relayed):
    (tmp_path / "repo").write_bytes(repo := noise(3, 3 * MB))
    with (
        way(shared, tmp_path, is_relayed) as options,
        program_of(worker_of, shared.profile("worker"), "x", tags=[tag := f"t{is_relayed}"], **options),
        program_of(worker_of, shared.profile("worker"), "y", tags=[tag], **options),
    ):
        client.wait_for_workers(2, tags=[tag], timeout=120)
        for kind in KINDS:
            job = job_of(
                client, kind + tag, 1, handler=kind, aggregate=th.Collect(), deadline=120, needs=[tag]
            )
            blob = job.put(tmp_path / "repo")
            seal = job.submit({"log": noise(4, 2 * MB), "repo": blob}).result()
            assert seal.status == "complete", seal.explain()
            seen = [digest(noise(4, 2 * MB)), digest(noise(1, 2 * MB)), digest(repo)]
            assert items(seal.load()) == [
                {"seen": seen, "text": "é" * MB, "made": noise(2, MB), "repo": repo, "seat": 0}
            ]
            [held] = items(seal.value)
            assert (held["seen"], held["repo"], held["text"].load()) == (seen, blob, "é" * MB)
        eventually(lambda: not list((cache / "spool").iterdir()), 30)


def test_keys_compare_by_content_and_a_kept_input_is_read_back(crew):
    crew.hire(lambda task, _: len(task.input["log"]), 1)
    job = crew.job(th.Sum(), keep_inputs=True, **ONE)

    def rounds(size):
        inputs = {n: {"log": noise(n, size), "repo": job.put(b"the same")} for n in range(3)}
        return [(seal.round, seal.value, seal.load()) for seal in job.map(inputs)]

    assert rounds(2 * MB) == rounds(2 * MB) == [(n, 2 * MB, 2 * MB) for n in (1, 2, 3)]
    with pytest.raises(th.Conflict):
        rounds(2 * MB + 1)
    asked = job.seal(2).input()
    assert asked["log"] == noise(1, 2 * MB) and asked["repo"].read() == b"the same"
    assert job.enqueue({"queued": {"log": bytes(3 * MB)}}) == 1 and job.seal(key="queued").value == 3 * MB


def test_an_input_times_its_fan_out_is_not_capped_and_a_standing_one_may_be_large(crew):
    crew.hire(lambda task, _: len(task.input), 2)
    wide = crew.job(th.Sum(), fanout=2000, floor=0.0005, deadline=5)
    assert wide.submit(bytes(200_000)).result().value == 400_000
    periodic = crew.job(th.Sum(), fanout=1, every=0.5, deadline=30, input=bytes(2 * MB))
    assert periodic.seal(1).value == 2 * MB
    periodic.set_input(bytes(3 * MB))
    assert next(seal for seal in periodic.seals(timeout=60) if seal.value != 2 * MB).value == 3 * MB
    periodic.delete()


def test_the_next_driver_ends_a_creation_that_was_cut_short_and_changes_no_other(crew, client, monkeypatch):
    async def die(*_):
        raise ConnectionAbortedError

    crew.hire(lambda task, _: len(task.input), 1)
    definition = crew.definition(th.Sum(), **ONE, every=3600)
    with monkeypatch.context() as patched, pytest.raises(ConnectionAbortedError):
        patched.setattr(Stower, "standing", die)
        client.job("cut-short", input=bytes(2 * MB), **definition)
    client.job("whole", input=bytes(5), paused=True, **definition)
    cut_short, whole = (
        client.job(name, input=bytes(2 * MB), **definition) for name in ("cut-short", "whole")
    )
    assert whole.info().state == "paused"
    whole.resume(start_at=time.time())
    assert [job.seal(1, timeout=60).value for job in (cut_short, whole)] == [2 * MB, 5]


def test_an_http_batch_takes_large_inputs_beside_small_ones(shared, crew):
    crew.hire(lambda task, _: len(task.input), 1)
    job, sizes = crew.job(th.Sum(), **ONE), [2 * MB, 5, 3 * MB]
    rounds = [{"input": "t" * size, "key": str(size)} for size in sizes]
    for _ in range(2):
        assert Api(shared)("POST", JOB + "/batch", {"rounds": rounds}, job=job.name)["rounds"] == [1, 2, 3]
    assert [job.seal(number, timeout=60).value for number in (1, 2, 3)] == sizes


def test_a_model_is_averaged_without_the_bad_one_by_an_async_driver(shared, crew):
    def model(seat):
        return {"w": np.full((600, 1000), np.nan if seat == 2 else seat, "f4"), "n": np.array([seat])}

    crew.hire(lambda task, _: th.Weighted(model(task.seat), 1 + 2 * task.seat), 3)
    name = crew.job(th.TensorMean(like=model(0)), fanout=3, quorum=1, attempts=1, deadline=60).name

    async def drive():
        async with th.aio.connect(shared.profile()) as client:
            job = await client.job(name)
            assert await (await job.put(b"abc")).read() == b"abc"
            seal = await (await job.submit(0)).result()
            return seal, await seal.load()

    seal, mean = asyncio.run(drive())
    assert (seal.fresh, seal.record.failures) == (2, {"not_finite": 1})
    assert mean["w"].dtype == "f4" and (mean["w"] == 0.75).all() and mean["n"].tolist() == [1]


def test_a_result_that_must_reach_the_leader_is_too_large_and_its_round_is_not_complete(crew):
    crew.hire(lambda task, _: "x" * 2 * MB if task.seat == 0 else "yes", 4)
    seal = crew.job(th.Vote(), fanout=3, quorum=1, deadline=60).submit(0).result()
    assert (seal.status, seal.record.failures) == ("partial", {"too_large": 1})
    assert all(error.isprintable() for error in seal.record.errors)


def test_a_damaged_or_missing_object_is_an_error_and_never_a_value(shared, crew, tmp_path):
    crew.hire(lambda task, _: task.input.read() if task.input else noise(1, 2 * MB), 1)
    job = crew.job(th.Collect(), **ONE)
    seal = job.submit(None).result()
    [blob], profile = items(seal.value), ["--profile", shared.profile()]
    (export := tmp_path / "export").write_text(run("job", "export", job.name, *profile))
    assert "Of 1 stored value, 1 passed" in run("verify", export, "--stored", *profile)
    (path := file_of(shared, blob)).chmod(0o600)
    path.write_bytes(noise(2, 2 * MB))
    with pytest.raises(th.Damaged, match="damaged"):
        seal.load()
    assert "add --stored" in run("verify", export)
    assert "is damaged" in run("verify", export, "--stored", *profile, status=1)
    assert "is damaged" in job.submit(blob).result().record.errors[0]
    with pytest.raises(Exception, match="IncompleteRead"):
        Api(shared).open("GET", f"/v1/jobs/{job.name}/blobs/{blob.stub.payload().hex()}").read()
    path.unlink()
    with pytest.raises(th.Damaged, match="missing"):
        blob.path()


def test_an_outage_frees_the_slot_and_repeats_the_transfer_but_not_the_handler(shared, crew):
    calls, is_down = Counter(), []

    async def answer(task, _):
        calls[task.key] += 1
        while task.key == "upload" and not is_down:
            await asyncio.sleep(0.02)
        return bytes(2 * MB) if task.key == "upload" else len(task.input)

    crew.hire(answer, 1, slots=1)
    uploads, downloads, small = (crew.job(th.Collect(), fanout=1, deadline=180) for _ in range(3))
    downloads.pause()
    waiting = [downloads.submit(bytes(2 * MB), key="download"), uploads.submit("", key="upload")]
    eventually(lambda: calls["upload"], 60)
    with outage(shared):
        is_down.append(True)
        downloads.resume()
        eventually(lambda: downloads.info().opened, 60)
        assert items(small.submit("abc", key="small").result(120).value) == [3]
        assert not uploads.info().sealed and not downloads.info().sealed
        with th.connect(shared.profile(), timeout=1) as hasty, pytest.raises((th.Unavailable, TimeoutError)):
            hasty.job(small.name).submit(bytes(2 * MB))
    assert [items(each.result(120).load()) for each in waiting] == [[2 * MB], [bytes(2 * MB)]]
    assert calls == {"upload": 1, "download": 1, "small": 1}


def test_what_is_past_2_gib_or_is_another_jobs_is_refused(shared, crew, tmp_path):
    job, other = (crew.job(th.Sum(), **ONE) for _ in range(2))
    with (huge := tmp_path / "huge").open("wb") as file:
        file.truncate(2**31 + 1)
    before = len(list(folder_of(shared).rglob("*")))
    for refused in lambda: job.put(huge), lambda: job.submit(np.zeros(2**31 + 1, "u1")):
        with pytest.raises(th.TooLarge, match="2,147,483,648"):
            refused()
    assert len(list(folder_of(shared).rglob("*"))) <= before
    with pytest.raises(th.Invalid, match="Path"):
        job.put("a name")
    with pytest.raises(th.NotFound):
        other.submit(job.put(b"mine"))


def test_http_takes_and_gives_binary_bodies(shared, crew):
    async def answer(task, _):
        return {"repo": await task.input["repo"].read(), "text": task.input["text"]}

    crew.hire(answer, 1)
    api, name, repo = Api(shared), crew.job(th.Collect(), **ONE).name, noise(1, 8 * MB)
    asked = {"repo": api("POST", JOB + "/blobs", repo, job=name), "text": "t" * 2 * MB}
    number = api("POST", ROUNDS, {"input": asked, "key": "k"}, job=name)["round"]
    assert api("POST", ROUNDS, {"input": asked, "key": "k"}, job=name)["round"] == number
    item = api("GET", ROUND, job=name, round=number, wait=15)["value"][0]["item"]
    assert api.open("GET", f"/v1/jobs/{name}/blobs/{item['repo']['$blob']['id']}").read() == repo
    assert api("GET", JOB + "/blobs/{blob}/value", job=name, blob=item["text"]["$blob"]["id"]) == {
        "value": asked["text"]
    }
    api(
        "GET",
        JOB + "/blobs/{blob}",
        expect=404,
        job=crew.job(th.Sum()).name,
        blob=item["repo"]["$blob"]["id"],
    )
    api("GET", JOB + "/blobs/{blob}", expect=400, job=name, blob="00")
    small = api("POST", JOB + "/blobs", b"abc", job=name)["$blob"]["id"]
    assert api("GET", JOB + "/blobs/{blob}", job=name, blob=small) == "abc" and api.answered >= NEED_A_STORE


def test_submit_takes_large_records_and_verify_checks_their_inputs(shared, crew, tmp_path):
    crew.hire(lambda task, _: task.input["text"].upper(), 1)
    name, profile = crew.job(th.Collect(), keep_inputs=True, **ONE).name, ["--profile", shared.profile()]
    (file := tmp_path / "rows.jsonl").write_text(
        "".join(json.dumps({"text": c * 2 * MB}) + "\n" for c in "ab")
    )
    lines = [
        json.loads(line)
        for line in run("submit", name, file, "--json", "--load", *profile).splitlines()
        if line[:1] == "{"
    ]
    assert [line["value"][0]["item"] for line in lines] == ["A" * 2 * MB, "B" * 2 * MB]
    (export := tmp_path / "export").write_text(run("job", "export", name, *profile))
    assert json.loads(run("verify", export, "--stored", "--json", *profile))["stored"] == {
        "named": 4,
        "passed": 4,
    }


def test_the_example_grades_trajectories():
    out = run_example("grade_trajectories.py")
    assert "run-5: 0.90\n" in out and out.endswith("the last has 19 unsound steps\n")


def test_the_example_trains_a_model_while_trainers_die():
    trainers, accuracies = zip(
        *re.findall(r"(\d) trainers, accuracy ([\d.]+)", run_example("average_model.py")), strict=True
    )
    assert trainers[-1] == "5" and float(accuracies[0]) < 0.97 < float(accuracies[-1])


def test_a_second_stage_reads_its_sources_stored_input_and_results(shared, client, crew):
    async def merge(task):
        return len(task.input) + sum(map(len, items(await task.source.load())))

    program = (
        "import json, sys; task = json.loads(input());"
        "size = sum(len(each['item']) for each in task['source']['value']);"
        "print(json.dumps({'value': len(task['input']) + size}))"
    )
    worker = th.Worker(shared.profile("worker"))
    worker.handler("merge")(merge)
    worker.handler("batch", batch=4)(lambda tasks: [bytes(len(task.input)) for task in tasks])
    worker.command("program", [sys.executable, "-c", program])
    crew.hire(lambda task, _: "d" * 3 * MB, 2)
    drafts = crew.job(th.Collect(), fanout=2, quorum=1, deadline=60)
    with serving(worker):
        merges = [
            crew.job(th.Collect(), handler=each, source=drafts, **ONE)
            for each in ("merge", "program", "batch")
        ]
        drafts.submit("i" * 2 * MB)
        assert [items(job.seal(1).load()) for job in merges] == [[8 * MB], [8 * MB], [bytes(2 * MB)]]


def test_a_late_follower_knows_a_stored_input_by_its_content(crew):
    crew.hire(lambda task, _: len(task.input), 1)
    large, drafts = bytes(3 << 20), crew.job(th.Sum(), keep_inputs=True, **ONE)
    drafts.submit(large, key="k").result(60)
    merges = crew.job(th.Sum(), source=drafts, **ONE)
    assert merges.seal(key="k", timeout=60).value == len(large)
    assert merges.submit(large, key="k").result(60).round == 1


def test_a_rerun_uploads_no_input_that_has_its_round_or_is_out_of_time(shared, crew, monkeypatch):
    async def fail(*_):
        raise StoreDown("the store is down")

    crew.hire(lambda task, _: len(task.input), 1)
    job, inputs = crew.job(th.Sum(), **ONE), {n: noise(n, 2 * MB) for n in range(3)}
    assert [seal.round for seal in job.map(inputs)] == [1, 2, 3]
    monkeypatch.setattr(Stower, "_upload", fail)
    with th.connect(shared.profile()) as other:
        again = other.job(job.name)
        assert again.submit(inputs[1], key=1).round == 2 and again.enqueue(inputs) == 3
        seals = again.map(inputs | {"new": noise(9, 2 * MB)}, timeout=1)
        assert [seal.status for seal in seals] == ["complete"] * 3 + ["short"]


def test_an_uploads_time_does_not_count_against_the_clients_timeout(shared, crew, monkeypatch):
    async def slowly(*arguments):
        late[0] += 1000
        return await upload(*arguments)

    job, upload, late = crew.job(th.Sum(), paused=True, **ONE), Stower._upload, [0]
    monkeypatch.setattr(Stower, "_upload", slowly)
    monkeypatch.setattr("tallyhouse.client.stowing.monotonic", lambda: time.monotonic() + late[0])
    monkeypatch.setattr(Connection, "_clock", lambda self: time.monotonic() + late[0])
    with th.connect(shared.profile(), timeout=20) as other:
        again = other.job(job.name)
        assert again.submit(noise(1, 2 * MB)).round == 1 and again.enqueue({"k": noise(2, 2 * MB)}) == 1


def test_a_backup_fetches_objects_from_nodes_that_its_profile_does_not_list(
    shared, crew, tmp_path, monkeypatch
):
    def note_nodes(parts, ask, nodes, *others):
        eventually(lambda: len(set(nodes._addresses())) == len(shared.names), 20)
        return with_objects(parts, ask, nodes, *others)

    admin = load_profile(shared.profile("admin"))
    old = replace(admin, nodes=dict(list(admin.nodes.items())[:2]))
    monkeypatch.setattr("tallyhouse.cli.backup.connected", lambda _: th.connect(old))
    monkeypatch.setattr("tallyhouse.cli.backup.load_profile", lambda _: old, raising=False)
    monkeypatch.setattr("tallyhouse.cli.backup.with_objects", note_nodes)
    options = "--rate", 1000, "--allow-missing"  # other tests damage objects
    run("backup", tmp_path / "backup", *options, "--profile", shared.profile("admin"))
