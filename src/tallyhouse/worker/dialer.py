"""Which node a worker dials next, and when. It is handed its time and randomness."""

from collections.abc import Mapping
from random import Random

from msgspec import Struct

from tallyhouse.errors import Overloaded, TallyhouseError, Unavailable
from tallyhouse.model.view import WORKER_PORT, endpoint
from tallyhouse.wire.worker import Welcome

CONNECT_S = 1.0  # for TCP alone: a new attempt beats the kernel's ever slower retries
FIRST_PATIENCE_S = 1.0  # for TLS and the Welcome. A frozen node accepts TCP and then says nothing...
MOST_PATIENCE_S = 8.0  # ...but so does a crowded one, and leaving its queue wastes a handshake
FIRST_PAUSE_S = 0.3
MOST_PAUSE_S = 1.0
MOVE_PAUSE_S = 0.02


class Moved(Unavailable):
    """The gateway sent this worker elsewhere."""

    def __init__(self, nodes: list[str]) -> None:
        super().__init__("the node sent this worker elsewhere")
        self.nodes = nodes


class NoWelcome(Unavailable):
    """The node took the connection and then ran out the dial's patience."""

    def __init__(self) -> None:
        super().__init__("the node did not answer in time")


class Dial(Struct, frozen=True):
    node: str
    host: str
    port: int
    at: float  # not before
    patience_s: float  # from the TCP connection to the Welcome


class Dialer:
    """`dial` is the attempt to make, or the one in use."""

    __slots__ = ("_failures", "_nodes", "_patience_s", "_random", "_refusers", "_tried", "dial", "profile")

    dial: Dial
    _patience_s: float

    def __init__(self, profile: Mapping[str, str], random: Random, now: float) -> None:
        self.profile = profile  # node names to addresses. It wins: it may name a proxy.
        self._random = random
        self._nodes: Mapping[str, str] = {}
        self._forgive()
        self._plan([], now)

    def welcomed(self, welcome: Welcome) -> None:
        self._nodes = welcome.nodes
        self._forgive()

    def failed(self, why: TallyhouseError, now: float) -> Dial:
        """Plan the next attempt, or raise `why` once most nodes have refused this worker for good.

        One refusal is not enough, since another cluster's node may have taken over an old address.
        """
        self._tried.add(self.dial.node)
        if not isinstance(why, Unavailable | Overloaded):
            self._refusers.add(self.dial.node)
            if 2 * len(self._refusers) > len({**self._nodes, **self.profile}):
                raise why
        if isinstance(why, NoWelcome):
            self._patience_s = min(2 * self._patience_s, MOST_PATIENCE_S)
        self._failures += 1
        if isinstance(why, Moved):
            return self._plan(why.nodes, now + self._random.uniform(0, MOVE_PAUSE_S))
        pause_s = min(FIRST_PAUSE_S * self._failures, MOST_PAUSE_S)
        return self._plan([], now + self._random.uniform(0, pause_s))

    def _forgive(self) -> None:
        self._failures = 0
        self._patience_s = FIRST_PATIENCE_S
        self._tried: set[str] = set()
        self._refusers: set[str] = set()

    def _plan(self, wanted: list[str], at: float) -> Dial:
        """Any node at random, which spreads a fleet evenly, but each one once before any is tried again."""
        nodes = {**self._nodes, **self.profile}
        if self._tried.issuperset(nodes):
            self._tried = {self.dial.node} if len(nodes) > 1 else set()
        names = [name for name in wanted if name in nodes] or sorted(nodes.keys() - self._tried)
        node = self._random.choice(names)
        self.dial = Dial(node, *endpoint(nodes[node], WORKER_PORT), at, self._patience_s)
        return self.dial
