"""What a gateway tells each catalog replica of its workers, five times a second.

Workers that keep their beat are on a **roll**, of which only the changes are sent. The few others are
listed in full each time. Every age counts back from the census's stamp, and errs on the old side.
"""

import numpy as np
from msgspec import Struct

CENSUS_S = 0.2
UNHEARD_S = 1.9  # no worker is counted longer after its last frame
BENCHED = 100  # workers that a census, or a live count, lists
LAGGING_RELAYS = 100  # likewise

WORKER_ID = np.dtype("<u8")
QUIET = np.dtype([("worker", WORKER_ID), ("age", "<f4")])  # of its last frame
MOVER = np.dtype([*QUIET.descr, ("due_in", "<f4")])  # and when it should have reached another gateway


class RollChange(Struct, array_like=True, frozen=True):
    """Since the last census on the same link. Apply `left` first, since a worker may be in both."""

    joined: bytes = b""  # of WORKER_ID
    left: bytes = b""
    age: float = 0.0  # every worker on the roll has sent a frame since


class KindChange(Struct, array_like=True, frozen=True):
    """Which workers have these handlers and tags, as a change. Each is named for as long as it may count."""

    handlers: tuple[tuple[str, str | None], ...]
    tags: tuple[str, ...]
    joined: bytes = b""  # of WORKER_ID
    left: bytes = b""
    team: str = ""


class TeamCensus(Struct, array_like=True, kw_only=True):
    """One team's workers. A shared worker is listed as benched under the team whose work it let down."""

    zones: dict[str, tuple[int, int]] = {}  # live and suspect workers
    # Handlers, tags, and how many of those on the rolls or in `quiet` have them.
    pools: list[tuple[list[tuple[str, str | None]], list[str], int]] = []
    slots: list[tuple[int, int]] = []  # for each of `pools`: its workers' slots, and how many are free
    benched: list[tuple[str, str]] = []  # name and cause, of the first BENCHED


class LiveWorkers(Struct, tag=True, array_like=True, kw_only=True):
    stamp: float  # the gateway's own clock, which shows how long a census was held up on its way
    age: float = 0.0  # of the gateway's last look at its sockets
    joining_s: float = 0.0  # a worker that reached the gateway this long ago may not be listed yet
    direct_roll: RollChange = RollChange()
    relayed_roll: RollChange = RollChange()  # apart, since a relay's news is older
    quiet: bytes = b""  # of QUIET: workers that have missed a beat, and still count
    movers: bytes = b""  # of MOVER: workers that it lately sent away, or that left while it stalled
    unjudged: bytes = b""  # of WORKER_ID: workers that may be live, on relays that are too far behind to say
    siblings: int = 1  # gateways on its node
    is_starved: bool = False  # of CPU, so it should be sent no more workers
    is_shut: bool = False  # it is sending its workers away, and takes no more
    teams: dict[str, TeamCensus] = {}
    counters: dict[str, float] = {}  # totals since the process started, such as drained and lost workers
    relayed: int = 0  # of its live workers
    relays: int = 0  # whose workers are here
    lagging_relays: list[str] = []  # the names of the first LAGGING_RELAYS
    kinds: list[KindChange] = []
    heard_of: dict[str, float] = {}  # by node: the age of a leader's word that it is taking workers
    recovered: list[int] = []  # as in a Report
    is_over_budget: bool = False  # it has slowed its relays all that it may, and still gets too many packets
