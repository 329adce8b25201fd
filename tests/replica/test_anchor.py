"""What a replica knows of its shard's time when it starts."""

import asyncio
import math
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tallyhouse.consensus.messages import Vote
from tallyhouse.replica import anchor, server
from tallyhouse.replica.anchor import Anchor
from tallyhouse.storage.record import ForeignDataError
from tallyhouse.wire.clock import ClockEstimate
from tallyhouse.wire.mesh import Clock

DAY = 86_400
READ_CLOCK = """
import pathlib, sys, time
from tallyhouse.replica.anchor import Anchor
print(Anchor(pathlib.Path(sys.argv[1]), "ours/1", lambda: 0.0).clock.read(time.monotonic()))
"""


class Machine:
    """Its clocks move only when it is told that time has passed."""

    def __init__(self, path):
        self.path, self.boot, self.uptime, self.wall, self.shift = path, "first", 1000.0, 1.8e9, 0.0

    @property
    def now(self):
        return self.uptime + self.shift

    def wait(self, seconds):
        self.uptime += seconds
        self.wall += seconds

    def reboot(self, down_s):
        self.boot, self.uptime, self.wall = self.boot + "+", 5.0, self.wall + down_s

    def start(self):
        return Anchor(self.path, "ours/1", lambda: 0.0)

    def save(self, running):
        """Let it run until it has written its file."""

        async def run():
            before, task = self.path.read_text(), asyncio.create_task(running.run())
            async with asyncio.timeout(10):
                while self.path.read_text() == before:
                    await asyncio.sleep(0.005)
            task.cancel()

        asyncio.run(run())

    def follow_a_leader(self, clock):
        running = self.start()
        running.clock.heard(1, clock, self.now)
        self.save(running)
        return running

    def clock_after_a_start(self):
        return self.start().clock.read(self.now)


@pytest.fixture
def machine(tmp_path, monkeypatch):
    machine = Machine(tmp_path / "clock-1")
    clocks = SimpleNamespace(monotonic=lambda: machine.now, time=lambda: machine.wall)
    monkeypatch.setattr(anchor, "time", clocks)
    monkeypatch.setattr(anchor, "boot_id", lambda: machine.boot)
    monkeypatch.setattr(anchor, "namespace_shift", lambda: machine.shift)
    return machine


def test_a_founder_that_is_killed_at_once_counts_the_time_that_it_was_down(machine):
    machine.start()
    machine.wait(7)
    assert machine.clock_after_a_start() == 7


def test_the_time_that_a_peer_gave_outlives_a_restart_with_no_leader_in_between(machine):
    machine.follow_a_leader(50)
    machine.reboot(down_s=100)
    running = machine.start()
    running.hear(ClockEstimate(150, 150), machine.now)
    machine.save(running)
    machine.wait(7)
    assert machine.clock_after_a_start() == 157


def test_a_restart_after_a_reboot_neither_forgets_the_outage_nor_stops_listening_to_peers(machine):
    machine.follow_a_leader(50)
    machine.reboot(down_s=100)
    machine.start()
    machine.wait(7)
    running = machine.start()
    assert (running.clock.read(machine.now), running.outage(machine.now)) == (57, 100)
    running.hear(ClockEstimate(157, 157), machine.now)
    assert (running.clock.read(machine.now), running.outage(machine.now)) == (157, 0)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_second_outage_is_counted_in_full_though_the_first_was_not_yet_applied(machine, restarts):
    machine.follow_a_leader(50)
    machine.reboot(down_s=100)
    running = machine.start()
    running.hear_leader(2, 50, 100, machine.now)
    machine.save(running)
    if restarts:
        assert machine.start().estimate(machine.now) == ClockEstimate(50, 150)
    machine.reboot(down_s=7)
    assert Anchor(machine.path, "ours/1", lambda: 100.0).outage(machine.now) == 7


def test_an_open_round_keeps_the_time_that_it_had_used_when_every_machine_reboots(machine):
    running = machine.follow_a_leader(50)
    running.note_entry(50, has_open_rounds=True)
    machine.wait(2)
    machine.save(running)
    machine.reboot(down_s=100)
    assert machine.clock_after_a_start() == 52


