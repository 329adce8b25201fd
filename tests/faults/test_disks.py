"""Old, empty and damaged disks, and power cuts, on real processes."""

import contextlib
import re
import shutil
import sqlite3

import pytest

import tallyhouse as th
from tallyhouse.consensus.ballot import FORCE_COMMAND
from tallyhouse.storage.record import MAGIC
from tests.faults.rig import SHARD

pytestmark = pytest.mark.slow


def only_a_and_b_hold_seals_and_both_die(rig):
    """Returns the last of those seals."""
    rig.cluster.kill("c")
    rig.advance(10)
    rig.cluster.kill("a")
    rig.cluster.kill("b")
    return rig.seals[-1]


def flip_byte(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 0x10]))


def test_with_its_own_disk_b_carries_on_with_c(rig):
    last = only_a_and_b_hold_seals_and_both_die(rig)
    for name in "bc":
        rig.cluster.restart(name)
    rig.advance()
    assert rig.read_all("c")[last.round - 1].digest == last.digest
    rig.cluster.restart("a")
    rig.settle()
    rig.audit()


@pytest.mark.parametrize("reboots", [False, True], ids=["restart", "reboot"])
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_with_another_disk_b_and_c_wait_for_a(rig, disk, reboots):
    image = rig.copy_disk("b") if disk == "old" else None
    last = only_a_and_b_hold_seals_and_both_die(rig)
    if reboots:
        rig.cut_power("b")
    rig.replace_disk("b", image)
    for name in "bc":
        rig.cluster.restart(name)
    for name in "bc":
        waits = f"{name} waits: shard 1: waiting for a"
        status = rig.until(lambda waits=waits: waits in (text := rig.command("status")) and text)
        # From the same answer, since another node may not have dialled this one yet.
        assert re.search(rf"^{name} +\S+ +recovering ", status, re.MULTILINE), status
        rig.until(lambda name=name: rig.node(name).state == "recovering")
        with rig.connect(node=name, timeout=1) as client, pytest.raises(TimeoutError):
            client.job("j").seal(last.round, timeout=0)
    rig.assert_stopped()
    rig.cluster.restart("a")
    rig.settle()
    rig.audit()


@pytest.mark.parametrize("snapshots", [False, True])
def test_replacing_every_disk_in_turn_keeps_all_history(rig, snapshots):
    if snapshots:
        rig.cause_snapshots("abc")
    for name in "abc":
        rig.replace_disk(name)
        rig.cluster.restart(name)
        rig.settle()
    rig.audit()


def test_a_majority_of_empty_disks_stops_until_the_risk_is_accepted(rig):
    rig.job.pause()
    rig.until(lambda: rig.job.info().opened == len(rig.seals))
    rig.assert_stopped(0)  # so c has everything, and the audit may ask for all of it
    for name in "ab":
        rig.cluster.kill(name)
    for name in "ab":
        rig.replace_disk(name)
        rig.cluster.restart(name)
    stopped = "shard 1: stopped: the disks of a, b are old, empty or damaged"
    rig.until(lambda: rig.command("status").count(stopped) == 3)
    assert FORCE_COMMAND in rig.command("status")
    with rig.connect(timeout=2) as client, pytest.raises(TimeoutError):
        client.job("other", handler="echo", aggregate=th.Sum(), fanout=1, deadline=1)
    assert rig.client.status().leaders == [None, None]
    rig.command(*FORCE_COMMAND.split()[1:])
    rig.job.resume()
    rig.settle()
    rig.audit()


