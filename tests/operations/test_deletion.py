"""A deleted job's inputs, keys, values and seals leave every node's files."""

import time

import pytest

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.operations.helpers import fleet, job_of, run
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow

STATED_S = 240  # in docs/operations.md, from the end of the last round's window for late work
HURRIED = """
from tallyhouse.consensus.purge import Purge
from tallyhouse.rounds.replicated import records
from tallyhouse.storage import history_work
records.OUTCOME_MEMORY_S = history_work.ORDER_KEPT_S = 0.5
usual = Purge.request
Purge.request = lambda purge, now: usual(purge, now - 100)
"""


async def shout(task):
    if "fail" in task.input:
        raise ValueError(task.input.upper())
    return task.input.upper()


def files_with(cluster, *words):
    found = []
    for path in cluster.dir.rglob("*"):
        try:
            data = path.read_bytes()
        except OSError:  # a folder, or a file that has just gone
            continue
        found += [path for word in words if word in data]
    return found


def fill(client):
    settings = {"aggregate": th.Collect(), "keep_values": True, "deadline": 1, "late_window": 0}
    doomed, kept = (job_of(client, name, 2, **settings) for name in ("doomed", "kept"))
    for number in range(40):
        doomed.submit("confidential " * number, key=f"confidential {number}")
        kept.submit("public " * number, key=f"public {number}")
    doomed.submit("confidential fail").result(20)
    doomed.pause()
    doomed.submit("confidential and queued")
    return doomed, [kept.seal(number) for number in range(1, 41)]


@pytest.mark.parametrize(
    "hurried", [True, pytest.param(False, marks=[pytest.mark.idle, pytest.mark.timeout(400)])]
)
def test_a_deleted_job_leaves_every_disk_and_that_of_a_node_that_was_away(tmp_path, monkeypatch, hurried):
    if hurried:
        (tmp_path / "sitecustomize.py").write_text(HURRIED)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    words = b"confidential", b"CONFIDENTIAL"

    def on(*nodes):
        return [
            path for path in files_with(cluster, *words) if path.relative_to(cluster.dir).parts[0] in nodes
        ]

    cluster = LocalCluster(tmp_path / "cluster", shards=1, gateways=1)
    with cluster, th.connect(cluster.profile()) as client:
        with fleet(cluster.profile("worker"), 2, handler=shout):
            client.wait_for_workers(2, timeout=20)
            doomed, seals = fill(client)
        eventually(lambda: {"history.sqlite-wal", "log-0000000000000001"} <= {path.name for path in on("c")})
        standing = job_of(client, "standing", 2, every=60, input="confidential standing", paused=True)
        eventually(lambda: any("group-0" in path.parts for path in on("c")))
        cluster.kill("c")
        doomed.delete()
        standing.delete()
        run("backup", tmp_path / "backup", "--profile", cluster.profile("admin"))
        backup = (tmp_path / "backup").read_bytes().lower()
        assert b"public" in backup and b"confidential" not in backup
        eventually(lambda: time.sleep(0.2) or not on("a", "b"), 40 if hurried else STATED_S)
        assert on("c")
        cluster.start()
        eventually(lambda: time.sleep(0.2) or not on("c"), 60)

        for name in cluster.names:
            cluster.kill(name)
        cluster.start()
        for name in cluster.names:
            with th.connect(cluster.profile(), node=name) as pinned:
                assert list(pinned.job("kept").seals(follow=False)) == seals
        assert files_with(cluster, b"PUBLIC") and not files_with(cluster, *words)
