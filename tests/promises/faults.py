"""What is done to nodes and relays. A fault takes a trial, a node and a duration, and undoes itself."""

import math
import os
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager


def others(trial, node):
    return [name for name in trial.cluster.names if name != node]


def kill(trial, node, seconds, **facts):
    with trial.fault("kill", [node], **facts):
        trial.cluster.kill(node)
        time.sleep(seconds)
        trial.cluster.restart(node)


def freeze(trial, node, seconds, **facts):
    with trial.fault("freeze", [node], **facts):
        trial.cluster.pause(node)
        time.sleep(seconds)
        trial.cluster.resume(node)


def terminate(trial, node, seconds):
    with trial.fault("terminate", [node]):
        assert trial.cluster.terminate(node) == 0
        time.sleep(seconds)
        trial.cluster.restart(node)


def _pick(trial, node, process):
    pids = trial.cluster.pids(node)
    process = process or random.choice(sorted(set(pids) - {"supervisor"}))
    return process, pids[process]


def _reach(process):
    return {"workers": "gateway" in process, "front": process == "front"}


def kill_process(trial, node, seconds, process=None, **facts):
    process, pid = _pick(trial, node, process)
    with trial.fault(f"kill {process}", [node], **_reach(process), **facts):
        os.kill(pid, signal.SIGKILL)
        time.sleep(min(seconds, 1))


def freeze_process(trial, node, seconds, process=None, **facts):
    process, pid = _pick(trial, node, process)
    with trial.fault(f"freeze {process}", [node], **_reach(process), **facts):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(pid, signal.SIGCONT)


def _cut(trial, kind, nodes, ways, seconds, **facts):
    with trial.fault(kind, nodes, front=False, **facts):
        trial.network.cut(ways)
        time.sleep(seconds)
        trial.network.cut([])


def both_ways(trial, node):
    return [way for other in others(trial, node) for way in ((node, other), (other, node))]


def isolate(trial, node, seconds):
    _cut(trial, "isolate", [node], both_ways(trial, node), seconds, cut_off=True)


def deafen(trial, node, seconds):
    _cut(trial, "deafen", [node], [(other, node) for other in others(trial, node)], seconds, cut_off=True)


def mute(trial, node, seconds):
    _cut(trial, "mute", [node], [(node, other) for other in others(trial, node)], seconds)


def cut_partly(trial, kind, ways, seconds):
    """The third node still hears both."""
    _cut(trial, kind, list(ways[0]), ways, seconds, partial=True)


def cut_link(trial, node, seconds):
    other = random.choice(others(trial, node))
    cut_partly(trial, "cut link", [(node, other), (other, node)], seconds)


def cut_one_way(trial, node, seconds):
    cut_partly(trial, "cut one way", [random.sample([node, random.choice(others(trial, node))], 2)], seconds)


def cut_all(trial, node, seconds):
    names = trial.cluster.names
    ways = [(name, other) for name in names for other in others(trial, name)]
    _cut(trial, "cut all", names, ways, seconds, cut_off=True, outage=True)


@contextmanager
def stalled_disks(trial, nodes):
    flags = [trial.cluster.folder(node) / "stall" for node in nodes]
    for flag in flags:
        flag.with_name("stalled").unlink(missing_ok=True)
        flag.touch()
    yield
    for flag in flags:
        flag.unlink()
    assert all(flag.with_name("stalled").exists() for flag in flags), "no sync was held up"


def stall_disk(trial, node, seconds):
    with trial.fault("stall disk", [node], workers=False, front=False), stalled_disks(trial, [node]):
        time.sleep(seconds)


def _forget_marks(trial, node):
    shutil.rmtree(trial.cluster.config(node).marks)


def _restart_with(trial, kind, node, change):
    with trial.fault(kind, [node]):
        trial.cluster.kill(node)
        trial.wait_for_ports(node, listening=False)  # or the dying processes would pass for the new ones
        change(trial.cluster.folder(node) / "data")
        trial.cluster.restart(node)


def reboot(trial, node, seconds):
    _restart_with(trial, "reboot", node, lambda data: _forget_marks(trial, node))


def empty_disk(trial, node, seconds):
    _restart_with(trial, "empty disk", node, shutil.rmtree)


def damage_disk(trial, node, seconds):
    def flip(data):
        path = random.choice([path for path in sorted(data.glob("group-*/log-*")) if path.stat().st_size])
        content = bytearray(path.read_bytes())
        content[random.randrange(len(content.rstrip(b"\0")) or 1)] ^= 0x10
        path.write_bytes(content)

    _restart_with(trial, "damage disk", node, flip)


def old_disk(trial, node, seconds):
    """Half the time the machine reboots too, so that nothing shows the disk to be old."""
    image, rebooted = trial.folder / "image", random.random() < 0.5

    def restore(data):
        shutil.rmtree(data)
        image.rename(data)
        if rebooted:
            _forget_marks(trial, node)

    with trial.fault("freeze to copy", [node]):
        trial.cluster.pause(node)
        time.sleep(0.1)
        shutil.copytree(trial.cluster.folder(node) / "data", image)
        trial.cluster.resume(node)
    time.sleep(seconds)
    _restart_with(trial, "old disk and reboot" if rebooted else "old disk", node, restore)


def _kill_many(trial, kind, nodes, seconds, rebooted=False):
    with trial.fault(kind, nodes, outage=True):
        for name in nodes:
            trial.cluster.kill(name)
            if rebooted:
                _forget_marks(trial, name)
        time.sleep(seconds)
        trial.cluster.start(wait=False)


