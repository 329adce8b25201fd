import asyncio
import importlib
import json
import random
import sys
import time

import pytest

import tallyhouse as th
from tests.operations.helpers import fleet, is_ready, job_of, status_of
from tests.worker.hosts import eventually, running

pytestmark = pytest.mark.slow

DEADLINE_S = 2


def test_a_rolling_restart_costs_no_round(cluster):
    rng = random.Random(1)

    async def work(task):
        await asyncio.sleep(rng.uniform(0.05, 0.4))
        return 1

    with fleet(cluster.profile("worker"), 60, handler=work), th.connect() as client:
        client.wait_for_workers(60, timeout=20)
        jobs = [job_of(client, f"j{n}", 30, every=0.2, deadline=DEADLINE_S, input=0) for n in range(4)]
        jobs[-1].seal(3, timeout=10)
        for name in cluster.names:
            assert cluster.terminate(name) == 0
            cluster.restart(name)
            eventually(lambda name=name: is_ready(cluster, name), 30)
        time.sleep(1)
        for job in jobs:
            job.close()
            seals = list(job.seals())
            assert {seal.status for seal in seals} == {"complete"} and job.info().skipped == 0
            assert max(seal.record.elapsed for seal in seals) < DEADLINE_S
            assert all(seal.value == seal.fresh + seal.late for seal in seals)
        assert client.live().count == 60
    assert all("being killed" not in cluster.log(name).read_text() for name in cluster.names)


def release(cluster, name, change):
    """A node run by a release that differs in one constant."""
    source = f"import sys; {change}; from tallyhouse.cli import main; main(['serve', sys.argv[1]])"
    return running(sys.executable, "-c", source, cluster.folder(name))


def test_nodes_that_speak_different_protocols_say_so_and_the_others_go_on(cluster):
    cluster.terminate("c")
    later = "n.LINK_PROTOCOL = n.OLDEST_LINK_PROTOCOL = n.CLIENT_PROTOCOL = n.OLDEST_CLIENT_PROTOCOL = 99"
    with release(cluster, "c", f"from tallyhouse.formats import numbers as n; {later}"):
        alarms = eventually(lambda: status_of(cluster, "--node", "a")["nodes"][2]["alarms"], 20)
        assert "incompatible versions" in alarms[0] and "upgrade the older one" in alarms[0]
        assert "incompatible versions" in cluster.log("a").read_text()
        with pytest.raises(th.ProtocolError, match="incompatible versions"):
            th.connect(node="c")
        with th.connect() as client:
            assert job_of(client, "j", 1, deadline=0.1).submit(0).result(10).round == 1
    cluster.restart("c")
    eventually(lambda: is_ready(cluster, "c") and not status_of(cluster)["nodes"][2]["alarms"], 20)


@pytest.mark.parametrize(
    ("constant", "step"),
    [
        ("storage.record.VERSION", 1),
        ("storage.history_file.VERSION", 1),
        ("rounds.replicated.entry.FORMAT", -1),
        ("catalog.commands.FORMAT", -1),
    ],
)
def test_data_of_another_format_is_named_and_left_untouched(cluster, constant, step):
    with th.connect() as client:
        job = job_of(client, "j", 1, deadline=0.05, every=0.05, input=0)
        first = job.seal(1, timeout=10)
        job.seal(30, timeout=10)
        cluster.terminate("c")
        module, name = f"tallyhouse.{constant}".rsplit(".", 1)
        with release(cluster, "c", f"import {module} as module; module.{name} += {step}") as process:
            line = next(line for line in map(json.loads, process.stderr) if line["level"] == "error")
            stored = getattr(importlib.import_module(module), name)
            assert f"format {stored}" in line["message"] and "Traceback" not in str(line)
        cluster.restart("c")
        eventually(lambda: is_ready(cluster, "c"), 20)
        assert "damaged" not in cluster.log("c").read_text()
    with th.connect(node="c") as client:
        assert client.job("j").seal(1) == first
