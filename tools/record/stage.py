"""The processes of one run: nodes behind proxies, relays, and fleets of workers."""

import asyncio
import ctypes
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tomllib
from contextlib import suppress
from pathlib import Path
from time import monotonic as now

import tomli_w
from disks import DiskCluster, sh
from events import log

import tallyhouse as th
from tallyhouse.node.ports import free_block
from tallyhouse.testing import LocalCluster

# Name, workers, handler, relay and version. Those in CHURNED are killed, paused and drained.
FLEETS = [("s0", 12, "steady", 0, ""), ("s1", 12, "steady", 1, ""), ("t0", 8, "tight", 1, "")]
FLEETS += [("f0", 6, "full", None, "v1"), ("f1", 6, "full", 0, "v2"), ("w0", 63, "wide", 0, "")]
FLEETS += [("e0", 3, "few", None, ""), ("e1", 3, "few", 1, ""), ("b0", 5, "flawed", 0, "")]
CHURNED = [[(f"c{n}", 8, "churn", n % 2, "v1") for n in range(3)]]
CHURNED += [[(f"p{n}", 2, "pairs", relay, "") for n, relay in enumerate([None, None, 0])]]
FLEETS += itertools.chain(*CHURNED)
# With --old, these fleets and their successors are of the release before, as is relay 1.
OLD_FLEETS = {"s1", "f0", "e0", "c2", "p1"}
CACHE_BYTES = 20 << 20  # of each fleet, so small that objects are fetched again


def die_with_parent():
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)


class Stage:
    def __init__(self, options, home, out):
        self.options, self.home, self.out, self.dir = options, home, out, home / "cluster"
        self.children, self.blocks, self.routes, self.relays, self.fleets = [], [], [], [], {}
        self.cluster = None

    def address(self):
        self.blocks.append(free_block())
        return self.blocks[-1].address

    def spawn(self, *words, is_old=False, cache="drivers", **pipes):
        python = (is_old and self.options.old) or sys.executable
        env = {"TALLYHOUSE_CACHE": f"{self.home}/cache-{cache}", "TALLYHOUSE_CACHE_BYTES": str(CACHE_BYTES)}
        with open(self.out / "stderr.txt", "ab") as errors:
            pipes = {"stdout": errors, "stderr": errors} | pipes
            process = subprocess.Popen(
                [python, *map(str, words)], preexec_fn=die_with_parent, env=os.environ | env, **pipes
            )
        self.children.append(process)
        return process

    async def command(self, *words):
        return await asyncio.to_thread(self.spawn("-m", "tallyhouse", *words).wait)

    def child(self, *arguments, **pipes):
        return self.spawn(Path(__file__).with_name("child.py"), self.out, json.dumps(arguments), **pipes)

    def fleet(self, name, count, handler, relay, version, replaces=None):
        way = f"{self.home}/relay{relay}.sock" if self.relays and relay is not None else ""
        slots = {"tight": 1, "few": self.options.slots, "pairs": self.options.slots}.get(handler, 48)
        is_old = bool(self.options.old) and (replaces or name) in OLD_FLEETS
        log("fleet", name=name, count=count, handler=handler, relayed=bool(way), old=is_old, what="start")
        arguments = json.dumps([str(self.dir / "fleet.toml"), name, count, handler, way, version, slots])
        program = Path(__file__).with_name("workers.py")
        self.fleets[name] = self.spawn(program, self.out, arguments, is_old=is_old, cache=name)

    def relay(self, n, *more):
        where = f"--profile={self.dir}/relay{n}.toml", f"--listen={self.home}/relay{n}.sock"
        is_old = n == 1 and "--take-over" not in more  # so a take-over upgrades it
        return self.spawn("-m", "tallyhouse", "relay", *where, *more, is_old=is_old)

    def cut(self, ways):
        self.proxy.stdin.write(json.dumps(ways).encode() + b"\n")
        self.proxy.stdin.flush()

    def ways(self):
        others = ["world", "relay0", "relay1"] if self.options.world else []
        return list(itertools.permutations(self.cluster.names + others, 2))

    def reroute(self, source, target, party):
        """Copies a settings file, with a proxy of `party`'s own, if any, in the way to each other node."""
        settings = tomllib.loads((self.dir / source).read_text())
        for name, far in settings["nodes"].items():
            if party and name != party:
                near = settings["nodes"][name] = self.address()
                ports = [int(address.split(":")[1]) for address in (near, far)]
                self.routes += [(party, name, ports[0] + k, ports[1] + k) for k in (0, 1, 2, 3, 10)]
        (self.dir / target).write_text(tomli_w.dumps(settings))

    async def start(self, *founding):
        """`founding` is the command that writes the cluster, `init` or `restore`, up to its folder."""
        o = self.options
        self.addresses = {name: self.address() for name in "abcdefg"[: o.nodes]}
        nodes = [f"--node={name}={address}" for name, address in self.addresses.items()]
        layout = [f"--replicas={o.replicas}", f"--gateways={o.gateways}", *["--tls"] * o.tls]
        layout += [f"--store={self.home}/store"] * o.store
        if await self.command(*founding, self.dir, *nodes, *layout):
            raise RuntimeError(f"{founding[0]} failed: see {self.out}/stderr.txt")
        while self.blocks:  # the cluster claims these ports itself
            self.blocks.pop().close()
        self.cluster = (DiskCluster if o.disks else LocalCluster)(self.dir)
        if o.disks:
            self.cluster.make_disks()
        for name in self.addresses:
            self.reroute(f"{name}/node.toml", f"{name}/node.toml", name)
        for n in range(2 * o.relays):
            self.reroute("worker.toml", f"relay{n}.toml", f"relay{n}")
        self.reroute("worker.toml", "fleet.toml", o.world and "world")
        self.reroute("admin.toml", "driver.toml", o.world and "world")
        network = self.routes, self.cluster.names, o.trip_ms / 1000
        self.proxy = self.child("proxy", *network, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.proxy.stdout.readline()
        self.cluster.start()
        self.relays = [self.relay(n) for n in range(2 * o.relays)]
        await asyncio.sleep(1.5 * o.relays)
        for fleet in FLEETS:
            self.fleet(*fleet)
        self.client = await th.aio.connect(str(self.dir / "admin.toml"), timeout=5)
        await self.client.wait_for_workers(sum(fleet[1] for fleet in FLEETS), timeout=60)

    async def settled(self):
        """Waits until the cluster is whole, so that no two faults add up. Gives the groups' leaders."""
        status, until = None, now() + 60
        while now() < until:
            with suppress(TimeoutError):
                status = await self.client.status()
                if all(status.leaders) and all(n.state == "serving" and not n.alarms for n in status.nodes):
                    return status.leaders
            await asyncio.sleep(0.2)
        nodes = status and [(node.name, node.state, node.waiting, node.alarms) for node in status.nodes]
        log("trouble", what="D2 D5 D17 the cluster did not heal", text=str(nodes))
        return None

    def stop(self):
        for process in self.children:
            process.kill()
            process.wait()
        if self.cluster:
            self.cluster.stop()
            for path in self.dir.glob("?/node.log"):
                shutil.copy(path, self.out / f"node-{path.parent.name}.log")
            if self.options.disks:
                sh(f"umount -l {self.dir}/?/data")