def kill_majority(trial, node, seconds):
    _kill_many(trial, "kill majority", others(trial, node), seconds)


def reboot_all(trial, node, seconds):
    _kill_many(trial, "reboot all", trial.cluster.names, seconds, rebooted=True)


def freeze_majority(trial, node, seconds):
    """One of the two comes back well after the other, and workers that dial it get no answer."""
    first, last = random.sample([node, random.choice(others(trial, node))], 2)
    with trial.fault("freeze", [last]):
        with trial.fault("freeze majority", [first, last], outage=True, heals=False):
            trial.cluster.pause(first)
            trial.cluster.pause(last)
            time.sleep(seconds)
            trial.cluster.resume(first)
        time.sleep(4)
        trial.cluster.resume(last)


def _starve(pid, seconds):
    """It runs for a fifth of each second."""
    for _ in range(math.ceil(seconds)):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.8)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.2)


def starve_process(trial, node, seconds, process=None):
    process, pid = _pick(trial, node, process)
    with trial.fault(f"starve {process}", [node], **_reach(process), starving="gateway" in process):
        _starve(pid, seconds)


def starve_node(trial, node, seconds):
    with trial.fault("starve node", [node], starving=True):
        _starve(-trial.cluster.pids(node)["supervisor"], seconds)


def starve_gateway(trial, node, seconds):
    starve_process(trial, node, seconds, "gateway-0")


def kill_porter(trial, node, seconds):
    """With a replica, whose peers then need the porter to link to it again."""
    pids = trial.cluster.pids(node)
    with trial.fault("kill porter and replica", [node], workers=False, front=False):
        os.kill(pids["porter"], signal.SIGKILL)
        os.kill(pids[random.choice([name for name in pids if "replica" in name])], signal.SIGKILL)
        time.sleep(min(seconds, 1))


def freeze_porter(trial, node, seconds):
    """While another node restarts, and so has to link to this one afresh."""
    porter, other = trial.cluster.pids(node)["porter"], random.choice(others(trial, node))
    with trial.fault("freeze porter and kill a node", [other]):
        os.kill(porter, signal.SIGSTOP)
        trial.cluster.restart(other)
        time.sleep(seconds + 2)
        os.kill(porter, signal.SIGCONT)


def lose_gateways(trial, node, seconds):
    """Every one of them, killed or frozen."""
    names, stop = trial.cluster.names, random.choice([signal.SIGKILL, signal.SIGSTOP])
    pids = [pid for name in names for role, pid in trial.cluster.pids(name).items() if "gateway" in role]
    with trial.fault(f"{stop.name} every gateway", names, front=False):
        for pid in pids:
            os.kill(pid, stop)
        time.sleep(seconds if stop == signal.SIGSTOP else 1)
        for pid in pids if stop == signal.SIGSTOP else ():
            os.kill(pid, signal.SIGCONT)


def freeze_and_break(trial, node, seconds):
    """Once its workers have left, all lose their own connections, and may dial the frozen node."""
    with trial.fault("freeze, and break connections", [node]):
        trial.cluster.pause(node)
        time.sleep(3 + seconds)
        for fleet in trial.fleets:
            fleet.break_connections()
        time.sleep(2)
        trial.cluster.resume(node)


def kill_all(trial, node, seconds):
    _kill_many(trial, "kill all", trial.cluster.names, seconds)


def stop_in_turn(trial, node, seconds):
    for name in node, *others(trial, node):
        terminate(trial, name, 0)


def _stop_relay(trial, kind, stop, seconds):
    relay = random.choice(trial.relays)
    with trial.fault(kind, [relay.name]):
        relay.process.send_signal(stop)
        relay.process.wait()
        time.sleep(seconds)
        relay.start()


def kill_relay(trial, node, seconds):
    _stop_relay(trial, "kill relay", signal.SIGKILL, seconds)


def terminate_relay(trial, node, seconds):
    _stop_relay(trial, "terminate", signal.SIGTERM, seconds)


def freeze_relay(trial, node, seconds):
    relay = random.choice(trial.relays)
    with trial.fault("freeze relay", [relay.name]):
        relay.freeze()
        time.sleep(seconds)
        relay.thaw()


def starve_relay(trial, node, seconds):
    relay = random.choice(trial.relays)
    with trial.fault("starve relay", [relay.name], starving=True):
        _starve(relay.process.pid, seconds)


def lose_relay_and_node(trial, node, seconds):
    """The relay's workers must find a node while one of the three is failing too."""
    with ThreadPoolExecutor() as pool:
        relay = pool.submit(random.choice([kill_relay, terminate_relay, freeze_relay]), trial, node, seconds)
        time.sleep(random.uniform(0, 1.5))
        random.choice([freeze, freeze, kill, isolate])(trial, node, seconds)
        relay.result()


OF_RELAYS = (kill_relay, terminate_relay, freeze_relay, starve_relay, lose_relay_and_node) * 2
ALL = (
    *(kill, freeze, terminate, kill_process, kill_process, freeze_process, freeze_process),
    *(isolate, deafen, mute, cut_link, cut_link, cut_one_way, cut_one_way),
    *(stall_disk, reboot, empty_disk, damage_disk, old_disk),
    *(cut_all, kill_majority, reboot_all, freeze_majority, starve_process),
    *(starve_node, starve_gateway, kill_porter, freeze_porter, lose_gateways, kill_all, stop_in_turn),
    freeze_and_break,
)
