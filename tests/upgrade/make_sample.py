"""Writes a release's sample: a stopped three-node cluster, a backup, and what the release says they hold.

It must be run by that release, and a sample need never be made again. RELEASE is 0.1.0, whose COMMIT is
50255a9, or a later release's commit:

    mkdir old && git archive COMMIT | tar -x -C old && make -C old .venv/.runtime
    cp -r tests/upgrade old/tests && cd old && .venv/bin/python -m tests.upgrade.make_sample RELEASE

Nodes a and b have a snapshot and a log after it. Node c has the whole log and no snapshot. The cluster's
secret is all zeros, and it has no private keys.
"""

import asyncio
import contextlib
import importlib
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from unittest.mock import patch

from msgspec.msgpack import decode, encode

import tallyhouse as th
from tallyhouse.node.local import LocalCluster
from tests.promises.by_hand import ByHand
from tests.upgrade import summary
from tests.worker.hosts import eventually, serving

RELEASE = sys.argv[1]
SAMPLE = Path(__file__).with_name(f"{RELEASE}.tar.xz")
STATE_MACHINE = "tallyhouse.rounds" if RELEASE == "0.1.0" else "tallyhouse.rounds.replicated"
BEFORE_0_8 = "0.1.0", "cf1cad2", "a7829e1", "5c343fb", "59d82e2", "72387eaa", "4dc047fa", "5263bd40"
STOPPED = threading.Event()
LONG_S = 3600  # a deadline that keeps a round open until the upgrade

# The only change to the release: a replica takes a snapshot when a file appears, not after 20,000 entries.
SNAPSHOT_ON_DEMAND = """
import os
from tallyhouse.consensus.machine import Machine
usual = Machine.next_save
def next_save(self, *arguments):
    self.snapshot_wanted |= not self.snapshot_index and os.path.exists({flag!r})
    return usual(self, *arguments)
Machine.next_save = next_save
"""


class Hand(ByHand):
    """Stays live between the steps that it is told to take."""

    def join(self):
        self.connect("a")
        threading.Thread(target=self._beat, daemon=True).start()
        return self

    def _beat(self):
        with contextlib.suppress(OSError):
            while True:
                self._send(2)
                time.sleep(0.1)


async def grade(task):
    if task.input == "raise":
        raise ValueError("no grade")
    return task.input["grade"]


async def never_finish(task):
    task.save({"seat": task.seat})
    task.spend(usd=0.5)
    while not STOPPED.is_set():
        await asyncio.sleep(0.1)


async def pay(task):
    task.spend(usd=1)
    return 1


async def be_refused_once(task):
    if task.saved is None:
        task.save("refused")
        raise th.Retry("429 Too Many Requests", after=0.1)
    return 1


def graders(profile):
    workers = [th.Worker(profile, name=f"old{number}") for number in range(3)]
    for worker in workers:
        worker.handler("grade", version="1")(grade)
    if RELEASE not in BEFORE_0_8:
        for version in "12":
            workers.append(th.Worker(profile, name=f"rival{version}", slots=32))
            workers[-1].handler("rival", version=version)(never_finish)
        workers.append(th.Worker(profile, name="spender", slots=32))
        for handler in never_finish, pay, be_refused_once:
            workers[-1].handler(handler.__name__)(handler)
    return serving(*workers)


def job_of(client, name, **settings):
    usual = {"handler": "grade", "aggregate": th.Sum(), "fanout": 3, "quorum": 1, "deadline": 5}
    return client.job(name, **usual | settings)


def refused(error, job, *arguments, **options):
    try:
        job.submit(*arguments, **options)
    except error:
        return
    raise AssertionError(f"{job.name} took a submit that it should refuse")


def ask(client, half):
    """Sealed rounds and queued inputs. The keys of these inputs are not in sorted order."""
    for name in "graded", "pinned", "retired":
        job = client.job(name)
        job.submit({"reasoning": half, "grade": 2}, key=half).result(10)
        job.submit({"grade": 3}).result(10)
    assert client.job("graded").submit("raise", key=f"{half}-short").result(10).status == "short"
    client.job("graded").submit("raise", key=f"{half}-short")
    client.job("queued").submit({"reasoning": half, "grade": 4}, key=half)
    client.job("queued").submit({"grade": 5})
    refused(th.Conflict, client.job("queued"), {"grade": 6}, after=99)
    refused(th.Conflict, client.job("graded"), {"grade": 6}, key=half)


