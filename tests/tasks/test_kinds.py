"""Attempts, timeouts, saves, spend and meta on a real cluster, for each kind of handler."""

import contextlib
import json
import tempfile
from pathlib import Path

import pytest
from opentelemetry.sdk.trace import TracerProvider

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.operations.helpers import fleet, job_of, run
from tests.relay.rig import RelayProcess
from tests.tasks.handlers import KINDS, worker_of
from tests.web.api import Api
from tests.worker.hosts import eventually, program_of

pytestmark = pytest.mark.slow

JOB = "/v1/jobs/{job}"
ROUND = JOB + "/rounds/{round}"


@contextlib.contextmanager
def way(cluster, folder, is_relayed):
    """Options for a worker."""
    if not is_relayed:
        yield {}
        return
    with (
        tempfile.TemporaryDirectory() as short,
        RelayProcess(cluster.profile("worker"), socket := Path(short, "relay"), folder / "relay.log"),
    ):
        yield {"relay": str(socket)}


@pytest.mark.parametrize("is_relayed", [False, True], ids=["direct", "relayed"])
def test_a_hung_or_failed_attempt_is_paid_for_and_the_next_resumes_it(cluster, tmp_path, is_relayed):
    with (
        way(cluster, tmp_path, is_relayed) as options,
        program_of(worker_of, cluster.profile("worker"), "x", **options),
        program_of(worker_of, cluster.profile("worker"), "y", **options),
        th.connect() as client,
    ):
        client.wait_for_workers(2, timeout=60)
        eventually(lambda: client.status().live.relayed == 2 * is_relayed)
        settings = {"aggregate": th.Collect(), "deadline": 60, "task_timeout": 3, "keep_values": True}
        jobs = [job_of(client, kind, 1, handler=kind, **settings) for kind in KINDS]
        rounds = [
            {
                how: job.submit({"first": how}, key=how or "fine", meta={"run": job.name})
                for how in ("", "hang", "fail")
            }
            for job in jobs
        ]
        for job, theirs in zip(jobs, rounds, strict=True):
            for how, round_ in theirs.items():
                [seat] = round_.result(30).seats()
                attempt, saved = (2, {"step": 7}) if how else (1, None)
                assert seat["value"] == [attempt, saved, {"run": job.name}]
                assert (seat["state"], seat["attempts"]) == ("fresh", attempt)
                assert seat["seconds"] >= 3 * (how == "hang")
            assert "task_timeout of 3 s" in theirs["hang"].result().record.errors[0]
            eventually(lambda job=job: job.info().spent == {"tokens": 352, "dollars": 0.5})
        eventually(lambda: client.capacity().free == 2 * 4)


@pytest.fixture
def storeless(tmp_path):
    with LocalCluster(tmp_path, shards=2, gateways=1) as cluster:
        yield cluster


def test_what_is_past_a_limit_is_refused_in_the_caller(storeless):
    cluster = storeless

    async def misuse(task):
        said = []
        for call in (
            lambda: task.save(bytes(64 << 10)),
            lambda: task.save(object()),
            lambda: task.spend(tokens=-1),
            lambda: task.spend(tokens="5"),
            lambda: task.spend(tokens=float("nan")),
        ):
            with pytest.raises(th.Invalid) as raised:
                call()
            said.append(str(raised.value))
        task.save(bytes((64 << 10) - 3))
        return said

    with fleet(cluster.profile("worker"), 1, handler=misuse), th.connect(cluster.profile()) as client:
        client.wait_for_workers(1, timeout=20)
        job = job_of(client, "j", 1, aggregate=th.Collect(), deadline=20, keep_values=True)
        with pytest.raises(th.TooLarge, match="meta is 4,097 bytes; the limit is 4,096"):
            job.submit(0, meta={"a": "x" * 4096})
        with pytest.raises(th.Invalid, match="meta must be a dict whose names and values are text"):
            list(job.map({"k": 0}, meta={"step": 1}))
        refused = Api(cluster)("POST", JOB + "/rounds", {"input": 0, "meta": {"a": "x" * 4096}}, 413, job="j")
        assert "limit is 4,096" in refused["message"]
        [said] = job.submit(0).result().values()
        assert "the limit is 65,536" in said[0] and "cannot be saved" in said[1]
        assert all("'tokens' in the spend must be a number from 0" in text for text in said[2:])
        large = {f"k{n}": "x" * 4090 for n in range(300)}
        assert len(list(job.map(large, meta={"a": "x" * 4095}, window=300))) == 300


