"""Three real nodes, ten workers and a periodic job, with a record of everything that they confirm."""

import asyncio
import contextlib
import os
import shutil
import threading
import time

from click.testing import CliRunner

import tallyhouse as th
from tallyhouse.cli import main
from tallyhouse.consensus.tuning import Tuning
from tallyhouse.limits import JOB_INPUT_BYTES, MIB
from tallyhouse.node.local import LocalCluster
from tests.promises import history
from tests.promises.clients import fingerprint

SHARD = 1
WORKERS = 10
PERIOD_S = 0.1
DEADLINE_S = 2.0
BULK_ROUNDS = JOB_INPUT_BYTES // MIB // 2  # unsealed at once, so that their job is never refused as too full


def until(condition, seconds=30, explain=lambda: "timed out"):
    ends = time.monotonic() + seconds
    while not (found := condition()):
        assert time.monotonic() < ends, explain()
        time.sleep(0.05)
    return found


class Rig:
    def __init__(self, folder, stack):
        self.cluster = stack.enter_context(LocalCluster(folder, shards=1, gateways=1))
        self.stack = stack
        self.receipts = []  # (worker, job, origin, seat)
        self._worker_lines = []  # in the format of tests/promises/record.py
        self._began = time.monotonic()
        self.seals = []  # as one reader got them
        self.longest_wait_s = 0.0  # between two of those
        self._stop = threading.Event()
        self._reader_error = None
        self.client = stack.enter_context(self.connect())
        self._background(lambda: asyncio.run(self._work()))
        self.client.wait_for_workers(WORKERS, timeout=30)
        self.job = self.client.job(
            "j",
            handler="echo",
            aggregate=th.Sum(),
            fanout=WORKERS,
            quorum=0.8,
            deadline=DEADLINE_S,
            every=PERIOD_S,
            input=0,
        )
        self._background(self._read)
        self.advance()

    def connect(self, node=None, timeout=30):
        return th.connect(self.cluster.profile("admin"), node=node, timeout=timeout)

    def command(self, *arguments):
        result = CliRunner().invoke(main, [*arguments, "--profile", str(self.cluster.profile("admin"))])
        assert result.exit_code == 0, result.output
        return result.output

    def node(self, name):
        return next(node for node in self.client.status().nodes if node.name == name)

    def leader(self):
        return until(lambda: self.client.status().leaders[SHARD])

    def until(self, condition, seconds=30):
        return until(condition, seconds, lambda: self._reader_error or self.command("status"))

    def advance(self, rounds=3):
        """Wait for that many more complete rounds."""
        start = len(self.seals)
        self.until(lambda: sum(seal.status == "complete" for seal in self.seals[start:]) >= rounds)

    def settle(self):
        """Wait until every node serves with no alarm, and rounds complete."""
        self.until(lambda: all(n.state == "serving" and not n.alarms for n in self.client.status().nodes))
        self.advance()

    def assert_stopped(self, seconds=2):
        time.sleep(0.3)  # for what was confirmed before to arrive
        before = len(self.seals), len(self.receipts)
        time.sleep(seconds)
        assert (len(self.seals), len(self.receipts)) == before

    def data(self, name):
        return self.cluster.config(name).data

    def log_files(self, name):
        return sorted((self.data(name) / f"group-{SHARD}").glob("log-*"))

    def snapshot(self, name):
        return self.data(name) / f"group-{SHARD}" / "snapshot"

    def cut_power(self, names):
        for name in names:
            if self.cluster.running(name):
                self.cluster.pause(name)
        for name in names:
            self.cluster.kill(name)
            shutil.rmtree(self.cluster.config(name).marks)

    def copy_disk(self, name):
        """Take an image of a node's disk, as a backup would. The node restarts."""
        self.cluster.kill(name)
        image = shutil.copytree(self.data(name), self.cluster.dir / f"image-{name}")
        self.cluster.restart(name)
        self.settle()
        return image

    def replace_disk(self, name, image=None):
        self.cluster.kill(name)
        shutil.rmtree(self.data(name))
        if image:
            shutil.copytree(image, self.data(name))

    def cause_snapshots(self, names):
        """Log large inputs until those nodes have snapshots, so that the log no longer holds all history."""
        bulk = self.client.job("bulk", handler="nobody", aggregate=th.Sum(), fanout=1, deadline=0.05)
        for _ in range(2 * Tuning().snapshot_bytes // MIB):
            if all(self.snapshot(name).exists() for name in names):
                return
            submitted = bulk.submit(os.urandom(MIB - 100)).round
            if submitted > BULK_ROUNDS:
                bulk.seal(submitted - BULK_ROUNDS, timeout=30)
        self.until(lambda: all(self.snapshot(name).exists() for name in names))

    def read_all(self, name):
        with self.connect(node=name) as client:
            return list(client.job("j").seals(follow=False))

    def audit(self):
        """End the job, hold its record to the checks of tests/promises, and return the record's lines."""
        self.job.close()
        self.until(lambda: (info := self.job.info()).sealed == info.opened == len(self.seals))
        lines = [["read", "reader", "j", seal.round, 0.0, fingerprint(seal.record)] for seal in self.seals]
        lines += history.history_lines(self.cluster, "j", self._began)
        lines += self._worker_lines
        assert self.receipts and not history.broken(lines)
        return lines

    def _background(self, work):
        thread = threading.Thread(target=work)
        thread.start()
        self.stack.callback(thread.join)
        self.stack.callback(self._stop.set)

    def _read(self):
        """Waiting is the only trouble that a reader may meet."""
        last_at = time.monotonic()
        while not self._stop.wait(0.01):
            try:
                for seal in self.job.seals(after=len(self.seals), timeout=1):
                    self.longest_wait_s = max(self.longest_wait_s, time.monotonic() - last_at)
                    last_at = time.monotonic()
                    self.seals.append(seal)
                    if self._stop.is_set():
                        return
            except TimeoutError:
                continue
            except th.TallyhouseError as error:
                self._reader_error = repr(error)
                return

    async def _work(self):
        serving = asyncio.gather(*(self._worker(f"w{number}").serve() for number in range(WORKERS)))
        await asyncio.to_thread(self._stop.wait)
        serving.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await serving

    def _worker(self, name):
        worker = th.Worker(self.cluster.profile("worker"), name=name)

        @worker.handler("echo")
        async def echo(task):
            seat, now = (name, task.job, task.round, task.seat), time.monotonic()
            self._worker_lines.append(["task", *seat, now, task.remaining, ""])
            self._worker_lines.append(["result", *seat, now, task.round])
            return task.round

        @worker.on_outcome
        def note(told):
            seat, now = (name, told.job, told.origin, told.seat), time.monotonic()
            self._worker_lines.append(["outcome", *seat, now, told.state, told.round, told.reason])
            if told.state == "counted":
                self.receipts.append(seat)

        return worker