def leave_open(client, profile, name):
    """A round with a receipt, a seat that is running, and a seat offered again after its worker died."""
    job = job_of(client, name, handler=name, floor=1, deadline=LONG_S)
    answered, running, dying = (Hand(profile, name).join() for _ in range(3))
    client.wait_for_workers(3, handler=name, timeout=10)
    job.submit("open", key="open")
    answered.answer(answered.ticket(1), 10)
    assert answered.outcome(answered.ticket(1)) == 1
    dying.ticket(1)
    dying.close()
    hands = {"answered": answered, "running": running, "offered again": Hand(profile, name).join()}
    return {role: [hand._identity, hand.ticket(1)] for role, hand in hands.items()}


def reach_limits(client):
    """What 0.1.0 accepts and refuses at its limits, which a later release may set otherwise."""
    bulky, large = job_of(client, "bulky", handler="absent", deadline=10), bytes(1_000_000)
    for _ in range(4):
        bulky.submit(large)
    bulky.pause()
    for _ in range(67):  # only these count toward the shard's 64 MiB, and not the open rounds' inputs
        bulky.submit(large)
    refused(th.Overloaded, bulky, large)
    bulky.update(fanout=1000)
    refused(th.TooLarge, bulky, large)
    assert bulky.info().sealed == 0 and bulky.info().submitted == 71
    with suppress(th.Conflict):  # from 0.9.0 a close drops no queue
        bulky.close()
    if bulky.info().state != "closed":
        bulky.cancel()
        bulky.close()
    refused(th.JobClosed, bulky, 1)
    bulky.seal(4, timeout=20)


def fill_files(client):
    """A queue that is partly on disk, and seals whose bodies are in files beside the database."""
    spooled = job_of(client, "spooled", handler="measure", fanout=1, deadline=LONG_S, paused=True)
    for number in range(70):
        spooled.submit(bytes(1_000_000 + number), key=str(number))
    large = job_of(client, "large", aggregate=th.Collect(), keep_inputs=True)
    large.submit({"grade": "text " * 20_000}, key="key").result(10)


def leave_unfinished(client, half):
    """Inputs with a version and with none yet, a trial of two, saved states, a spent budget, a slowed job."""
    inputs = {str(number): number for number in range(12)}
    usual = {"fanout": 1, "deadline": LONG_S, "patience": 3}  # for the workers that never come back

    def job_for(name, handler, **settings):
        return job_of(client, f"{name}-{half}", handler=handler, **usual, **settings)

    has_trials = RELEASE == "9529480a"  # later releases ask for a name where several versions are served
    waiting = job_for("waiting", "comes-later", paused=True)
    waiting.enqueue({"unchosen": 0, "unchosen too": 1})
    waiting.enqueue({"chosen": 2}, version="1")
    trial = job_for("trial", "rival")
    trial.enqueue(inputs, version=None if has_trials else "2")
    saved = job_for("saved", "never_finish")
    saved.submit(0, key="0")
    eventually(lambda: trial.info().spent and saved.info().spent)
    budgeted = job_for("budgeted", "pay", budget={"usd": 2})
    for key in "01":
        budgeted.submit(int(key), key=key).result(10)
    budgeted.submit(2, key="2")
    slowed = job_for("slowed", "be_refused_once")
    slowed.enqueue({str(number): number for number in range(80)})
    eventually(lambda: "slowed" in slowed.info().blocked, 20)
    slowed.pause()
    eventually(lambda: slowed.info().sealed == slowed.info().opened, 20)
    assert (
        trial.info().sealed == 0 < trial.info().opened and (trial.info().opened < len(inputs)) == has_trials
    )
    assert budgeted.info().opened == 2 and slowed.info().opened < 80


