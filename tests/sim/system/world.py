"""One seed's cluster, workload and faults, from its founding until everything has settled."""

import tempfile
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path
from random import Random

from tallyhouse.consensus.tuning import Tuning
from tallyhouse.model.view import NodeInfo, View
from tests.sim.clock import Clock
from tests.sim.hardware import draw_trips
from tests.sim.system import promises
from tests.sim.system.clients import Clients, create_idle_jobs, watch_count
from tests.sim.system.copies import Copies
from tests.sim.system.faults import Faults
from tests.sim.system.network import Network
from tests.sim.system.node import Node
from tests.sim.system.relay import Relay
from tests.sim.system.seams import simulated
from tests.sim.system.seen import Seen, Trouble
from tests.sim.system.trace import tracing
from tests.sim.system.worker import Worker
from tests.sim.system.workloads import SEATS_EACH, WORKLOADS, plan_job, workload_of

MEMORY = "/dev/shm"  # for the history's SQLite files
SETTLE_S = 15.0
NEAR_S = 0.0003  # one way, within a site


def has_several_seats(seed):
    return seed % 11 == 10


class World:
    def __init__(self, seed, folder, verbose, workload):
        self.seed = seed
        self.random = random = Random(
            seed
        )  # draws the cluster and its jobs, and nothing that timing can move
        self.workload = workload_of(random, workload)
        self.versions = random.choice(self.workload.versions)
        self.clock, self.folder, self.verbose = Clock(), folder, verbose
        self.processes, self.workers, self.closing = [], [], False
        self.on_entry = lambda node, entry: None  # a leader proposes it
        self.delay_s, self.sync_s = (
            random.choice([0.0003, 0.002, 0.005]),
            random.choice(self.workload.syncs_s),
        )
        self.drift = random.choice(self.workload.drifts)
        self.resends = random.choice(self.workload.resends)
        self.tuning = replace(
            Tuning(),
            snapshot_entries=random.choice(self.workload.snapshot_entries),
            chunk_bytes=1 << 18 if self.workload.value_bytes else random.choice([300, 1 << 18]),
            memory_bytes=random.choice([500, 1 << 23]),
            rest_after_s=0.05 if seed % 2 else Tuning.rest_after_s,  # few seeds are ever idle for that long
            large_bytes=0 if seed % 4 < 2 else Tuning.large_bytes,  # and few have such entries
        )
        self.hand_back_s = random.choice([0.5, 5.0])
        self.network = Network(self.clock, self.stream("network"), self.delay_s)
        names = list(random.choice(self.workload.nodes))
        catalog, shards = (
            names if random.random() < self.workload.catalog_share else [],
            random.choice(self.workload.shards),
        )
        groups = list(map(list, self.workload.groups)) or [catalog] + [names] * shards
        names = sorted(set().union(*groups))
        self.view = View(1, {name: NodeInfo(f"{name}:0") for name in names}, groups)
        if self.workload.trips_s:
            self.network.delay_s = self.delay_s = NEAR_S
            self.network.trips_s = draw_trips(self.stream("distances"), names, self.workload.trips_s)
        self.seen = Seen(names, self.drift)
        name = next((name for name, each in WORKLOADS.items() if each is self.workload), "special")
        self.seen.tally[f"seeds_{name}"] = 1
        if workload is None and has_several_seats(seed):
            self.workload = self.workload._replace(seats_each=SEATS_EACH)
        self.note(f"{name} work on {len(names)} nodes; delay {self.delay_s}, drift {self.drift}")
        self.copies = {group: Copies(self, group) for group in range(1, len(groups))}
        self.harmed = None  # the nodes whose disks are yet to be repaired, once `Faults` keeps count of them
        self.nodes = [Node(self, name, random.choice(self.workload.gateways)) for name in names]
        self.relays = [Relay(self, f"r{number}") for number in range(random.choice(self.workload.relays))]
        self.seen.tally["seeds_with_relays"] = int(bool(self.relays))

    def stream(self, name):
        """Randomness for one part alone, so that what the others draw does not change what it does."""
        return Random(f"{self.seed} {name}")

    def note(self, text):
        if self.verbose:
            print(f"{self.clock.now:8.3f} {text}")

    @property
    def target(self):
        """The worker at which faults are aimed, if there is one."""
        return next((worker for worker in self.workers if worker.is_slow and self.workload.is_aimed), None)

    def add_worker(self, tags=None):
        number, in_turn = len(self.seen.workers), self.workload.tags_in_turn
        tags = tags or (in_turn and in_turn[number % len(in_turn)])
        self.workers.append(Worker(self, f"w{number}", tags))

    def plan_jobs(self):
        shards = len(self.view.groups) - 1
        for number in range(1, max(shards, self.random.choice(self.workload.jobs)) + 1):
            plan = plan_job(
                self.random, self.workload, number, 1 + number % shards, len(self.workers), self.versions
            )
            self.note(f"job {number} on shard {plan.shard}: {plan.spec}")
            yield plan

    def run(self, only, mix):
        jobs = self._found()
        self.clock.after(self.hand_back_s, self._hand_back)
        faults, random = Faults(self, only, mix), self.stream("gaps between faults")
        gap_s, ends = random.choice(self.workload.fault_gaps_s), self.clock.now + self.workload.faults_s
        while self.clock.now < ends:
            self.clock.run(min(random.expovariate(1 / gap_s), gap_s * 1.5, ends - self.clock.now + 1e-6))
            faults.inject()
        self._await("the nodes", lambda: not faults.active and all(node.whole for node in self.nodes))
        self.closing = True
        self._await("the jobs' last seals", lambda: all(task.done() for job in jobs for task in job.tasks))
        self.resends = 0.0  # or some worker of a large fleet would always await an outcome
        for worker in self.workers:
            worker.resend(3)
        for job in jobs:
            job.audit()
        self._await("the last reads", lambda: all(task.done() for job in jobs for task in job.tasks))
        self._await("the last outcomes", lambda: not any(worker.awaited for worker in self.workers))
        groups = [group for group, nodes in enumerate(self.view.groups) if nodes]
        self._await("the last entries", lambda: all(map(self.is_applied_by_all, groups)))

    def _hand_back(self):
        """In place of the steward: each group's leadership goes back to one node, whenever that is whole."""
        for node in self.nodes:
            for group, host in node.hosts.items():
                holders = self._holders(group)
                heir = holders[group % len(holders)]
                if node.leads(group) and heir is not node and heir.whole:
                    node.running["replica", group].feed(host.pass_lead, heir.name, host.now)
        self.clock.after(self.hand_back_s, self._hand_back)

    def _holders(self, group):
        return [node for node in self.nodes if group in node.hosts]

    def is_applied_by_all(self, group):
        if not all(node.whole for node in self.nodes):
            return False
        statuses = [node.hosts[group].status() for node in self._holders(group)]
        return min(status.applied for status in statuses) == max(status.commit for status in statuses)

    def end(self):
        halts = list(self.seen.halts)
        for node in self.nodes:
            node.kill(node.parts)
        self.seen.halts = halts  # the end of the run is no outage
        for process in self.processes:
            process.kill()

    def _found(self):
        for node in self.nodes:
            for host in node.hosts.values():
                host.sync_s, host.sync_spread = self.sync_s, self.workload.sync_spread
            node.start()
            if self.view.groups[0]:
                node.front.run(watch_count(self, node))
        self._await("the relays", lambda: all(relay.serving for relay in self.relays))
        for _ in range(self.random.choice(self.workload.workers)):
            self.add_worker()
        self.seen.jobs = {plan.id: plan for plan in self.plan_jobs()}
        jobs = [Clients(self, plan) for plan in self.seen.jobs.values()]
        self._await("the founding", lambda: all(j.created for j in jobs) and all(n.whole for n in self.nodes))
        if self.workload.idle_jobs:
            shards = range(1, len(self.view.groups))
            creates = [self.nodes[0].front.run(create_idle_jobs(self, shard)) for shard in shards]
            self._await("the idle jobs", lambda: all(task.done() for task in creates))
            for task in creates:
                task.result()
        self.seen.trouble.append(Trouble(None, "loss", 0.0, self.clock.now))
        return jobs

    def _await(self, what, condition):
        rounds_s = sum(plan.spec.deadline * (1 + len(plan.accepted)) for plan in self.seen.jobs.values())
        most_s = SETTLE_S + rounds_s / (1 - self.drift)  # queued inputs may run one after another
        ends = self.clock.now + most_s
        while not condition():
            if self.clock.now > ends:
                raise promises.Broken((7, f"{what} did not settle: {most_s:.0f} s passed"))
            self.clock.run(0.03)
        self.note(f"settled: {what}")


def simulate(seed, verbose=False, only=(), workload=None, mix=None, trace=None):
    """Returns what was seen. Raises Broken, or whatever the product raised.

    `workload` is one or its name. `only` names kinds of fault, and `mix` one of faults.MIXES. `trace` is a
    job's id and a round's number.
    """
    drawn = workload_of(Random(seed), workload)
    is_large, is_thronged = drawn.is_large or seed % 3 == 2, drawn.has_large_gateways
    with (
        simulated(ticking=seed % 4 == 3, large=is_large, spooling=seed % 5 == 1, thronged=is_thronged),
        tempfile.TemporaryDirectory(prefix="tallyhouse-sim-", dir=MEMORY) as folder,
    ):
        world = World(seed, Path(folder), verbose, workload)
        try:
            with tracing(world, *trace) if trace else nullcontext():
                world.run(only, mix)
        except Exception:
            promises.check_so_far(world.seen)
            raise
        finally:
            world.end()
    world.seen.tally["simulated_s"] = world.clock.now
    promises.check(world.seen)
    return world.seen
