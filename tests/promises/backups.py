"""Backups taken through a fault, and what a cluster that is restored from each holds and asks again."""

import shutil
import subprocess
import sys
from contextlib import contextmanager
from functools import partial
from time import monotonic

import tallyhouse as th
from tests.operations.helpers import restored
from tests.promises.child import write_line
from tests.promises.clients import fingerprint
from tests.promises.fleet import HANDLER, name_if_whole
from tests.worker.hosts import serving

BACKUP_S = 90


@contextmanager
def being_taken(trial, name):
    path, profile = trial.folder / f"{name}.thb", trial.cluster.profile("admin")
    command, began = [sys.executable, "-m", "tallyhouse", "backup", path, "--profile", profile], monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            yield
            said = process.communicate(timeout=BACKUP_S)[0]
        finally:
            process.kill()
    trial.write("backup", name, began, process.returncode and said)


def restore_all(folder, job):
    """Only this job is resumed."""
    with open(folder / "backups.log", "ab", buffering=0) as file:
        write = partial(write_line, file)
        for path in sorted(folder.glob("*.thb")):
            with restored(path, folder / path.stem, "--paused", names="x") as cluster:
                cluster.start()
                with th.connect(cluster.profile()) as client:
                    _read_back(client, path.stem, write)
                    _ask_again(cluster, client.job(job), path.stem, write)
            shutil.rmtree(folder / path.stem)


def _read_back(client, backup, write):
    for info in client.jobs():
        write("restored", backup, info.name, info.sealed, info.submitted)
        for seal in client.job(info.name).seals(follow=False):
            prints = fingerprint(seal.record), fingerprint(seal.contributors())
            write("copy", backup, info.name, seal.round, monotonic(), *prints)


def _ask_again(cluster, job, backup, write):
    async def answer(task):
        write("asked again", backup, task.job, task.round, name_if_whole(task.input))
        return 0

    workers = [th.Worker(cluster.profile("worker"), slots=8) for _ in range(job.spec.fanout)]
    for worker in workers:
        worker.handler(HANDLER)(answer)
    with serving(*workers):
        job.resume()
        job.seal(job.info().submitted, timeout=BACKUP_S)
