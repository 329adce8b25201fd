"""Backs up a drill's cluster as it runs, restores the file, and compares every seal and contributor list.

    python -m tests.operations.backup_under_load [SCENARIO] [--scale SHARE] [--follow URL]

The restored cluster's nodes are each held to what the drill's own readers got from the first cluster.
With --follow, a continuous backup runs throughout. Its lag is sampled, and it is restored to a chosen time.
"""

import argparse
import asyncio
import contextlib
import json
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import psutil

import tallyhouse as th
from tallyhouse.backup.continuous.files import open_files
from tallyhouse.backup.continuous.moment import Moment
from tallyhouse.backup.survey import survey
from tallyhouse.cli.backup_follow import BEHIND_S
from tallyhouse.config.store import store_named
from tallyhouse.drill import scenario, workload
from tallyhouse.drill.collect import collect
from tallyhouse.drill.records import JobHistory, load_history
from tallyhouse.errors import TallyhouseError
from tests.operations.following import reached
from tests.operations.helpers import restored, run

BEGIN_SHARE = 0.6  # of the timed part, which leaves time to finish under load


def back_up_during(drill, folder, begin_s):
    """How many rounds each job had sealed before the backup began."""
    for line in drill.stdout:
        print(line, end="", flush=True)
        if " live " in line and float(line.split()[0]) >= begin_s:
            break
    else:
        sys.exit("The drill ended before the backup was due.")
    profile = folder / "drill" / "cluster" / "admin.toml"
    with th.connect(profile) as client:
        before, began = {job.name: job.sealed for job in client.jobs()}, time.monotonic()
        print(run("backup", folder / "backup", "--profile", profile), end="")
        print(f"The backup took {time.monotonic() - began:.1f} s.", flush=True)
        assert any(job.state == "running" for job in client.jobs()), "the load ended before the backup did"
    return before


def follow_during(drill, folder, url, chosen_s):
    """The chosen time, and how many rounds each job had sealed `BEHIND_S` before it."""
    profile, lags, before, chosen = folder / "drill" / "cluster" / "admin.toml", [], None, None
    lines = (line for line in drill.stdout if print(line, end="", flush=True) or " live " in line)
    next(lines)
    command = sys.executable, "-m", "tallyhouse", "backup", "--follow", url, "--profile", profile
    with subprocess.Popen(command) as follower, th.connect(profile) as client:
        done = threading.Event()

        def sample():
            while not done.wait(0.25):
                with contextlib.suppress(TallyhouseError):
                    lags.extend(time.time() - each for each in [reached(url)] if each)

        threading.Thread(target=sample).start()
        try:
            for line in lines:
                if (now_s := float(line.split()[0])) >= chosen_s - BEHIND_S and not before:
                    before = {job.name: job.sealed for job in client.jobs()}
                    chosen = time.time() + BEHIND_S
                if now_s >= chosen_s / BEGIN_SHARE - 2:
                    break
            usage = psutil.Process(follower.pid)
            cpu_s, run_s = sum(usage.cpu_times()[:2]), time.time() - usage.create_time()
        finally:
            done.set()
            follower.terminate()
    print(f"Lag: median {statistics.median(lags):.1f} s, worst {max(lags):.1f} s.", end=" ")
    print(f"It used {cpu_s:.1f} s of CPU in {run_s:.0f} s.")
    return chosen, before


async def compare(cluster, records, kept):
    async with contextlib.AsyncExitStack() as stack:
        clients = {
            node: await stack.enter_async_context(th.aio.connect(cluster.profile(), node=node))
            for node in cluster.names
        }
        client = clients[cluster.names[0]]
        assert [job.name for job in await client.jobs()] == sorted(kept)
        for name, (count, submitted) in kept.items():
            old = load_history(records / f"job-{workload.job_number(name)}.msgpack")
            seals, new = old.readings[0].seals[:count], JobHistory(old.job, [])
            job = await client.job(name)
            await job.cancel(running=True)  # the rounds that were open, which seal after those compared
            await job.close()
            with contextlib.suppress(th.JobClosed):  # if it has no round left to seal
                await job.resume()
            await collect(new, name, clients)
            assert len(seals) == count and not new.errors, (name, new.errors)
            seals += new.copies[cluster.names[0]][count:]
            assert [seal.round for seal in seals[count:]] == [*range(count + 1, submitted + 1)], name
            for node in clients:
                assert new.copies[node] == seals, f"{name} has other seals on node {node}"
                lists = {seal.round: seal.contributors for seal in seals}
                assert new.list_hashes[node] == lists, f"{name} has other contributors on node {node}"


def main(path, scale, url, folder):
    report = folder / "report.json"
    command = ["drill", path, "--scale", scale, "--keep", folder / "drill", "--report", report]
    with subprocess.Popen(
        [sys.executable, "-um", "tallyhouse", *map(str, command)], stdout=subprocess.PIPE, text=True
    ) as drill:
        try:
            begin_s = BEGIN_SHARE * scenario.load(path).duration_s
            if url:
                chosen, before = follow_during(drill, folder, url, begin_s)
            else:
                before = back_up_during(drill, folder, begin_s)
            sys.stdout.writelines(drill.stdout)
        finally:
            drill.terminate()
    source, options = (Moment(open_files(url), chosen), ["--at", chosen]) if url else (folder / "backup", [])
    kept = {job.name: (job.sealed, job.submitted) for _, job in survey(source).jobs}
    assert all(kept[name][0] >= sealed for name, sealed in before.items()), "the backup lacks sealed rounds"
    began = time.monotonic()
    with restored(source, folder / "new", "--paused", *options) as cluster:
        cluster.start()
        print(f"Restored and serving in {time.monotonic() - began:.1f} s.", flush=True)
        asyncio.run(compare(cluster, folder / "drill", kept))
    total = sum(sealed for sealed, _ in kept.values())
    print(f"All {total:,} seals and lists of {len(kept):,} jobs are the same on every node.")
    if broken := json.loads(report.read_text())["promises_broken"]:
        sys.exit(f"But the drill found {broken:,} violations.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scenario", type=Path, nargs="?", default=Path("scenarios/calm.toml"))
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--follow", metavar="URL", type=store_named)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tallyhouse-backup-") as folder:
        main(arguments.scenario, arguments.scale, arguments.follow, Path(folder))
