"""A cluster under load, with everything that happens to it written down in one folder."""

import itertools
import json
import os
import socket
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from time import monotonic
from unittest import mock

import tallyhouse as th
from tallyhouse.testing import LocalCluster
from tests.promises.child import end, read_lines, spawn, write_line
from tests.promises.fleet import Fleet, question
from tests.promises.network import HOST, REPLICA_PORT, Network
from tests.promises.record import Record, read_folder
from tests.promises.starvation import Starvation

HEAL_S = 60
OUTCOMES_S = 10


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


def _listens(port):
    with suppress(OSError), socket.create_connection((HOST, port)):
        return True
    return False


class Trial:
    def __init__(self, folder, jobs, fleets, *, shards=2, gateways=1, proxies=False, probes=False):
        self.folder, self.fleets, self._serials = Path(folder), [], itertools.count()
        with ExitStack() as self._cleanup:
            enter = self._cleanup.enter_context
            self.write = partial(write_line, enter(open(self.folder / "faults.log", "ab", buffering=0)))  # noqa: SIM115
            path = filter(None, [str(Path(__file__).parent / "stall"), os.environ.get("PYTHONPATH")])
            enter(mock.patch.dict(os.environ, PYTHONPATH=os.pathsep.join(path)))
            self.cluster = LocalCluster(self.folder / "cluster", shards=shards, gateways=gateways)
            self._cleanup.callback(self.cluster.stop)
            self.network = enter(closing(Network(self.cluster))) if proxies else None
            self.cluster.start()
            self.client = enter(th.connect(self.cluster.profile("admin")))
            self.hire(*fleets)
            self.client.wait_for_workers(sum(fleets), timeout=HEAL_S)
            self._start_clients(jobs, probes)
            self._starvation = enter(closing(Starvation(self.folder, self.write)))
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
        profile, began = self.cluster.profile("worker"), monotonic()
        fleets = [Fleet(profile, self.folder, f"w{next(self._serials)}", count) for count in counts]
        for fleet in fleets:
            self._cleanup.callback(fleet.kill)
        for fleet in fleets:
            fleet.wait()
            self.write("fleet", fleet.name, fleet.count, "start", began, monotonic())
        self.fleets += fleets

    def signal(self, fleet, action):
        """Freeze, thaw or kill a process of workers."""
        began = monotonic()
        getattr(fleet, action)()
        self.write("fleet", fleet.name, fleet.count, action, began, monotonic())
        if action == "kill":
            self.fleets.remove(fleet)

    @contextmanager
    def fault(self, kind, nodes, *, at=0.0, **facts):
        """Brackets a fault on these nodes, which begins at the time `at`. The facts are record.Fault's."""
        time.sleep(max(0, at - monotonic()))
        began = monotonic()
        yield
        for node in nodes:
            self.wait_for_ports(node, listening=True)
        facts |= {"kind": kind, "nodes": nodes, "began": began, "ended": monotonic()}
        self.write("fault", facts)
        self.wait_until_healed(kind)

    def wait_for_ports(self, node, listening):
        config, limit = self.cluster.config(node), monotonic() + HEAL_S
        port, groups = config.listen(0)[1], len(config.settings.groups)
        for offset in (0, 2, *range(REPLICA_PORT, REPLICA_PORT + groups)):
            while _listens(port + offset) != listening and monotonic() < limit:
                time.sleep(0.02)

    def wait_until_healed(self, after):
        """The next fault must wait, or two together might lose a majority."""
        limit = monotonic() + HEAL_S
        while True:
            status = self.client.status()
            if all(status.leaders) and all(node.state == "serving" for node in status.nodes):
                self._starvation.pids = self._pids()
                return
            assert monotonic() < limit, f"promise 7: not healed {HEAL_S} s after {after}: {status.nodes}"
            time.sleep(0.05)

    def _pids(self):
        ours = [self._clients, *(fleet.process for fleet in self.fleets)]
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
