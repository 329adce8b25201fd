"""Hosts on real files and threads, joined by an in-process network."""

import asyncio
import contextlib
import math
import shutil
import threading
import time

import msgspec
import pytest

from tallyhouse.consensus.disk import Read
from tallyhouse.consensus.messages import Message, Order
from tallyhouse.replica.host import Host

NODES = ["a", "b", "c"]
decode = msgspec.msgpack.Decoder(Message).decode


class Notes:
    def __init__(self):
        self.applied, self.queue, self.leading = [], [], False

    def apply(self, entry, now):
        if entry == b"poison":
            raise ZeroDivisionError
        self.applied.append(entry)

    def snapshot(self):
        applied = list(self.applied)
        return lambda: msgspec.msgpack.encode(applied)

    def restore(self, data, now):
        self.applied = msgspec.msgpack.decode(data)

    def terms_ahead(self, data):
        return set()

    def flush(self):
        return lambda: None

    def disown(self, epoch, next_epoch):
        pass

    def lead(self, term, now, fed_term):
        self.leading = True

    def follow(self, now):
        self.leading = False

    def propose(self, now):
        return self.queue.pop(0) if self.queue else None

    def wake_at(self):
        return math.inf

    def digest(self):
        return None

    def work(self):
        return 0

    def strain_s(self):
        return 0.0

    def slack_s(self, now):
        return 0.0


class Group:
    def __init__(self, root, nodes=NODES):
        self.root, self.nodes = root, nodes
        self.hosts, self.notes, self.tasks = {}, {}, {}
        for node in nodes:
            (root / node).mkdir()
            (root / node / "found-0").write_text("\n".join(nodes))

    async def __aenter__(self):
        for node in self.nodes:
            self.start(node)
        await self.until(lambda: self.notes["a"].leading)
        return self

    async def __aexit__(self, *_):
        for node in list(self.hosts):
            await self.stop(node)

    def start(self, me):
        def deliver(node, data):
            if node in self.hosts:
                self.hosts[node].receive(me, decode(data))

        def send(node, message):
            asyncio.get_running_loop().call_soon(deliver, node, msgspec.msgpack.encode(message))

        notes = self.notes[me] = Notes()
        host = Host(self.root / me, self.root / "marks", "test", 0, me, self.nodes, notes, send, lambda: None)
        self.hosts[me], self.tasks[me] = host, asyncio.create_task(host.run())

    async def stop(self, node):
        await asyncio.sleep(0)
        del self.hosts[node], self.notes[node]
        self.tasks[node].cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self.tasks[node]
        for host in self.hosts.values():
            host.disconnected(node)

    async def until(self, condition):
        deadline = time.monotonic() + 20
        while not condition():
            assert time.monotonic() < deadline, [host.status() for host in self.hosts.values()]
            await asyncio.sleep(0.002)

    async def commit(self, entry):
        def is_everywhere():
            for node, notes in self.notes.items():
                if notes.leading and entry not in notes.applied and not notes.queue:
                    notes.queue.append(entry)
                    self.hosts[node].poke()
            return all(entry in notes.applied for notes in self.notes.values())

        await self.until(is_everywhere)

    async def all_voting(self):
        await self.until(lambda: all(host.status().voting for host in self.hosts.values()))


def test_a_group_is_founded_once_and_outlives_its_leader(tmp_path):
    async def main():
        async with Group(tmp_path) as group:
            await group.commit(b"one")
            assert not list(tmp_path.glob("*/found-0"))
            await group.stop("a")
            await group.commit(b"two")
            await group.stop("b")
            group.start("a")
            assert group.hosts["a"].status().voting
            await group.commit(b"three")
            assert list(dict.fromkeys(group.notes["a"].applied)) == [b"one", b"two", b"three"]

    asyncio.run(main())


def test_a_power_cut_to_all_with_one_wiped_disk_loses_nothing(tmp_path, caplog):
    caplog.set_level("INFO")

    async def main():
        async with Group(tmp_path) as group:
            await group.commit(b"one")
            for node in NODES:
                await group.stop(node)
            shutil.rmtree(tmp_path / "marks")
            shutil.rmtree(tmp_path / "a")
            for node in NODES:
                group.start(node)
                assert not group.hosts[node].status().voting
            await group.commit(b"two")
            await group.all_voting()
            assert group.notes["a"].applied[0] == b"one"

    asyncio.run(main())
    assert caplog.text.count("once its peers confirm it") == 3


def test_two_wiped_disks_stop_the_group_until_it_is_forced(tmp_path, caplog):
    async def main():
        async with Group(tmp_path) as group:
            await group.commit(b"one")
            for node in "ab":
                await group.stop(node)
                shutil.rmtree(tmp_path / node)
            for node in "ab":
                group.start(node)
            await group.until(lambda: all("stopped" in h.status().waiting for h in group.hosts.values()))
            order = Order([], max(host.status().term for host in group.hosts.values()))
            group.hosts["a"].force_recover(order, time.monotonic())
            await group.commit(b"two")
            assert group.notes["a"].applied[0] == b"one"

    asyncio.run(main())
    assert caplog.text.count("the disk is older") == 2


def test_hand_over_moves_the_leadership(tmp_path):
    async def main():
        async with Group(tmp_path) as group:
            group.hosts["a"].hand_over()
            await group.until(lambda: group.notes["b"].leading or group.notes["c"].leading)
            assert not group.notes["a"].leading

    asyncio.run(main())


def test_a_folder_serves_one_host_at_a_time(tmp_path):
    async def main():
        async with Group(tmp_path, ["a"]) as group:
            with pytest.raises(OSError, match="in use"):
                Host(tmp_path / "a", tmp_path / "marks", "test", 0, "a", ["a"], Notes(), print, print)
            await group.commit(b"one")

    asyncio.run(main())


def test_no_write_waits_behind_a_read_of_the_log(tmp_path):
    async def main():
        async with Group(tmp_path, ["a"]) as group:
            host, may_end, found = group.hosts["a"], threading.Event(), []
            await group.commit(b"one")
            last, read = host.status().commit, host._store._log.read
            host._store._log.read = lambda *span: may_end.wait() and found.extend(read(*span))
            host._member._output.jobs.append(Read(last, last))
            host.poke()
            await group.commit(b"two")
            may_end.set()
            await group.until(lambda: found)
            assert [entry.data for entry in found] == [b"one"]

    asyncio.run(main())


def test_an_error_in_the_service_ends_the_run(tmp_path):
    async def main():
        group = await Group(tmp_path, ["a"]).__aenter__()
        group.notes["a"].queue.append(b"poison")
        group.hosts["a"].poke()
        with pytest.raises(ZeroDivisionError):
            await group.tasks["a"]

    asyncio.run(main())


def test_a_log_whose_folder_is_deleted_is_written_afresh(tmp_path):
    async def main():
        async with Group(tmp_path, ["a"]) as group:
            await group.commit(b"one")
            (folder := tmp_path / "a" / "group-0").rename(tmp_path / "gone")
            await group.commit(b"two")
            await group.until(lambda: (folder / "snapshot").exists() and not group.hosts["a"].status().alarm)
            await group.stop("a")
            group.start("a")
            await group.commit(b"three")
            assert list(dict.fromkeys(group.notes["a"].applied)) == [b"one", b"two", b"three"]

    asyncio.run(main())
