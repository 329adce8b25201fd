"""A node's budget of packets, and the spacing of its relays' writes that keeps to it.

A relay of any size would write at every tick, so a node's packets would grow with the number of machines.
Only that traffic can be slowed. It gets what the rest leaves of the budget, in equal shares.
"""

from collections.abc import Sequence
from typing import NamedTuple

from tallyhouse.wire.relay import MOST_SPACING_S, REPLY_SPACING_S

PACKETS_PER_S = 15_000  # that a node receives, with small values: a third of what filled the networks tested
NODES_AND_CLIENTS_PER_S = 2000
EXCHANGE = 2  # a relay's write, and its acknowledgement of the gateway's,
REPLIED_EXCHANGE = 1.2  # which as a rule share a packet from REPLY_SPACING_S up
IDLE_RELAY_PER_S = 7.5
STANDBY_PER_S = 3.5
DIRECT_WORKER_PER_S = 7
LEAST_SHARE = 1 / 3  # for busy relays. Slowing them further would not make up for many direct workers.


class Senders(NamedTuple):
    """Those of one gateway."""

    busy_relays: int
    idle_relays: int
    standbys: int
    direct_workers: int


class Budget:
    def __init__(self) -> None:
        self.spacing_s = 0.0  # between two writes on a link, either way, on average
        self.is_exceeded = False  # by a gateway with busy relays, in spite of that
        self._share = 1.0

    def share(self, own_workers: int, workers_by_gateway: Sequence[int]) -> None:
        """A node's gateways divide its budget as they do its workers."""
        others = max(0, sum(workers_by_gateway) - own_workers) if len(workers_by_gateway) > 1 else 0
        self._share = (own_workers + 1) / (own_workers + others + 1)

    def plan(self, senders: Senders) -> None:
        whole = self._share * (PACKETS_PER_S - NODES_AND_CLIENTS_PER_S)
        left = whole - (
            senders.idle_relays * IDLE_RELAY_PER_S
            + senders.standbys * STANDBY_PER_S
            + senders.direct_workers * DIRECT_WORKER_PER_S
        )
        each_s = senders.busy_relays / max(left, LEAST_SHARE * whole)  # between one relay's packets
        replied_s = max(REPLY_SPACING_S, REPLIED_EXCHANGE * each_s)
        self.spacing_s = min(EXCHANGE * each_s, replied_s, MOST_SPACING_S)
        wanted = senders.busy_relays * (EXCHANGE if self.spacing_s < REPLY_SPACING_S else REPLIED_EXCHANGE)
        self.is_exceeded = bool(wanted) and wanted > left * self.spacing_s * 1.001