def use(cluster, client, take_snapshots):
    profile = cluster.profile("worker")
    client.wait_for_workers(3 if RELEASE in BEFORE_0_8 else 6, timeout=20)
    job_of(client, "graded", keep_values=True)
    job_of(client, "pinned", version="1")
    job_of(client, "retired", deadline=1, late_window=0)
    job_of(client, "queued", paused=True)
    job_of(client, "periodic", every=1, deadline=1, input={"grade": 1})
    job_of(client, "deleted").submit({"grade": 1}).result(10)
    ask(client, "first")
    hands = {"open-first": leave_open(client, profile, "open-first")}
    if RELEASE not in BEFORE_0_8:
        leave_unfinished(client, "first")
    take_snapshots()
    ask(client, "second")
    if RELEASE not in BEFORE_0_8:
        leave_unfinished(client, "second")
    hands["open-second"] = leave_open(client, profile, "open-second")
    client.job("deleted").delete()
    updated = job_of(client, "updated", version="1")
    updated.submit({"grade": 1}, key="key").result(10)
    updated.update(version="2")
    assert updated.submit({"grade": 1}, key="key").round == (1 if RELEASE == "0.1.0" else 2)
    many = job_of(client, "many", handler="later", fanout=1, deadline=LONG_S)
    for number in range(260):
        many.submit(number, key=str(number))
    if RELEASE == "0.1.0":
        reach_limits(client)
    else:
        updated.seal(2, timeout=20)
        job_of(client, "voted", aggregate=th.Vote()).submit({"grade": "pass"}, key="key").result(10)
    if RELEASE not in ("0.1.0", "cf1cad2", "a7829e1", "5c343fb"):
        fill_files(client)
    seals = {job.name: summary.seals_of(client.job(job.name), job.sealed) for job in client.jobs()}
    return {"cluster": client.cluster, "hands": hands, "seals": seals}


def replay(node, cluster):
    entry, machines, written = (
        importlib.import_module(f"{STATE_MACHINE}.{name}") for name in ("entry", "machine", "records")
    )
    stored, machine = summary.stored_by(node, cluster), machines.Machine()
    assert stored.snapshot is None
    decode_entry = getattr(entry, "decode_entry", partial(decode, type=entry.Entry))
    entries = [decode_entry(each.data) for each in stored.entries if each.data]
    answers = [list(map(summary.answer_of, machine.apply(each))) for each in entries]
    records = summary.records_of(machine, written.seal_decoder)
    return {"answers": answers, "records": records, "state": summary.state_of(machine)}


def main(home):
    flag, root = home / "take-snapshots", home / "sample"
    (home / "sitecustomize.py").write_text(SNAPSHOT_ON_DEMAND.format(flag=str(flag)))
    with patch("secrets.token_bytes", bytes):
        cluster = LocalCluster(root / "cluster", shards=1, gateways=1)
    with patch.dict(os.environ, PYTHONPATH=str(home)):
        cluster.restart("a")
        cluster.restart("b")

    def take_snapshots():
        flag.touch()
        eventually(lambda: len(list(root.glob("cluster/*/data/group-*/snapshot"))) == 4)

    admin = cluster.profile("admin")
    with cluster, graders(cluster.profile("worker")), th.connect(admin) as client:
        expected = use(cluster, client, take_snapshots)
        backup = [sys.executable, "-m", "tallyhouse", "backup", root / "backup.thb", "--profile", admin]
        subprocess.run(backup, check=True)
        client.job("periodic").seal(client.job("periodic").info().opened + 1)
        time.sleep(0.3)  # between two of its rounds, so that the three logs end alike
        cluster.stop()
        STOPPED.set()
    for pattern in "**/*.key", "**/node.pem", "**/node.log":
        for path in root.glob(pattern):
            path.unlink()
    shutil.copytree(root / "cluster" / "c", home / "c")  # opening a log may change it
    (root / "expected.msgpack").write_bytes(encode(expected | replay(home / "c", expected["cluster"])))
    with tarfile.open(SAMPLE, "w:xz") as archive:
        archive.add(root, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(folder))