def test_a_handlers_spans_join_the_drivers(cluster):
    tracer = TracerProvider().get_tracer("test")

    def plain(task):
        with tracer.start_as_current_span("grade") as span:
            return span.parent and f"{span.parent.trace_id:x}-{span.parent.span_id:x}"

    async def awaited(task):
        return plain(task)

    profile = cluster.profile("worker")
    with fleet(profile, 1, "p", plain), fleet(profile, 1, "a", awaited), th.connect() as client:
        client.wait_for_workers(2, timeout=20)
        job = job_of(client, "j", 2, aggregate=th.Collect(), deadline=20, keep_values=True)
        with tracer.start_as_current_span("step") as span:
            seals = [job.submit(0, key="one").result(), *job.map({"two": 0})]
        ours = f"{span.context.trace_id:x}-{span.context.span_id:x}"
        assert [seal.values() for seal in seals] == [[ours, ours]] * 2
        assert job.submit(0, key="one").round == 1
        assert job.submit(0, key="three").result().values() == [None, None]


def test_http_and_the_command_line_have_all_of_it(cluster, tmp_path):
    async def vote(task):
        task.spend(tokens=5)
        if task.input == "bad" and task.seat == 1:
            raise th.Abstain("it is off topic")
        return task.meta.get("vote", "no")

    (tmp_path / "in.jsonl").write_text('{"text": "one"}\n')
    api = Api(cluster)
    with fleet(cluster.profile("worker"), 4, handler=vote), th.connect() as client:
        client.wait_for_workers(4, timeout=20)
        options = "--fanout=4", "--deadline=20", "--wave=2", "--until=Lead(2)", "--task-timeout=9"
        kept = "--keep-inputs", "--keep-values", "--budget", "tokens=10"
        run("job", "create", "j", "--handler=h", "--aggregate=Vote()", *options, *kept)
        assert '"winner":"yes"' in run("submit", "j", tmp_path / "in.jsonl", "--meta", "vote=yes")
        eventually(lambda: "it has spent 10 tokens, and its budget is 10" in run("job", "list"))
        assert "tokens=10" in run("job", "list")
        info = api("GET", JOB, job="j")
        assert (info["spent"], info["spec"]["until"]) == ({"tokens": 10}, {"type": "lead", "votes": 2})
        assert (
            api("POST", JOB + "/rounds", {"input": "bad", "meta": {"vote": "maybe"}}, job="j", wait=0.3)[
                "seal"
            ]
            is None
        )
        assert "its budget is 10" in run("explain", "j", 2)
        api("PATCH", JOB, {"spec": {"budget": {"tokens": 5e6}}}, job="j")
        seal = api("GET", ROUND, job="j", round=2, wait=20)
        assert (seal["value"]["counts"], seal["fanout"], seal["closed_by"]) == ({"maybe": 3}, 4, "decided")

    assert api("GET", ROUND + "/input", job="j", round=2) == {"input": "bad"}
    seats = api("GET", ROUND + "/seats", job="j", round=2)
    assert seats == json.loads(run("explain", "j", 2, "--seats", "--json"))
    assert [(seat["state"], seat["error"]) for seat in seats[:2]] == [
        ("fresh", None),
        ("failed", "it is off topic"),
    ]
    assert sorted(seat["worker"] for seat in seats) == ["w0", "w1", "w2", "w3"]
    assert "it is off topic" in run("explain", "j", 2, "--seats")
    lines = [json.loads(line) for line in run("job", "export", "j").splitlines()]
    assert [line["input"] for line in lines] == [{"text": "one"}, "bad"]
    assert api("GET", ROUND + "/export", job="j", round=2) == lines[1]
    lines[1]["input"] = "good"
    (tmp_path / "out.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    said = run("verify", tmp_path / "out.jsonl", status=1)
    assert "line 2: `input` is not the one that it sealed with" in said and "1 round verified" in said


def test_a_job_that_keeps_nothing_gives_what_is_known(cluster):
    async def half(task):
        if task.seat:
            raise th.Abstain
        return 1

    with fleet(cluster.profile("worker"), 2, handler=half), th.connect() as client:
        client.wait_for_workers(2, timeout=20)
        seal = job_of(client, "j", 2, deadline=20).submit(0, key="k").result()
        fresh, failed = seal.seats()
        unknown = {"tag": None, "attempts": None, "seconds": None, "value": None}
        assert fresh == unknown | {
            "seat": 0,
            "worker": seal.contributors()[0].worker,
            "state": "fresh",
            "error": None,
        }
        assert failed == unknown | {"seat": 1, "worker": None, "state": "failed", "error": "abstained"}
        with pytest.raises(th.NotFound, match="keep_inputs=True"):
            seal.input()
