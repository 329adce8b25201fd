"""Records each second what this machine's cores, network and disk do, for `phases.py` to read.

Run `python tools/storm/gauges.py ROLE --until UNIX_TIME` on each machine of a drill, with METER_FOLDER set.
Every figure is a total so far. With `--peer`, it also times a connection to each of those in turn.
"""

import contextlib
import itertools
import os
import socket
import threading
import time
from collections import Counter
from pathlib import Path

import click
import meter
import psutil

PEER_S = 2.0  # between two connections
LEAST_CPU_S = 0.05  # of a kind of process that is worth recording


def read_machine(interface):
    cpu, net = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[interface]
    disk = psutil.disk_io_counters()
    names, counts = (line.split() for line in _read("/proc/net/snmp").splitlines() if line.startswith("Tcp:"))
    return {
        "user": cpu.user + cpu.nice, "kernel": cpu.system, "interrupts": cpu.irq + cpu.softirq,
        "stolen": cpu.steal, "idle": cpu.idle, "iowait": cpu.iowait,
        "queued": int(_read("/proc/pressure/cpu").split()[4].removeprefix("total=")) / 1e6,
        "packets_in": net.packets_recv, "packets_out": net.packets_sent,
        "bytes_in": net.bytes_recv, "bytes_out": net.bytes_sent, "dropped": net.dropin + net.dropout,
        "resent": int(counts[names.index("RetransSegs")]), "written": disk.write_bytes,
    }  # fmt: skip


class Processes:
    """Seconds on a core, and seconds that the main thread waited for one, by kind. The dead still count."""

    def __init__(self):
        self._kinds, self._seconds = {}, {}

    def read(self):
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error, OSError):
                if kind := self._kind(process):
                    queued_s = int(_read(f"/proc/{process.pid}/schedstat").split()[1]) / 1e9
                    self._seconds[kind, process.pid] = sum(process.cpu_times()[:2]), queued_s
        running, queued = Counter(), Counter()
        for (kind, _), (running_s, queued_s) in self._seconds.items():
            running[kind] += running_s
            queued[kind] += queued_s
        worthy = (kind for kind in running if running[kind] >= LEAST_CPU_S)
        return {kind: [round(running[kind], 2), round(queued[kind], 2)] for kind in worthy}

    def _kind(self, process):
        """None for the kernel's threads. A process that has only just begun may yet change its name."""
        if process.pid in self._kinds:
            return self._kinds[process.pid]
        command = process.cmdline()
        kind = command and (command[-3] if "tallyhouse.drill.child" in command else process.name())
        if time.time() > process.create_time() + 2:
            self._kinds[process.pid] = kind
        return kind


def time_peers(peers):
    """A refusal takes one round trip too, so the port need not be open."""
    for peer in itertools.cycle(peers):
        host, _, port = peer.rpartition(":")
        address, began = (socket.gethostbyname(host), int(port)), time.monotonic()
        with socket.socket() as connection:
            connection.settimeout(PEER_S)
            connection.connect_ex(address)
            meter.note("trip", peer, round(took_s := time.monotonic() - began, 5))
        time.sleep(max(0, PEER_S - took_s))


def _read(path):
    return Path(path).read_text()


@click.command()
@click.argument("role")
@click.option("--begin", default=0.0, help="The Unix time of the first reading.")
@click.option("--until", type=float, required=True)
@click.option("--interface", default="eth0", type=click.Choice(list(psutil.net_if_stats())))
@click.option("--peer", "peers", multiple=True, metavar="HOST:PORT")
def main(role, begin, until, interface, peers):
    meter.note("process", socket.gethostname(), role)
    threading.Thread(target=time_peers, args=[peers], daemon=True).start()
    os.nice(10)  # this thread alone
    processes = Processes()
    while time.time() < until:
        time.sleep(max(1 - time.time() % 1, begin - time.time()))
        machine = {name: round(total, 2) for name, total in read_machine(interface).items()}
        meter.note("gauges", machine, processes.read())


if __name__ == "__main__":
    main()
