"""Backs up a drill's cluster as it runs, restores the file, and compares every seal and contributor list.

    python -m tests.operations.backup_under_load [SCENARIO] [--scale SHARE]

The restored cluster's nodes are each held to what the drill's own readers got from the first cluster.
"""

import argparse
import asyncio
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import tallyhouse as th
from tallyhouse.backup.survey import survey
from tallyhouse.drill import scenario, workload
from tallyhouse.drill.collect import collect
from tallyhouse.drill.records import JobHistory, load_history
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


async def compare(cluster, records, kept):
    async with contextlib.AsyncExitStack() as stack:
        clients = {
            node: await stack.enter_async_context(th.aio.connect(cluster.profile(), node=node))
            for node in cluster.names
        }
        client = clients[cluster.names[0]]
        assert [job.name for job in await client.jobs()] == sorted(kept)
        for name, count in kept.items():
            old = load_history(records / f"job-{workload.job_number(name)}.msgpack")
            seals, new = old.readings[0].seals[:count], JobHistory(old.job, [])
            await (await client.job(name)).close()
            await collect(new, name, clients)
            assert len(seals) == count and not new.errors, (name, new.errors)
            for node in clients:
                assert new.copies[node] == seals, f"{name} has other seals on node {node}"
                lists = {seal.round: seal.contributors for seal in seals}
                assert new.list_hashes[node] == lists, f"{name} has other contributors on node {node}"


def main(path, scale, folder):
    report = folder / "report.json"
    command = ["drill", path, "--scale", scale, "--keep", folder / "drill", "--report", report]
    with subprocess.Popen(
        [sys.executable, "-um", "tallyhouse", *map(str, command)], stdout=subprocess.PIPE, text=True
    ) as drill:
        try:
            before = back_up_during(drill, folder, BEGIN_SHARE * scenario.load(path).duration_s)
            sys.stdout.writelines(drill.stdout)
        finally:
            drill.terminate()
    kept = {job.name: job.sealed for _, job in survey(folder / "backup").jobs}
    assert all(kept[name] >= sealed for name, sealed in before.items()), "the backup lacks sealed rounds"
    began = time.monotonic()
    with restored(folder / "backup", folder / "new", "--paused") as cluster:
        cluster.start()
        print(f"Restored and serving in {time.monotonic() - began:.1f} s.", flush=True)
        asyncio.run(compare(cluster, folder / "drill", kept))
    print(f"All {sum(kept.values()):,} seals and lists of {len(kept):,} jobs are the same on every node.")
    if broken := json.loads(report.read_text())["promises_broken"]:
        sys.exit(f"But the drill found {broken:,} violations.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scenario", type=Path, nargs="?", default=Path("scenarios/calm.toml"))
    parser.add_argument("--scale", type=float, default=1.0)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tallyhouse-backup-") as folder:
        main(arguments.scenario, arguments.scale, Path(folder))
