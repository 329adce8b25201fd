"""A simulated machine, and the real gateway, replica and front code that runs on a node."""

import asyncio
import shutil

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.config.node import NodeConfig
from tallyhouse.front.router import Router
from tallyhouse.gateway import server as gateway_server
from tallyhouse.model.view import CATALOG, REPLICA_PORT, endpoint
from tallyhouse.replica import server as replica_server
from tallyhouse.wire.link import listen
from tests.sim.system.process import Process
from tests.sim.system.seams import Host

BATCH_S = 0.1  # a follower applies what has been committed this often


class Machine:
    """Each has its own clocks: a monotonic origin, a rate, and a wall clock that may be a day out."""

    def __init__(self, world, name):
        self.world, self.name, self.powered = world, name, True
        random = world.random
        self.origin, self.rate = random.uniform(10, 1e5), 1 + random.uniform(-1, 1) * world.drift
        self.wall = 1.8e9 + random.uniform(-1e5, 1e5)
        world.network.machines[name] = self

    def new_process(self):
        process = Process(self.world.network, self, self.world.random)
        self.world.processes.append(process)
        return process


class Config:
    """What the shells ask of a NodeConfig. Every token is good, and there is no TLS."""

    cluster, secret, node_token, marks = "sim", b"secret", "token", None
    anchor = NodeConfig.anchor

    def __init__(self, name, data, view):
        self.name, self.data, self.view = name, data, lambda: view

    def authorize(self, token, view, role): ...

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
        groups = {group: nodes for group, nodes in enumerate(world.view.groups) if nodes}
        self.hosts = {g: Host(name, g, nodes, world.random, world.tuning) for g, nodes in groups.items()}
        self.parts = [("replica", group) for group in groups] + [("gateway", i) for i in range(gateways)]
        self.config.gateways = gateways
        self.running, self.apps = {}, {}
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
            if host.now - host.caught_up_at > BATCH_S or (
                group != CATALOG and not self.apps[group].archive.whole
            ):
                return False
        return True

    def leads(self, group):
        return group in self.apps and self.apps[group].leading is not None

    def start(self):
        self.powered = True
        for part in self.parts:
            if part not in self.running:
                process = self.running[part] = self.new_process()
                process.run(self._replica(part[1]) if part[0] == "replica" else self._gateway(part[1]))

    def kill(self, parts, resets=True):
        for role, number in parts:
            if not (process := self.running.pop((role, number), None)):
                continue
            process.kill(resets)
            if role == "replica":
                self.hosts[number].kill(resets=False)
                if (app := self.apps.pop(number, None)) and number != CATALOG:
                    app.archive.close()

    def lose_power(self):
        self.kill(self.parts, resets=False)
        self.powered = False
        self.origin = self.world.random.uniform(10, 1e5)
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

    async def _gateway(self, index):
        await gateway_server.main(self.config, asyncio.Event(), index)

    async def _replica(self, group):
        server = replica_server.Server(self.config, group)
        self.apps[group] = server.app
        await listen(self.config.listen(REPLICA_PORT + group), None, server)
        await asyncio.gather(server.mesh.run(), server.app.run(), server.beat())