def test_a_node_that_returns_after_a_forced_recovery_gives_up_the_seals_that_were_lost(rig):
    rig.cluster.kill("c")
    rig.advance(25)  # long enough for a to write them to its history
    for name in "ab":
        rig.cluster.kill(name)
    lost = rig.seals[-15]
    rig.replace_disk("b")
    for name in "bc":
        rig.cluster.restart(name)
    rig.until(lambda: rig.command("status").count("waiting for a") == 4)
    rig.command(*FORCE_COMMAND.split()[1:])
    rig.advance()
    assert rig.job.seal(lost.round).digest != lost.digest
    rig.cluster.restart("a")
    rig.settle()
    rig.job.close()
    rig.until(lambda: (info := rig.job.info()).sealed == info.opened)
    digests = [[seal.digest for seal in rig.read_all(name)] for name in "abc"]
    assert digests[0] == digests[1] == digests[2]


def test_a_power_cut_to_all_needs_every_node_and_no_operator(rig):
    rig.cut_power("abc")
    for name in "ab":
        rig.cluster.restart(name)
    rig.until(lambda: "shard 1: waiting for c" in rig.command("status"))
    rig.assert_stopped(1)
    rig.cluster.restart("c")
    rig.settle()
    rig.cut_power("abc")
    rig.cluster.start()
    rig.settle()
    rig.audit()


@pytest.mark.parametrize("where", ["middle", "end"])
def test_a_flipped_byte_in_the_log_is_found_and_repaired(rig, where):
    only_a_and_b_hold_seals_and_both_die(rig)
    segment = rig.log_files("b")[-1]
    size = segment.stat().st_size
    # The last record may be one that was never confirmed, so the end is the last two.
    last = segment.read_bytes().rindex(MAGIC)
    for offset in [size // 2] if where == "middle" else [last - 1, size - 1]:
        flip_byte(segment, offset)
    for name in "bc":
        rig.cluster.restart(name)
    rig.until(lambda: "b ALARM: shard 1:" in rig.command("status"))
    rig.assert_stopped(1)
    rig.cluster.restart("a")
    rig.settle()
    rig.cluster.kill("a")
    rig.advance()
    rig.cluster.restart("a")
    rig.audit()


def test_a_flipped_byte_in_a_snapshot_is_found_and_repaired(rig):
    rig.cause_snapshots("abc")
    rig.cluster.kill("b")
    flip_byte(rig.snapshot("b"), rig.snapshot("b").stat().st_size // 2)
    damaged = rig.snapshot("b").read_bytes()
    for name in "ac":
        rig.cluster.pause(name)
    rig.cluster.restart("b")
    rig.until(lambda: "b ALARM: shard 1: snapshot was damaged" in rig.command("status"))
    for name in "ac":
        rig.cluster.resume(name)
    rig.settle()
    assert not rig.snapshot("b").exists() or rig.snapshot("b").read_bytes() != damaged
    rig.audit()


@pytest.mark.parametrize("checkpointed", [False, True], ids=["wal", "table"])
def test_a_flipped_byte_in_history_is_never_served_and_is_repaired(rig, checkpointed):
    rig.cause_snapshots("abc")  # or a restart would write the seal again from the log
    first = rig.seals[0]
    rig.cluster.kill("b")
    if checkpointed:
        with contextlib.closing(sqlite3.connect(*rig.data("b").glob("history/*/history.sqlite"))) as file:
            file.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    flips = 0
    for path in rig.data("b").glob("history/*/history.sqlite*"):
        for match in re.finditer(re.escape(bytes.fromhex(first.digest)), path.read_bytes()):
            flip_byte(path, match.start())
            flips += 1
    assert flips
    rig.cluster.restart("b")
    rig.until(lambda: rig.node("b").replicas[SHARD:])
    assert rig.read_all("b")[0].digest == first.digest
    if checkpointed:  # SQLite itself drops a damaged write-ahead log, which leaves an older file
        rig.until(lambda: "is damaged" in rig.cluster.log("b").read_text())
    rig.settle()
    for name in "ac":  # leaves b's repaired copy as the source of the others
        rig.cluster.kill(name)
    for name in "ac":
        shutil.rmtree(rig.data(name) / "history")
        rig.cluster.restart(name)
    rig.settle()
    rig.audit()
