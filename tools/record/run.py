"""Runs a real cluster under load and faults, and records all that was sent and got in the new folder OUT."""

import argparse
import asyncio
import os
import random
import sys
import tempfile
from pathlib import Path
from time import monotonic as now

from child import LOADS
from events import log, open_log
from faults import Faults
from record import read_events
from stage import CHURNED, Stage


async def await_exit(name, process, seconds):
    status = await asyncio.to_thread(process.wait, seconds)
    log("expect", what="a driver's exit status", got=status, wanted=[0], name=name)


async def stop_following(stage, follower):
    """Kills the continuous backup under load, once it says that it is at most 10 s behind."""
    for _ in range(20):
        t0 = now()
        if not (status := await stage.command("backup", "--lag", stage.home / "followed")):
            log("backup", t0=t0 - 10)
            break
        await asyncio.sleep(1)
    log("expect", what="O5 a continuous backup's lag", got=[status, follower.poll()], wanted=[[0, None]])
    follower.kill()


async def record(o, home):
    stage = Stage(o, home, Path(o.out))
    try:
        await stage.start("init", f"--shards={o.shards}")
        until, faults = now() + o.seconds, Faults(stage, random.Random(o.seed))
        log("begin", until=until, options=vars(o))
        drivers = {name: stage.child("load", name, str(stage.dir), until) for name in o.loads.split(",")}
        follower = o.follow and stage.spawn(
            "-m", "tallyhouse", "backup", "--follow", home / "followed", f"--profile={stage.dir}/driver.toml"
        )
        await asyncio.sleep(8)
        churns = (faults.churn(fleets, until - 6) for fleets in CHURNED)
        await asyncio.gather(faults.run(until - 8 - 2 * o.longer), *churns)
        if follower:
            await stop_following(stage, follower)
        for name, process in drivers.items():
            await await_exit(name, process, until - now() + 200)
        await stage.settled()
    finally:
        stage.stop()


async def restore(o, backup, home):
    """Restores the last backup on plain disks, and records its jobs' ends in OUT/restored."""
    plain = {"disks": False, "relays": False, "world": False, "nodes": 3, "replicas": 3}
    stage = Stage(argparse.Namespace(**vars(o) | plain), home, Path(o.out) / "restored")
    events = read_events(Path(o.out), "load-*")
    audited = {audit["j"] for audit in events["audit"]}
    jobs = {job["id"]: [job["j"], job["conduct"]] for job in events["job"] if job["j"] in audited}
    stage.out.mkdir()
    home.mkdir()
    open_log(stage.out, "main")
    try:
        await stage.start("restore", backup)
        await await_exit("restored", stage.child("restored", str(stage.dir / "admin.toml"), jobs), 150)
    finally:
        stage.stop()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("out")
    add("--loads", default=",".join(LOADS), help="default: %(default)s")
    add("--faults", default="", help="names from faults.py, with commas, or none; default: all that apply")
    add("--churn", default="kill,pause,term", help="what befalls workers; default: %(default)s")
    counts = {"nodes": 3, "replicas": 3, "shards": 2, "gateways": 1, "seconds": 120, "seed": 1}
    for name, default in counts.items():
        add(f"--{name}", type=int, default=default, help="default: %(default)s")
    add("--slots", type=int, default=48, help="of the small pools' workers; default: %(default)s")
    add("--longer", type=float, default=0, help="seconds to add to each fault")
    add("--trip-ms", type=float, default=0, help="the round trip between nodes")
    add("--hasty", type=float, default=0, help="odds that a fault comes before the last has healed")
    add("--relays", action="store_true", help="most workers go through two relays")
    add("--world", action="store_true", help="a cut also parts a node from workers, relays and clients")
    add("--disks", action="store_true", help="power cuts and disk faults; needs root and gcc")
    add("--store", action="store_true", help="a folder as the cluster's store, and outages of it")
    add("--follow", action="store_true", help="a continuous backup, which is then restored and checked")
    add("--old", default="", metavar="PYTHON", help="of the release before, for some workers and a relay")
    add("--tls", action="store_true")
    return parser.parse_args()


def main():
    o = parse_options()
    if o.disks and not os.environ.get("OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
    os.makedirs(o.out)
    open_log(o.out, "main")
    with tempfile.TemporaryDirectory(prefix="record-") as home:
        asyncio.run(record(o, Path(home)))
        if (backup := Path(home, "followed" if o.follow else "cluster/backup.thb")).exists():
            asyncio.run(restore(o, backup, Path(home, "restored")))
    open_log(o.out, "main")
    log("finished")


if __name__ == "__main__":
    main()
