"""The faults that the search draws on. All are the coordinator's, except a few of the worker's own."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from tests.search.cluster import ADRIFT_S, ELECTION_S, RESTART_S

BLIP_S = 0.2  # too short for anyone to judge by
LAG_S = 1.0  # long enough to be noticed, but not for a worker to leave
LONG_S = 6.0  # longer than a worker stays with a silent gateway, and its way back together
PAUSE_S = 2.5  # long enough for a worker to leave the live count, and within any scene's patience
OUTAGE_S = 12.0
RESPAWN_S = 0.3


class Moot(Exception):
    """The fault has nothing to strike, so the case is the same as one without it."""


class Fault(NamedTuple):
    strike: Callable  # takes the world
    lasts_s: float = 0.0


def require(condition):
    if not condition:
        raise Moot


def running(node):
    require(node.gateway is not None)
    return node


def kill_gateway(name, world):
    running(world.nodes[name]).kill(RESPAWN_S)


def kill_node(name, world):
    running(world.nodes[name]).kill(RESTART_S)
    world.nodes[name].leave_majority(RESTART_S)


def stop_gateway(name, world):
    require(world.nodes[name].is_listening)
    world.nodes[name].is_stopping = True


def freeze(process, seconds, world):
    require(process.port and process.frozen_until < world.now + seconds)
    process.frozen_until = world.now + seconds


def freeze_gateway(name, seconds, world):
    freeze(world.nodes[name], seconds, world)


def freeze_node(name, seconds, world):
    freeze(world.nodes[name], seconds, world)
    world.nodes[name].leave_majority(seconds)


def half_thaw(world):
    """A majority freezes, and one of its nodes returns long before the other."""
    freeze_node("a", OUTAGE_S + LONG_S, world)
    freeze_node("b", OUTAGE_S, world)


def cut_node(name, world):
    """From the other nodes, but not from its workers."""
    node = running(world.nodes[name])
    node.cut_until = node.reports.held_until = node.updates.held_until = world.now + LONG_S
    node.leave_majority(LONG_S)


def hold_messages(name, kind, world):
    pipe = getattr(running(world.nodes[name]), kind)
    require(pipe.held_until < world.now + LAG_S)
    pipe.held_until = world.now + LAG_S


def renew_session(name, world):
    node = running(world.nodes[name])
    require(not node.is_frozen and node.cut_until <= world.now)
    node.link()


def change_leader(world):
    require(world.leader.is_elected)
    world.leader.depose()


def worker_connection(world):
    worker = world.subject
    require(worker.is_alive and worker.is_direct and worker.connection.is_open)
    return worker.connection


def own_connection(world):
    """The same, for a fault that is evidence about the worker if it keeps it away for long."""
    world.subject.faulty = worker_connection(world)
    return world.subject.faulty


def pause_worker(world):
    require(world.subject.is_alive and world.subject.frozen_until <= world.now)
    world.subject.frozen_until = world.now + PAUSE_S


def relay_link(world):
    require(world.relay.active and world.relay.active.is_open)
    return world.relay.active


def reset(find, world):
    find(world).reset(world.now)


def hold(find, direction, seconds, world):
    getattr(find(world), direction).held_until = world.now + seconds


def lose(find, direction, world):
    """Bytes are held up for a moment, and then lost with the connection."""
    connection = find(world)
    getattr(connection, direction).held_until = world.now + 2 * BLIP_S
    world.at(world.elapsed + BLIP_S, lambda: connection.reset(world.now))


def _serving_gateway(connection):
    require(connection.server.is_listening and not connection.server.is_frozen)
    return connection.server.gateway


def move_worker(world):
    connection = worker_connection(world)
    _serving_gateway(connection).connections.move(connection.number, [], world.now)


def move_relay(world):
    connection = relay_link(world)
    _serving_gateway(connection).connections.move_relay(connection.number, [], world.now)


def kill_relay(world):
    require(world.relay.core)
    world.relay.kill()


def stop_relay(world):
    require(world.relay.is_listening and not world.relay.is_frozen)
    world.relay.core.drain()


def freeze_relay(seconds, world):
    freeze(world.relay, seconds, world)


# The worker, or its relay, starts on node a, and a lucky one goes to b next.
OF_CLUSTER = {
    "kill-gateway-a": Fault(partial(kill_gateway, "a"), RESPAWN_S),
    "kill-node-b": Fault(partial(kill_node, "b"), RESTART_S),
    "stop-gateway-a": Fault(partial(stop_gateway, "a"), RESTART_S),
    "pause-gateway-a": Fault(partial(freeze_gateway, "a", LAG_S), LAG_S),
    "freeze-gateway-a": Fault(partial(freeze_gateway, "a", LONG_S), LONG_S),
    "freeze-node-a": Fault(partial(freeze_node, "a", LONG_S), LONG_S),
    "freeze-node-b": Fault(partial(freeze_node, "b", LONG_S), LONG_S),
    "cut-node-a": Fault(partial(cut_node, "a"), LONG_S + ADRIFT_S),
    "half-thaw": Fault(half_thaw, OUTAGE_S + LONG_S),
    "hold-reports-a": Fault(partial(hold_messages, "a", "reports"), LAG_S),
    "hold-reports-b": Fault(partial(hold_messages, "b", "reports"), LAG_S),
    "hold-updates-a": Fault(partial(hold_messages, "a", "updates"), LAG_S),
    "new-session-a": Fault(partial(renew_session, "a")),
    "new-leader": Fault(change_leader, ELECTION_S),
    "pause-worker": Fault(pause_worker, PAUSE_S),
}
OF_WORKER = {
    "move-worker": Fault(move_worker),
    "reset-worker": Fault(partial(reset, own_connection)),
    "hold-from-worker": Fault(partial(hold, own_connection, "up", BLIP_S), BLIP_S),
    "hold-to-worker": Fault(partial(hold, own_connection, "down", LONG_S), LONG_S),
    "lose-from-worker": Fault(partial(lose, own_connection, "up"), BLIP_S),
    "lose-to-worker": Fault(partial(lose, own_connection, "down"), BLIP_S),
}
OF_RELAY = {
    "kill-relay": Fault(kill_relay, RESTART_S),
    "stop-relay": Fault(stop_relay, RESTART_S),
    "pause-relay": Fault(partial(freeze_relay, LAG_S), LAG_S),
    "freeze-relay": Fault(partial(freeze_relay, LONG_S), LONG_S),
    "move-relay": Fault(move_relay),
    "reset-link": Fault(partial(reset, relay_link)),
    "hold-from-relay": Fault(partial(hold, relay_link, "up", LAG_S), LAG_S),
    "hold-to-relay": Fault(partial(hold, relay_link, "down", LONG_S), LONG_S),
    "lose-from-relay": Fault(partial(lose, relay_link, "up"), BLIP_S),
}
FAULTS = OF_CLUSTER | OF_WORKER | OF_RELAY