@pytest.mark.parametrize(("before", "after"), [(0, 10 * DAY), (10 * DAY, 0), (-500, 0), (DAY, 2 * DAY)])
def test_a_restart_in_another_time_namespace_counts_just_the_time_that_passed(machine, before, after):
    machine.shift = before
    machine.follow_a_leader(50)
    machine.shift = after
    machine.wait(7)
    assert machine.clock_after_a_start() == 57


@pytest.mark.parametrize(("shift", "clock"), [(0, 57), (10 * DAY, 50)])
def test_a_file_of_format_2_is_run_on_only_outside_time_namespaces(machine, shift, clock):
    fields = f"first 50.0 {50 - machine.now} {50 - machine.wall}"
    machine.path.write_text(f"2 {fields} {fields}\n")
    machine.shift = shift
    machine.wait(7)
    assert machine.clock_after_a_start() == clock


def test_the_kernels_time_namespace_is_allowed_for(tmp_path):
    unshare = ["unshare", "--time", "--fork", "--monotonic", str(10 * DAY)]
    if subprocess.run(["sh", "-c", '"$@" true', "sh", *unshare], check=False).returncode:
        pytest.skip("this user cannot make a time namespace")
    read = [sys.executable, "-c", READ_CLOCK, tmp_path / "clock-1"]
    first, inside, last = (float(subprocess.check_output([*prefix, *read])) for prefix in ([], unshare, []))
    assert first < inside < last < 60


def test_a_vote_comes_after_the_time_even_if_a_leader_was_just_heard(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "Host", Mock())
    config = Mock(data=tmp_path, cluster="test", anchor=lambda group: tmp_path / "clock-1")
    config.log.return_value = tmp_path
    config.view.return_value = Mock(groups=[["a", "b"], ["a", "b"]])
    voter, link = server.Server(config, 1), Mock()
    voter.mesh.links[1, "b"] = link
    voter.app.service.clock.heard(1, 5000.0, server.monotonic())
    vote = Vote(1, identity=1, pre_vote=True, request_term=1, candidate=2, granted=True, lost=False)
    voter._send("b", vote)
    estimate, second = (call.args[0] for call in link.send.call_args_list)
    assert 5000 <= estimate.clock <= estimate.calendar < math.inf and second is vote


def test_a_file_of_format_3_is_taken_and_another_shards_is_refused(machine):
    fields = f"{machine.boot} 500.0 -500.0 0.0 True"
    machine.path.write_text(f"3 {fields} {fields}\n")
    assert machine.start().clock.read(machine.now) == 500
    machine.reboot(1)
    machine.start()
    before = machine.path.read_text()
    with pytest.raises(ForeignDataError, match="another cluster or shard"):
        Anchor(machine.path, "ours/2", lambda: 0.0)
    assert machine.path.read_text() == before


@pytest.mark.parametrize(("out_of_touch_s", "gained_s"), [(1, 0.5), (60, 0)])
def test_a_candidate_takes_a_voters_higher_clock_unless_that_may_have_drifted(
    machine, out_of_touch_s, gained_s
):
    voter, candidate = machine.start(), machine.start()
    voter.hear_leader(1, 50.5, 0, machine.now)
    candidate.hear_leader(1, 50, 0, machine.now)
    machine.wait(out_of_touch_s)
    candidate.hear(voter.estimate(machine.now), machine.now)
    assert candidate.clock.read(machine.now) == 50 + out_of_touch_s + gained_s


def test_a_follower_whose_clock_is_ahead_asks_the_leader_and_goes_back(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "Host", Mock())
    config = Mock(data=tmp_path, cluster="test", anchor=lambda group: tmp_path / "clock-1")
    config.log.return_value = tmp_path
    config.view.return_value = Mock(groups=[["a", "b"], ["a", "b"]])
    follower, link = server.Server(config, 1), Mock(call=AsyncMock(return_value=100.0))
    follower.mesh.links[1, "b"], link.greeting.node = link, "b"
    follower.host.status.return_value = Mock(leader="b", term=1)
    clock = follower.app.service.clock
    clock.at_least(5000.0, server.monotonic())

    async def hear_the_leader():
        checking = asyncio.create_task(follower.app._check_clock())
        follower.app.notice(link, Clock(1, 100.0))
        assert clock.read(server.monotonic()) >= 5000
        await asyncio.sleep(0)
        checking.cancel()

    asyncio.run(hear_the_leader())
    assert 100 <= clock.read(server.monotonic()) < 200
