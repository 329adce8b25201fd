"""A cluster under load, with everything that happens to it written down in one folder."""

import itertools
import json
import os
import socket
import sys
import tempfile
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from time import monotonic
from unittest import mock

import tallyhouse as th
from tallyhouse.testing import LocalCluster
from tallyhouse.wire.transport.preamble import channel_name
from tests.promises.child import end, read_lines, spawn, write_line
from tests.promises.fleet import SLOTS, Fleet, question
from tests.promises.network import HOST, REPLICA_PORT, Network
from tests.promises.record import Record, read_folder
from tests.promises.relays import Relay
from tests.promises.starvation import Starvation

HEAL_S = 60
OUTCOMES_S = 10
PANEL_SLOTS = 4


def mixed_jobs(fanout, every):
    """Periodic and submitted jobs under each late policy and closing rule, with slow and bad answers."""
    ragged = question("q", work_s=0.15, slow=0.2, slow_s=2.5, bad=0.03)
    periodic = {"fanout": fanout, "every": every, "deadline": 1, "quorum": 0.8, "input": ragged}
    submitted = {"fanout": fanout // 2, "deadline": 0.8, "input": ragged}
    return {
        "carry": periodic | {"aggregate": "sum", "late": "carry"},
        "auto": periodic | {"aggregate": "stats", "late": "auto", "keep_values": True},
        "refuse": periodic | {"aggregate": "histogram", "late": "refuse", "floor": 0.8},
        "narrow": periodic | {"aggregate": "sum", "late": "carry", "late_share": 0.1, "late_window": 0.7},
        "patient": periodic | {"aggregate": "sum", "every": 1, "deadline": 4, "quorum": 1, "late": "carry"}
        | {"input": question("q", slow=0.5, slow_s=6)},
        "keyed-carry": submitted | {"aggregate": "sum", "late": "carry", "quorum": 0.7},
        "keyed-auto": submitted | {"aggregate": "stats", "grace": 0.1, "quorum": 0.7},
    }  # fmt: skip


def steady_jobs(fanout):
    """Jobs as a large fleet has them, for a shard of their own: one quick job there would stop its ticks.

    Their tasks are sent well ahead, their results are held, and now and then a round has to hurry them.
    """
    even = question("q", least_s=0.5, work_s=0.3, slow=0.1, slow_s=2.5, bad=0.02, drag_s=0.4)
    steady = {"fanout": fanout, "deadline": 2, "quorum": 0.8, "input": even, "apart": True}
    kinds = [(1.6, "sum", "carry"), (1.6, "stats", "auto"), (1.6, "histogram", "refuse"), (2, "sum", "carry")]
    kinds += [(0.8, "stats", "carry"), (0.4, "sum", "carry")]
    return {
        f"steady-{n}": steady | {"every": every, "aggregate": aggregate, "late": late}
        for n, (every, aggregate, late) in enumerate(kinds)
    }


def panel_jobs(workers):
    """Long deadlines that hang on a slow minority, which misses every deadline of a hasty job beside them.

    They keep the slow workers busy for most of PANEL_SLOTS, so seats wait after any fault.
    """
    slow = question("q", work_s=0.1, laggard_s=3)
    long = {"aggregate": "sum", "fanout": workers, "deadline": 30, "late": "refuse", "input": slow}
    return {
        "everyone": long | {"every": 4, "quorum": 1},
        "most": long | {"every": 5, "deadline": 10, "fanout": workers * 2 // 3},
        "once": long | {"every": 7, "deadline": 10, "fanout": workers // 2, "attempts": 1},
        "hasty": long | {"every": 0.7, "deadline": 0.5},
        "vote": long | {"aggregate": "vote", "pace_s": 4, "quorum": 0.5, "input": slow | {"vote": True}},
        "large": long | {"aggregate": "collect", "every": 6, "input": slow | {"size": 300_000}},
    }


def queue_jobs():
    """Backlogs: one that a provider throttles, some that are cancelled, and one of large inputs."""
    queued = {"aggregate": "sum", "fanout": 5, "deadline": 30, "quorum": 1, "input": question("q")}
    throttled = queued | {"input": question("q", limit=8)}
    return {
        "throttled": throttled | {"driver": "flood"},
        "throttled-cancelled": throttled | {"driver": "withdraw"},
        "rated": queued | {"driver": "flood", "rate": 25},
        "rated-cancelled": queued | {"driver": "withdraw", "rate": 50},
        "piled": queued | {"driver": "pile_up", "fanout": 2, "deadline": 40, "late": "carry"}
        | {"input": question("q", bulk=900_000)},
        "bystander": queued | {"every": 0.5, "deadline": 6, "fanout": 30},
    }  # fmt: skip


def extreme_jobs(workers):
    """The largest input, value and fan-out, and the shortest and longest deadlines."""
    most = (1 << 20) - 200  # which leaves room for the encoding
    whole = {"aggregate": "sum", "fanout": workers, "deadline": 20, "quorum": 1, "input": question("q")}
    return {
        "input": whole | {"pace_s": 2, "input": question("q", laggard_s=1, bulk=most)},
        "value": whole | {"pace_s": 6, "aggregate": "collect", "fanout": 12}
        | {"input": question("q", size=most)},
        "wide": whole | {"every": 5, "deadline": 5, "fanout": 65_000, "late": "refuse"},
        "instant": whole | {"every": 0.2, "deadline": 0.01, "fanout": 5, "late": "refuse"},
        "day": whole | {"pace_s": 1, "deadline": 86_400, "attempts": 16}
        | {"input": question("q", laggard_s=3)},
    }  # fmt: skip


def _listens(family, address):
    with suppress(OSError), socket.socket(family) as probe:
        probe.connect(address)
        return True
    return False


class Trial:
    def __init__(
        self,
        folder,
        jobs,
        fleets,
        *,
        shards=2,
        gateways=1,
        proxies=False,
        probes=False,
        relays=0,
        slots=SLOTS,
        pythons=(sys.executable,),
        zones=None,
    ):
        """Processes of workers take the relays in turn, and likewise the `pythons`."""
        self._slots, self._pythons = slots, itertools.cycle(pythons)
        self.folder, self.fleets, self._serials = Path(folder), [], itertools.count()
        with ExitStack() as self._cleanup:
            enter = self._cleanup.enter_context
            self.write = partial(write_line, enter(open(self.folder / "faults.log", "ab", buffering=0)))  # noqa: SIM115
            path = filter(None, [str(Path(__file__).parent / "stall"), os.environ.get("PYTHONPATH")])
            enter(mock.patch.dict(os.environ, PYTHONPATH=os.pathsep.join(path)))
            layout = {"nodes": len(zones), "zones": zones} if zones else {}
            self.cluster = LocalCluster(self.folder / "cluster", shards=shards, gateways=gateways, **layout)
            self._cleanup.callback(self.cluster.stop)
            self.network = enter(closing(Network(self.cluster))) if proxies else None
            self.cluster.start()
            self.client = enter(th.connect(self.cluster.profile("admin")))
            sockets = Path(enter(tempfile.TemporaryDirectory()))  # whose paths must be short
            relay = partial(Relay, self.cluster.profile("worker"), sockets, self.folder, write=self.write)
            self.relays = [enter(relay(f"relay-{n}")) for n in range(relays)]
            self._ways = itertools.cycle([relay.where for relay in self.relays] or [""])
            self._starvation = enter(closing(Starvation(self.folder, self.write)))
            self.hire(*fleets)
            self.client.wait_for_workers(sum(fleets), timeout=HEAL_S)
            self._start_clients(jobs, probes)
            self.wait_until_healed("the start")
            self._cleanup = self._cleanup.pop_all()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def _start_clients(self, jobs, probes):
        plan = {"profile": str(self.cluster.profile()), "nodes": self.cluster.names}
        (self.folder / "plan.json").write_text(json.dumps(plan | {"jobs": jobs, "probes": probes}))
        self._clients = spawn("clients", self.folder, errors=self.folder / "clients.stderr")
        self._cleanup.callback(end, self._clients)
        assert self._clients.stdout.readline(), (self.folder / "clients.stderr").read_text()
        lines = read_lines(self.folder / "clients.log")
        self.jobs = {line[1]: line[2] for line in lines if line[0] == "job"}

    def hire(self, *counts):
        began = monotonic()
        fleets = list(map(self._start_fleet, counts))
        for fleet in fleets:
            self._cleanup.callback(fleet.kill)
        for fleet in fleets:
            fleet.wait()
            self.write("fleet", fleet.name, fleet.count, "start", began, monotonic())
        self.fleets += fleets

    def _start_fleet(self, count):
        profile, name = self.cluster.profile("worker"), f"w{next(self._serials)}"
        return Fleet(profile, self.folder, name, count, self._slots, next(self._ways), next(self._pythons))

    def signal(self, fleet, action):
        """Freeze, thaw or kill a process of workers."""
        began = monotonic()
        getattr(fleet, action)()
        self.write("fleet", fleet.name, fleet.count, action, began, monotonic())
        if action == "kill":
            self.fleets.remove(fleet)

    @contextmanager
    def fault(self, kind, nodes, *, at=0.0, heals=True, **facts):
        """Brackets a fault on these nodes or relays, from the time `at`. The facts are record.Fault's."""
        time.sleep(max(0, at - monotonic()))
        began = monotonic()
        yield
        for node in set(nodes) & set(self.cluster.names):
            self.wait_for_ports(node, listening=True)
        facts |= {"kind": kind, "nodes": nodes, "began": began, "ended": monotonic()}
        self.write("fault", facts)
        if heals:
            self.wait_until_healed(kind)

    def wait_for_ports(self, node, listening):
        config, limit = self.cluster.config(node), monotonic() + HEAL_S
        port = config.listen(0)[1]
        for offset in 0, 2, REPLICA_PORT:
            while _listens(socket.AF_INET, (HOST, port + offset)) != listening and monotonic() < limit:
                time.sleep(0.02)
        for group in range(len(config.view().groups)):
            channel = channel_name((HOST, port + REPLICA_PORT), group)
            while _listens(socket.AF_UNIX, channel) != listening and monotonic() < limit:
                if node not in config.view().groups[group]:  # as it may learn only now
                    break
                time.sleep(0.02)

    def wait_until_healed(self, after):
        """The next fault must wait, or two together might lose a majority."""
        limit = monotonic() + HEAL_S
        while True:
            status = self.client.status()
            if all(status.leaders) and all(node.state == "serving" for node in status.nodes):
                self._starvation.pids = self._pids()
                self._starvation.workers = [fleet.process.pid for fleet in self.fleets]
                return
            assert monotonic() < limit, f"promise 7: not healed {HEAL_S} s after {after}: {status.nodes}"
            time.sleep(0.05)

    def _pids(self):
        ours = [self._clients, *(each.process for each in self.fleets + self.relays)]
        nodes = [pid for node in self.cluster.names for pid in self.cluster.pids(node).values()]
        return nodes + [process.pid for process in ours]

    def leader(self, shard):
        while not (name := self.client.status().leaders[shard]):
            time.sleep(0.02)
        return name

    def finish(self):
        """Close the jobs, read all history from every node, and let the last outcomes arrive."""
        self._clients.stdin.write(b"\n")
        assert self._clients.wait() == 0, (self.folder / "clients.stderr").read_text()
        limit, sizes = monotonic() + OUTCOMES_S, None
        while sizes != (sizes := [fleet.log.stat().st_size for fleet in self.fleets]) and monotonic() < limit:
            time.sleep(1)
        self.write("stopped", monotonic())
        self._cleanup.close()
        return Record(read_folder(self.folder))
