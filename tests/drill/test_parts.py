"""A drill in several parts, against a cluster that is already running."""

import asyncio
import json
import subprocess
import sys
import time

import pytest

from tallyhouse.drill.exchange import Courier, Inbox, Kind
from tallyhouse.errors import Unauthorized, Unavailable
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import LOOPBACK, free_block

pytestmark = pytest.mark.slow

SCENARIO = """
warmup_s = 1
duration_s = 5
[[workers]]
count = 90
work_ms = { median = 50, p99 = 300 }
[[jobs]]
count = 5
fanout = 30
every_s = 0.5
deadline_s = 2
late = "carry"
[[events]]
at_s = 1
do = "partition_workers"
fraction = 0.3
for_s = 2
[[events]]
at_s = 2
do = "kill_node"
target = "follower"
for_s = 1
[expect]
rounds = { min = 50, max = 50 }
coordinator_cores = { max = 8 }
"""


@pytest.mark.parametrize("relay", [[], ["--relay", "10"]], ids=["direct", "relayed"])
def test_three_parts_write_one_report_through_a_fault_from_outside(tmp_path, relay):
    (tmp_path / "s.toml").write_text(SCENARIO)
    ports = free_block()
    with LocalCluster(tmp_path / "cluster", tls=True) as cluster:
        start_at = time.time() + 12
        shared = [
            sys.executable, "-m", "tallyhouse", "drill", "s.toml", "--report", "report.json",
            "--profile", cluster.profile("admin"), "--start-at", str(start_at),
            "--auditors", f"{LOOPBACK}:{ports.port},{LOOPBACK}:{ports.port + 1}", *relay,
        ]  # fmt: skip
        parts = [subprocess.Popen([*shared, "--part", f"{index}/3"], cwd=tmp_path) for index in range(3)]
        try:
            time.sleep(start_at + 3 - time.time())
            cluster.kill("c")
            time.sleep(1)
            cluster.restart("c")
            assert [part.wait(60) for part in parts] == [0, 0, 0]
        finally:
            for part in parts:
                part.kill()
    ports.close()
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["promises_broken"] == 0 and report["contributions_audited"] > 50 * 25
    assert (report["relay_cores"] > 0) == (report["relayed_share"] > 0.5) == bool(relay)
    assert 0 < report["clock_error_ms"] < 100
    assert 0 < report["gateway_cores"] < report["coordinator_cores"] < 8
    assert report["coordinator_rss_mb"] > 100 and report["disk_mb_per_s"] > 0


def test_only_a_part_with_the_key_can_deliver():
    async def run():
        stored = []
        inbox = Inbox(b"key", 3, lambda *parcel: stored.append(parcel))
        async with await inbox.listen((LOOPBACK, 0)) as server:
            address = server.sockets[0].getsockname()
            with pytest.raises(Unauthorized):
                await Courier(b"other", 1).send(address, Kind.LOGS, b"forged", 1)
            await Courier(b"key", 2).send(address, Kind.LOGS, bytes(3 << 20), 1)
            with pytest.raises(Unavailable, match="2 parts sent no logs, among them 0, 1"):
                await inbox.gather(Kind.LOGS, range(3), 0.05)
        assert stored == [(Kind.LOGS, 2, bytes(3 << 20))]

    asyncio.run(run())
