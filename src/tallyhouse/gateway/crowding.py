"""When a node needs more than its first gateways.

A gateway costs its node, and every leader, about as much at each tick whatever it carries. Behind relays one
could carry a node's workers, but not a lost node's as well. So unless node.toml gives their number, a node
starts with two, and either may ask the supervisor for the rest. They then stay until the node stops.
"""

import math
import signal

MORE_GATEWAYS = signal.SIGURG  # to the supervisor
FIRST_GATEWAYS = 2
DIRECT_CONNECTIONS = 2000  # with TLS, or yet to be greeted: they come in crowds when a node is lost
WORKERS = 15_000
BUSY_SHARE = 0.8  # of a core,
BUSY_S = 3.0  # over this long, which outlasts taking in a lost node's relays


class Crowding:
    def __init__(self) -> None:
        self._began, self._cpu_s = -math.inf, 0.0

    def is_crowded(self, direct: int, workers: int, cpu_s: float, now: float) -> bool:
        """`direct` is as DIRECT_CONNECTIONS counts them, and `cpu_s` is the process's so far."""
        is_busy = False
        if now >= self._began + BUSY_S:
            is_busy = cpu_s - self._cpu_s > BUSY_SHARE * (now - self._began)
            self._began, self._cpu_s = now, cpu_s
        return is_busy or direct >= DIRECT_CONNECTIONS or workers >= WORKERS
