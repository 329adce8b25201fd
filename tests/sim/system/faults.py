"""Any faults at all, except that only a minority of disks is old, empty or damaged at one time."""

import math
from functools import partial
from random import Random

from tests.sim.system import copy_faults, hearing_faults, relay_faults, worker_faults
from tests.sim.system.copy_faults import CopyFaults
from tests.sim.system.hearing_faults import HearingFaults
from tests.sim.system.relay_faults import RelayFaults
from tests.sim.system.seen import Trouble
from tests.sim.system.worker_faults import WorkerFaults

LOOK_S = 0.05
NETWORK_TAIL_S = 1.3  # after a cut or a reboot, for TCP to resend and to connect again
REPLICA = [("replica", 1)]
TRAP_WRITES = 14  # a seal takes a leader about this many writes, from its proposal to the last reader
# With these no gateway is ever lost, so each seal is held to every worker that is back in time.
GENTLE = (
    "failover", "two_failovers", "mid_ask", "sent_away", "terminate", "starve", "worker_deaths",
    "workers_leave", *worker_faults.PASSING,
)  # fmt: skip
AT_LEADERS = "fault_failover", "fault_two_failovers", "fault_mid_ask", "fault_mid_seal"
OUTAGES = "no_majority", "half_thaw", "power_cut"
LOSSES = "kill", "kill_gateway", "reboot", "pause", "freeze", "terminate", "isolate", "worker_deaths"
DISK_LOSSES = "kill", "reboot", "failover", "old_disk", "wiped_disk", "last_copies"
COORDINATORS = (
    "kill", "kill_gateway", "rolling_restart", "reboot", "pause", "freeze", "starve", "terminate",
    "sent_away", "failover", "isolate", "reset", "no_majority", "gateways_thaw", "two_losses",
)  # fmt: skip
MIXES = "any", "any", "any", "gentle", "gentle", "outages", "outages", "workers"  # a seed draws one,
OTHER_MIXES = "hearing", "roll-outs", "copies"  # and these must be asked for


def _harm(parts):
    return "replica" if all(role == "replica" for role, _ in parts) else "loss"


