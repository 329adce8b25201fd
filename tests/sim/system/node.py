"""A simulated machine, and the real gateway, replica and front code that runs on a node."""

import asyncio
import shutil
from functools import partial
from types import SimpleNamespace

from msgspec.msgpack import Decoder

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.config.node import NodeConfig
from tallyhouse.front.router import Router
from tallyhouse.gateway import server as gateway_server
from tallyhouse.model.view import CATALOG, endpoint
from tallyhouse.replica import server as replica_server
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.wire.mesh import round_key
from tests.sim.system.process import Process
from tests.sim.system.seams import Host
from tests.sim.system.seen import FRONT, Decision, Halt

BATCH_S = 0.1  # a follower applies what has been committed this often

_entry = Decoder(Entry)


class Machine:
    """Each has its own clocks: a monotonic origin, a rate, and a wall clock that may be a day out."""

    def __init__(self, world, name):
        self.world, self.name, self.powered = world, name, True
        self.random = random = world.stream(f"machine {name}")
        self.origin, self.rate = random.uniform(10, 1e5), 1 + random.uniform(-1, 1) * world.drift
        self.wall = 1.8e9 + random.uniform(-1e5, 1e5)
        world.network.machines[name] = self

    def time(self):
        return self.origin + self.world.clock.now * self.rate

    def new_process(self):
        process = Process(self.world.network, self, self.random)
        self.world.processes.append(process)
        return process


class Config:
    """What the shells ask of a NodeConfig. Every token is good, and there is no TLS."""

    cluster, secret, node_token, marks = "sim", b"secret", "token", None
    anchor, log = NodeConfig.anchor, NodeConfig.log
    requires_checksum = True
    settings = SimpleNamespace(joined=0)

    def __init__(self, name, data, view):
        self.name, self.data, self.view = name, data, lambda: view
        self.started = set()  # the groups whose replicas have run here
        self.used = set()

    def founding(self, group):
        return SimpleNamespace(exists=lambda: group not in self.started)

    def addresses_of(self, node, view):
        return [self.address_of(node, view)]

    def authorize(self, token, view, role): ...

    def store(self, view): ...

    def shard_budget(self, replicas):
        return 512 << 20

    def client_tls(self): ...

    def server_tls(self): ...

    def address_of(self, node, view):
        return view.nodes[node].address

    def listen(self, offset):
        return endpoint(self.view().nodes[self.name].address, offset)


