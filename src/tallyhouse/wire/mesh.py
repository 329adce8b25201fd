"""One-way messages between replicas and the gateways and fronts that attach to them."""

import math

import numpy as np
from msgspec import Struct

from tallyhouse.model.job import Need
from tallyhouse.model.view import View

# A round's key is its job's id above its number. A blob row's word indexes the message's blobs.
# `slot` is the gateway's own number for the connection.
RESULT = np.dtype(
    [("key", "<u8"), ("worker", "<u8"), ("word", "<u8"), ("seat", "<u4"), ("kind", "<u2"), ("slot", "<u2")]
)
CLAIM = np.dtype([("key", "<u8"), ("seat", "<u4"), ("zone", "<u2"), ("state", "<u2")])
# A claim's states: the seat's worker is live, or is not; no worker was free for it; its task has yet to go
# out; it had a worker here, who may hold it still through another gateway.
OWED, SILENT, VACANT, QUEUED, LEFT = range(5)
NO_ANSWER = "no_answer"  # the cause of blame for seats still owed at the deadline

LEAD_BEAT_S = 0.04  # how often a front hears a leader, and a leader with open rounds hears a gateway
LEAD_SILENT_S = 0.2  # after which the other is given up
IDLE_BEAT_S = 0.2  # the same two, where no round waits on it
IDLE_SILENT_S = 0.6
ECHO_S = 0.1  # a leader is answered at least this often, to show that the link works both ways
TICK_S = 0.032  # between a busy shard's entries: see rounds.pace
TICK_SLACK_S = 0.002  # ticks this close are served together
HURRY_S = 0.05  # for a leader's hurry to reach the workers
CENSUS_S = 0.2
BENCHED = 100  # workers that a census, or a live count, lists
RETELL_S = 120.0  # a gateway tells a shard a worker's name again after this long


def round_key(job: int, number: int) -> int:
    return job << 32 | number


class Notice(Struct, tag=True, array_like=True):
    pass


class Lead(Notice):
    """From a replica: sent when that changes, and as a leader's heartbeat, which is answered."""

    term: int  # 0 from a follower
    leading: bool


class NewView(Notice):
    """From a catalog replica."""

    view: View


class Clock(Notice):
    """From a shard's leader to its followers."""

    term: int
    now: float


class Ask(Struct, array_like=True):
    """Fill these seats of a round. Times are on the shard's clock."""

    key: int
    seats: bytes  # 32 bits each
    need: Need
    job: str
    input: bytes
    start: float
    due: float
    hold: float
    expires: float
    # Offer only to workers that cannot hold a seat in this round from an earlier connection: those new to
    # the cluster, or connected before the Report with this stamp. None lifts the rule.
    stamp: float | None
    lull: float = math.inf  # from then results may be held again, unless the round is hurried


class Sealed(Struct, array_like=True):
    key: int
    cancel: bytes  # seats still owed whose results would be refused
    blame: bytes  # seats that failed, or went unanswered to the deadline, while others were answered
    cause: str  # the commonest reason among those


class Update(Notice):
    """From a shard's leader to a gateway. A session lasts while neither gives the other up."""

    session: tuple[int, int]  # the term, and a number that rises within it
    start: list[int] | None = None  # starts the session: the open rounds. Resend results, claim seats afresh.
    needs: list[Need] | None = None  # what to report supply for, when that changes
    outcomes: list[bytes] = []  # 32 bits for each result, for each Report that had any, in order
    asks: list[Ask] = []
    sealed: list[Sealed] = []
    opened: list[int] = []  # rounds; their jobs' waiting results should be sent again
    ended: list[int] = []  # jobs; likewise
    clock: float = 0.0  # the shard's, as this is sent
    pace: float = 0.0  # seconds between the leader's entries; results may gather for about as long
    hurry: list[tuple[int, bytes, float]] = []  # each slow round's key, unanswered seats and start
    tick: float | None = None  # when to send the next report, with news or without; the leader waits for it


class Report(Notice):
    """From a gateway to a shard's leader."""

    session: tuple[int, int]  # the term, and a number that rises within it
    stamp: float  # the gateway's own clock
    results: bytes = b""
    blobs: bytes = b""  # a MessagePack array of them, if any, which the leader reads in place
    names: dict[int, str] = {}  # of workers that the shard may not know
    claims: bytes = b""
    zones: list[str] = []  # what the claims' zone numbers mean
    supply: list[tuple[Need, int, int]] | None = None  # live workers that match, and how many have room
    open: bool = True  # False asks that no more seats be sent, as the gateway is shutting down


class Census(Notice):
    """From a gateway to each catalog replica, five times a second."""

    workers: bytes  # 64-bit ids of its live workers
    age: float  # seconds since the detector judged them
    zones: dict[str, tuple[int, int]]  # live and suspect workers
    pools: list[tuple[list[tuple[str, str | None]], list[str], int]]  # handlers, tags, live workers
    benched: list[tuple[str, str]]  # name and cause, of the first BENCHED
    counters: dict[str, float]  # totals since the process started, such as drained and lost workers
    stamp: float  # the gateway's own clock, which shows how long a census was held up on its way
    siblings: int = 1  # gateways on its node
    prompt: int = 0  # the first so many of its workers were heard within PROMPT_S


class Crowd(Notice):
    """From the catalog's leader to gateways: the nodes that are taking workers."""

    nodes: dict[str, list[int]]  # the live workers of each gateway that is heard


class Hail(Notice):
    """From a shard's leader to a gateway, by every path at once. The gateway returns it by the same one."""

    term: int
    serial: int
    heard: bool  # its reports arrive, so it need not send its workers elsewhere


class Deaf(Notice):
    """From a gateway to a leader that it has stopped hearing."""


class Reach(Notice):
    """From a shard's replica to the others: the gateways linked to it, whenever that changes."""

    gateways: list[tuple[int, str]]


class Witness(Notice):
    """From a follower: it has passed this hail on, if it could."""

    serial: int


class ViaFollower(Notice):
    """Between a leader and a follower, for a gateway or about it."""

    gateway: tuple[int, str]
    message: Update | Report | Hail | Witness