class Faults(WorkerFaults, RelayFaults, HearingFaults, CopyFaults):
    """A seed uses only some kinds of fault, so that the rare ones get to meet."""

    def __init__(self, world, only, mix):
        self.world, self.clock = world, world.clock
        self.random = self._schedule = world.stream("faults")
        self.network, self.seen = world.network, world.seen
        self.active = 0  # faults that are not yet undone
        self._bad = {}  # nodes whose disks are yet to be repaired, and a count of the harm done to each
        world.harmed = self._bad
        self._images = {node: [({}, {})] for node in world.nodes}
        self._kinds = [f"fault_{name}" for name in only or self._draw_kinds(mix or self.random.choice(MIXES))]

    def _draw_kinds(self, mix):
        if self.world.workload.groups:
            return [*hearing_faults.SPLITS * 2, "worker_deaths"]
        if mix == "hearing":
            return [*self._some(hearing_faults.KINDS) * 3, self.random.choice(["failover", "worker_deaths"])]
        if mix == "copies":
            return [*copy_faults.KINDS, *self._some(DISK_LOSSES)]
        if self.world.workload.backlog:
            kinds = self.random.sample(COORDINATORS, self.random.randint(1, 5))
        elif mix == "gentle":
            kinds = self._some(GENTLE)
        elif mix == "workers":
            kinds = [*self._some(worker_faults.KINDS), *self._some(worker_faults.PASSING)]
            kinds += self.random.sample([*LOSSES, "failover", "sent_away"], self.random.randint(0, 2))
        elif mix == "roll-outs":
            kinds = ["roll_out", "worker_stalls"] * 2 + self.random.sample([*LOSSES, "failover"], 1)
            kinds += ["rolling_drain"] * 4 * self.world.workload.faults.count("rolling_drain")
        elif mix == "outages":
            kinds = ["no_majority", *self._some(OUTAGES), *self.random.sample(LOSSES, 2)]
        else:
            names = [name.removeprefix("fault_") for name in vars(Faults) if name.startswith("fault_")]
            names = sorted([*names, *worker_faults.KINDS])
            kinds = self.random.sample(names, self.random.randint(2, len(names)))
            kinds += ["mid_seal"] * self.random.randint(0, 2)
            kinds += self.world.workload.faults * (1 + len(kinds) // 8)
        if self.world.relays:
            more = self._some(relay_faults.KINDS)
            kinds += more * max(1, len(kinds) // 2 // len(more))
        return kinds

    def inject(self):
        """What one fault draws depends on the cluster's state, so each begins a new stream."""
        nodes, kind = self.world.nodes, self._schedule.choice(self._kinds)
        self.random = Random(self._schedule.random())
        node = self.random.choice(nodes + [node for node in nodes if node.leads(1)] * len(nodes))
        if (target := self.world.target) and target.visit and kind not in AT_LEADERS:
            node = next(node for node in nodes if node.name == target.visit.node)
        self.seen.tally[kind] += 1
        self.world.note(f"{kind} {node.name}")
        getattr(self, kind)(node)
        if "fault_old_disk" in self._kinds:
            node = self.random.choice(nodes)
            self._images[node].append(node.image())

    def _lasting(self, node, undo, tail_s=0.3, seconds=None, harm="loss", **details):
        """Undo a fault after a while. The node counts as troubled until it is whole again."""
        span = Trouble(node and node.name, harm, self.clock.now, **details)
        self.seen.trouble.append(span)
        self.active += 1

        def look():
            if all(one.whole for one in ([node] if node else self.world.nodes)):
                span.end = self.clock.now + tail_s
            else:
                self.clock.after(LOOK_S, look)

        def end():
            self.active -= 1
            span.undone_at = self.clock.now
            undo()
            self.clock.after(LOOK_S, look)

        seconds = self._duration() if seconds is None else seconds
        self.world.note(f"    {span.harm} {span.node} for {seconds:.3f} {span.cut or ''}")
        self.clock.after(seconds, end)

    def _duration(self):
        return self.random.choice([0.01, 0.15, 0.5, 1.2, 2.5]) * self.random.uniform(0.5, 1)

    def _long_duration(self):
        """Long enough for every timer of a worker's to run out."""
        return self.random.uniform(3.0, 6.0)

    def _some(self, things):
        return self.random.sample(things, self.random.randint(1, len(things)))

    def _block(self, node, pairs, seconds=None):
        self.network.block(pairs)
        seconds = seconds or self._duration()
        self._lasting(
            node, lambda: self.network.unblock(pairs), NETWORK_TAIL_S, seconds, "cut", cut=tuple(pairs)
        )

    def fault_kill(self, node):
        node.kill(parts := self.random.choice([node.parts, REPLICA]))
        self._lasting(node, node.start, harm=_harm(parts))

    def fault_kill_gateway(self, node):
        node.kill([part for part in node.parts if part[0] == "gateway"])
        self._lasting(node, node.start)

    def fault_rolling_restart(self, _):
        """Three times over, one at a time, the node with the most workers is killed, or its gateways are."""
        roles, step_s = {"gateway", *self._some(["gateway", "replica"])}, self.random.choice([0.6, 1.4, 1.4])

        def look(left):
            if not all(node.whole for node in self.world.nodes):
                self.clock.after(LOOK_S, look, left)
                return
            homes = [worker.visit.node for worker in self.world.workers if worker.visit]
            node = max(self.world.nodes, key=lambda node: homes.count(node.name))
            node.kill([part for part in node.parts if part[0] in roles])
            self._lasting(node, node.start, seconds=0.05)
            self.clock.after(step_s, partial(look, left - 1) if left > 1 else self._finished)

        if not self.active:
            self.active += 1
            look(3)

    def _finished(self):
        self.active -= 1

    def fault_reboot(self, node):
        node.lose_power()
        self._lasting(node, node.start, NETWORK_TAIL_S)

    def fault_power_cut(self, _):
        for node in self.world.nodes:
            self.fault_reboot(node)

    def fault_pause(self, node):
        seconds = self._duration()
        parts = self.random.choice([node.parts, REPLICA, [("gateway", 0)]])
        node.pause(parts, seconds)
        self._lasting(node, lambda: None, seconds=seconds, harm=_harm(parts))

    def fault_freeze(self, node):
        """A whole node, which goes on accepting connections and answers none."""
        if not self.active:
            self._freeze_node(node, self._long_duration())

    def fault_half_thaw(self, _):
        """Most nodes freeze together. Just enough for a majority return, and the rest much later."""
        if not self.active:
            nodes, seconds = self.world.nodes, self.random.uniform(2.0, 4.0)
            first, *rest = self.random.sample(nodes, len(nodes) // 2 + 1)
            self._freeze_node(first, seconds)
            for node in rest:
                self._freeze_node(node, seconds + self._long_duration())

    def _freeze_node(self, node, seconds):
        node.pause(node.parts, seconds)
        self._lasting(node, lambda: None, seconds=seconds)

    def fault_no_majority(self, _):
        """Most nodes, or only their replicas or gateways, are killed or frozen together."""
        nodes, seconds = self.world.nodes, self.random.choice([0.1, 0.6, 1.0, 2.0])
        roles, kills = self._some(["replica", "gateway"]), self.random.random() < 0.5
        for node in self.random.sample(nodes, self.random.randint(len(nodes) // 2 + 1, len(nodes))):
            parts = [part for part in node.parts if part[0] in roles]
            node.kill(parts) if kills else node.pause(parts, seconds)
            self._lasting(node, node.start if kills else lambda: None, seconds=seconds, harm=_harm(parts))

    def fault_starve(self, node):
        """Processes get a core only in short turns. Each wait is too short to be taken for a loss."""
        gateways = [part for part in node.parts if part[0] == "gateway"]
        nodes, parts, wait_s = self.random.choice(
            [
                ([node], gateways, self.random.choice([0.1, 0.3, 0.6])),
                ([node], gateways, 1.2),
                ([node], REPLICA, self.random.choice([0.05, 0.1, 0.3])),
                ([node], node.parts, 0.1),
                (self.world.nodes, gateways, self.random.choice([0.1, 0.3, 0.6, 0.6])),
            ]
        )
        self._lag(nodes, parts, wait_s, max(wait_s, self.random.uniform(0.5, 2.5)))

    def _lag(self, nodes, parts, wait_s, seconds):
        if not any(trouble.harm == "lag" for trouble in self.seen.troubles(self.clock.now, math.inf)):
            self.world.note(f"    {parts} wait up to {wait_s}")
            for one in nodes:
                self._starve(partial(one.hold_up, parts), wait_s, seconds)
                self._lasting(one, lambda: None, seconds=seconds, harm="lag", overload=True, wait_s=wait_s)

    def _starve(self, pause, wait_s, seconds):
        if seconds > 0:
            pause(paused_s := min(wait_s * self.random.uniform(0.5, 1), seconds))
            turn_s = paused_s + self.random.uniform(0.005, 0.03)
            self.clock.after(turn_s, self._starve, pause, wait_s, seconds - turn_s)

    def fault_terminate(self, node):
        """SIGTERM. Its workers are sent away, so its gateways count as lost only once they have exited."""
        stopping = Trouble(node.name, "lag", self.clock.now)
        self.seen.trouble.append(stopping)
        self.active += 1

        def exited():
            self.active -= 1
            stopping.end = self.clock.now
            self._lasting(node, node.start)

        node.terminate(exited)

    def fault_sent_away(self, node):
        """A gateway sends some workers elsewhere, as in rebalancing."""
        if gateway := node.gateway():
            direct = gateway.roster.live & ~gateway.relays.is_relayed[: len(gateway.roster.live)]
            connections = sorted(connection for connection in gateway.roster.hellos if direct[connection])
            for connection in (
                connections if self.world.target or not connections else self._some(connections)
            ):
                gateway.connections.move(connection, [], node.time())

    def fault_failover(self, node):
        if node.leads(1) and not self.active:
            self.random.choice([self._crash, self._freeze])(node)

    def fault_two_failovers(self, node):
        """The next leader is lost too, as it takes over or soon after."""

        def look():
            if leaders := [one for one in self.world.nodes if one.leads(1)]:
                delay_s = self.random.uniform(0, self.random.choice([TRAP_WRITES * self.world.delay_s, 0.5]))
                self.clock.after(delay_s, strike, leaders[0])
            else:
                self.clock.after(LOOK_S / 50, look)

        def strike(one):
            if not self.world.closing:
                one.kill(REPLICA)
                self._lasting(one, one.start, seconds=0.05, harm="replica")

        if node.leads(1) and not self.active:
            strike(node)
            look()

    def fault_isolate(self, node):
        others = [one.name for one in self.world.nodes if one is not node]
        self._block(node, [pair for other in others for pair in ((node.name, other), (other, node.name))])

    def fault_cut_links(self, node):
        """One way or both, to some of the other nodes."""
        self._cut(node, self._some([one.name for one in self.world.nodes if one is not node]))

    def fault_bridge(self, node):
        """One link, while no other fault lasts. It may outlast the connections, and the leader."""
        if not self.active:
            others = [one for one in self.world.nodes if one is not node]
            other = self.random.choice(others + [one for one in others if one.leads(1)] * 2).name
            self._cut(node, [other], self.random.choice([None, 1.5, 6.0]))

    def _cut(self, node, others, seconds=None):
        ways = self._some([1, -1])
        self._block(node, [(node.name, other)[::way] for other in others for way in ways], seconds)

    def fault_reset(self, node):
        if ends := [end for process in node.running.values() for end in process.ends]:
            for end in self._some(ends):
                end.reset()
                if not end.peer.process.alive:
                    self.seen.resets_after_death[end.peer.process.machine.name].append(self.clock.now)
            for worker in self.world.workers:
                worker.note_reset()
            self._lasting(node, lambda: None, seconds=0.1)

    def fault_delay(self, _):
        self.network.delay_s = self.random.choice([0.02, 0.08])
        undo = partial(setattr, self.network, "delay_s", self.world.delay_s)
        self._lasting(None, undo, harm="lag", overload=True)

    def fault_duplicates(self, node):
        for host in node.hosts.values():
            host.duplicates = self.random.choice([0.0, 0.1])

    def fault_wall_clock(self, node):
        node.wall += self.random.uniform(-3, 3)
        self._lasting(node, lambda: None, seconds=1.1, harm="replica")

    def fault_wrong_clock(self, node):
        """It restarts, alone or with all the others, and its wall clock is then far out."""
        for one in self.random.choice([[node], self.world.nodes, self.world.nodes]):
            self.random.choice([self.fault_reboot, self._restart])(one)
        node.wall += (error_s := self.random.choice([10, 3600, 172_800]) * self.random.choice([1, 1, -1]))
        self.world.note(f"    its clock moves by {error_s}")

    def _restart(self, node):
        node.kill(node.parts)
        self._lasting(node, node.start)

    def fault_slow_disk(self, node):
        host = node.hosts[1]
        host.sync_s = self.random.choice([0.05, 0.6])
        undo = partial(setattr, host, "sync_s", self.world.sync_s)
        self._lasting(node, undo, tail_s=1.0, harm="replica", overload=True)

    def fault_full_disk(self, node):
        disk = node.hosts[1].disk
        disk.full = True
        self._lasting(node, lambda: setattr(disk, "full", False), harm="replica")

    def fault_old_disk(self, node):
        self._spoil(node, lambda: node.roll_back(self.random.choice(self._images[node])))

    def fault_wiped_disk(self, node):
        self._spoil(node, lambda: node.roll_back(({}, {})))

    def fault_damage(self, node):
        def damage():
            disk = node.hosts[1].disk
            names, paths = [name for name, file in disk.files.items() if file], node.files()
            if names and self.random.random() < 0.5:
                disk.flip_byte(self.random.choice(names))
            elif paths and (data := bytearray((path := self.random.choice(paths)).read_bytes())):
                data[self.random.randrange(len(data))] ^= 0x10
                path.write_bytes(data)
                self._bad[node] = None  # it may lie unnoticed, so the disk never counts as repaired

        self._spoil(node, damage)

    def fault_last_copies(self, _):
        """Only a bare majority stores some entries. All die, and just one returns, with an older disk."""
        nodes = sorted(self.world.nodes, key=lambda node: not node.leads(1))
        *gone, witness = nodes[: len(nodes) // 2 + 1]
        image = self.random.choice([witness.image(), ({}, {})])
        for node in nodes[len(gone) + 1 :]:
            node.kill(node.parts)
            self._lasting(node, node.start, seconds=0.5)

        def strike():
            for node in gone:
                node.kill(node.parts)
                self._lasting(node, node.start, seconds=1.0)
            self._spoil(witness, lambda: witness.roll_back(image), seconds=0.0)

        self.clock.after(0.49, strike)

    def _spoil(self, node, harm, seconds=None):
        if 2 * len(self._bad.keys() | {node}) > len(self.world.nodes):
            return
        mark = object()
        self._bad[node] = self._bad.get(node, mark) and mark
        node.kill(node.parts) if self.random.random() < 0.5 else node.lose_power()
        harm()

        def look():
            if self._bad.get(node) is mark:
                self._bad.pop(node) if node.whole else self.clock.after(LOOK_S, look)

        self._lasting(node, lambda: (node.start(), look()), NETWORK_TAIL_S, seconds)

    def fault_mid_seal(self, node):
        """Strike a leader at one of the writes that follow its next proposal of a seal."""
        self._trap(node, "seal", [self._crash, self.fault_reboot, self.fault_isolate, self._freeze])

    def fault_mid_ask(self, node):
        """Kill a leader at one of the writes that follow its next proposal to open a round."""
        self._trap(node, "open", [self._crash])

    def _trap(self, node, step, strikes):
        if not node.leads(1) or (process := node.running["replica", 1]).on_write:
            return
        log = node.hosts[1].member._log
        writes, proposed = self.random.randrange(TRAP_WRITES), []
        strike = self.random.choice(strikes)
        fatal = strike in (self._crash, self.fault_reboot)

        def on_propose(entry):
            if not proposed and getattr(entry, f"{step}s"):
                proposed.append(log.last + 1)

        def spring():
            if process.alive:
                process.on_write = None
                self.world.note(f"mid-{step} {strike.__name__} {node.name}")
                strike(node)

        def on_write():
            nonlocal writes
            writes -= bool(proposed)
            if writes == -1:
                stage = "committed" if log.commit >= proposed[0] else "uncommitted"
                self.seen.tally[f"struck_with_{step}_{stage}"] += 1
                self.clock.at(0, spring)
            return writes >= 0 or not fatal

        process.on_propose, process.on_write = on_propose, on_write

    def _crash(self, node):
        node.kill(REPLICA)
        self._lasting(node, node.start, harm="replica")

    def _freeze(self, node, seconds=None):
        node.pause(REPLICA, seconds := seconds or self._duration())
        self._lasting(node, lambda: None, seconds=seconds, harm="replica")