class Node(Machine):
    """Its parts are named ("replica", group) and ("gateway", index). The front stores nothing, and stays."""

    def __init__(self, world, name, gateways):
        super().__init__(world, name)
        self.config = Config(name, world.folder / name, world.view)
        self.config.data.mkdir()
        groups = {group: nodes for group, nodes in enumerate(world.view.groups) if name in nodes}
        self.hosts = {
            group: Host(name, group, nodes, world.stream(f"replica {name} {group}"), world.tuning)
            for group, nodes in groups.items()
        }
        self.parts = [("replica", group) for group in groups] + [("gateway", i) for i in range(gateways)]
        self.config.gateways = gateways
        self.running, self.apps = {}, {}
        self.slow_copies = 0  # faults that keep its history from filling its gaps
        self._deaths = {}  # the Halt of each part that does not run
        self.front = self.new_process()
        self.router = Router(Mesh(self.config, "front"))
        self.front.run(self.router.mesh.run())

    @property
    def whole(self):
        """Everything runs, each replica has a synced seat and keeps up, and its history has no gaps."""
        if len(self.running) < len(self.parts) or len(self.apps) < len(self.hosts):
            return False
        for group, host in self.hosts.items():
            status, log = host.status(), host.member._log
            if not status.voting or status.alarm or log.synced < log.membership_index or not status.leader:
                return False
            if log.membership.unanimous:  # its peers have yet to confirm a recovery, which needs them all
                return False
            asleep_s = 0.0 if status.applied < status.commit else host.slack_s  # one that rests steps seldom
            if host.now - host.caught_up_at > BATCH_S + asleep_s or (
                group != CATALOG and not self.apps[group].archive.whole
            ):
                return False
        return True

    def leads(self, group):
        return group in self.apps and self.apps[group].leading is not None

    def gateway(self):
        """The core of its first gateway, while that runs."""
        process = self.running.get(("gateway", 0))
        return getattr(process, "gateway", None) if process and not process.paused else None

    def start(self):
        self.powered = True
        for part in self.parts:
            if part not in self.running:
                if death := self._deaths.pop(part, None):
                    death.end = self.world.clock.now
                process = self.running[part] = self.new_process()
                process.stop, process.on_propose = asyncio.Event(), None
                process.run(self._serve(part, process))

    def boot(self, group, service, send, after_step):
        self.apps[group] = after_step.__self__.app
        self.config.started.add(group)
        if group != CATALOG:
            service.propose = partial(self._propose, self.running["replica", group], service)
            service.lead = partial(self._lead, service.lead)
            service.apply = partial(self._apply, group, service, service.apply)
            self.hosts[group].on_step = partial(self._count_copies, group)
        return self.hosts[group].boot(service, send, after_step)

    def pause(self, parts, seconds):
        """A freeze of every part is of the whole machine, and so of its front too."""
        now = self.world.clock.now
        if parts == self.parts:
            self.front.pause(seconds)
            self.world.seen.halts.append(Halt(self.name, FRONT, False, now, now + seconds))
        for part in [part for part in parts if part in self.running]:
            self.running[part].pause(seconds)
            self.world.seen.halts.append(Halt(self.name, part, False, now, now + seconds))

    def hold_up(self, parts, seconds):
        """One wait of a starved process. Several nodes' waits may overlap, but they make no outage."""
        for part in [part for part in parts if part in self.running]:
            self.running[part].pause(seconds)

    def terminate(self, done):
        """As the supervisor does on SIGTERM: the gateways stop in good order, and then the replicas."""
        processes = dict(self.running)

        def look():
            left = [part for part, process in processes.items() if process.alive]
            for part in [part for part in left if part[0] == "gateway"] or left:
                processes[part].feed(processes[part].stop.set)
            self.world.clock.after(BATCH_S / 5, look if left else done)

        look()

    def kill(self, parts, resets=True):
        for role, number in parts:
            if not (process := self.running.pop((role, number), None)):
                continue
            process.kill(resets)
            for halt in self.world.seen.halts:  # a freeze does not outlast its process
                if (halt.node, halt.part) == (self.name, (role, number)):
                    halt.end = min(halt.end, self.world.clock.now)
            self._deaths[role, number] = Halt(self.name, (role, number), True, self.world.clock.now)
            self.world.seen.halts.append(self._deaths[role, number])
            if role == "replica":
                self.hosts[number].kill(resets=False)
                if (app := self.apps.pop(number, None)) and number != CATALOG:
                    app.archive.close()

    def lose_power(self):
        self.kill(self.parts, resets=False)
        for end in list(self.front.ends):  # or its old links would show that the machine still runs
            end.break_off()
        self.powered = False
        self.world.seen.reboots.append((self.world.clock.now, self.name))
        self.origin = self.random.uniform(10, 1e5)
        for host in self.hosts.values():
            host.lose_power()

    def files(self):
        return sorted(path for path in self.config.data.rglob("*") if path.is_file())

    def image(self):
        return {g: host.disk.image() for g, host in self.hosts.items()}, {
            path: path.read_bytes() for path in self.files()
        }

    def roll_back(self, image):
        disks, files = image
        for group, host in self.hosts.items():
            host.disk.roll_back(disks.get(group, {}))
        shutil.rmtree(self.config.data)
        self.config.data.mkdir()
        for path, data in files.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(data)

    def _lead(self, lead, term, now, fed_term):
        self.world.note(f"    {self.name} leads in term {term}")
        self.world.seen.elections.append(self.world.clock.now)
        lead(term, now, fed_term)

    def _apply(self, group, shard, apply, entry, now):
        apply(entry, now)
        member = self.hosts[group].member
        index = member._machine.applied
        self.world.copies[group].applied(index, member._log.term(index), shard.machine.seq)

    def _count_copies(self, group):
        if self.world.harmed is not None:
            self.world.copies[group].check(self.world.harmed)

    def _propose(self, process, shard, now):
        """Note when rounds open and seal, which nothing outside a leader can see exactly."""
        if data := type(shard).propose(shard, now):
            entry, seen, at = _entry.decode(data), self.world.seen, self.world.clock.now
            openings = [*entry.opens, *(getattr(command, "opening", None) for command in entry.commands)]
            numbers = {job.id: job.opened for job in shard.machine.jobs.values()}
            for opening in filter(None, openings):
                numbers[opening.job] += 1
                seen.last_opened[opening.job, numbers[opening.job]] = at
                uncounted_s = shard.machine.stood_still  # which a seal's start includes
                decision = Decision(at, entry.clock + uncounted_s)
                seen.openings.setdefault((opening.job, opening.started + uncounted_s), decision)
            for seal in entry.all_seals():
                uncounted_s = shard.machine.open[round_key(seal.job_id, seal.round)].stood_still
                seen.sealings.setdefault(seal.digest, Decision(at, entry.clock + uncounted_s))
            self.world.on_entry(self.name, entry)
            if process.on_propose:
                process.on_propose(entry)
        return data

    async def _serve(self, part, process):
        role, number = part
        await (replica_server if role == "replica" else gateway_server).main(
            self.config, process.stop, number
        )
        self.world.clock.at(0, lambda: process.alive and self.kill([part]))
