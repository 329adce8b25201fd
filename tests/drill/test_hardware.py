"""A drill can put its nodes far apart, and slow their disks."""

import asyncio
import json
import subprocess
import sys
from time import monotonic

import pytest

from tallyhouse.drill.proxy import arrivals

SCENARIO = """
duration_s = 3
[cluster]
round_trip_ms = 60
sync_ms = 90
[[workers]]
count = 6
work_ms = { median = 0, p99 = 0 }
[[jobs]]
count = 1
fanout = 3
every_s = 0
deadline_s = 5
"""


def test_bytes_and_their_end_arrive_in_order_and_late():
    async def carry():
        source, began = asyncio.StreamReader(), monotonic()
        source.feed_data(b"one")
        loop = asyncio.get_running_loop()
        loop.call_later(0.01, source.feed_data, b"two")
        loop.call_later(0.02, source.feed_eof)
        return [(data, monotonic() - began) async for data in arrivals(source, 0.05)], monotonic() - began

    chunks, ended_s = asyncio.run(carry())
    assert b"".join(data for data, _ in chunks) == b"onetwo"
    assert chunks[0][1] > 0.045 and ended_s > 0.065


@pytest.mark.slow
def test_each_commit_pays_for_the_round_trip_and_the_sync(tmp_path):
    (tmp_path / "s.toml").write_text(SCENARIO)
    command = [sys.executable, "-m", "tallyhouse", "drill", "s.toml", "--report", "report.json"]
    run = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    assert json.loads((tmp_path / "report.json").read_text())["answer_ms_p50"] > 2 * (60 + 90)
