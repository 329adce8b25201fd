"""The protocol between a worker and a gateway. docs/protocol.md describes it in full.

In each frame from a worker, the header's count is the number of tasks that it has finished or dropped on
this connection, modulo 65,536. The gateway takes the worker's free slots from that.

Two facts keep seats exact. A worker that reconnects begins with its **inventory**: a HELD row for each task
that is running, or has no outcome and is not past its deadline. And each of its writes **acknowledges** the
tasks that have reached it.
"""

import struct
from typing import Annotated

from msgspec import Meta, Struct

from tallyhouse.formats.older import Since

# From a worker.
HELLO = 1  # Hello. Nothing else may be sent before WELCOME, and some frame must follow WELCOME at once.
BEAT = 2  # RECEIVED, which two ignored bytes may follow, or empty. The gateway sends it too, empty.
NUMBERS = 3  # rows of kind FLOAT, INT, HELD or RELEASED
VALUES = 4  # msgpack [rows, [blob, ...]]: rows of kind BLOB, ERROR, ABSTAINED, RETRYING or NOTE
DRAIN = 5  # offer me nothing more. Empty if I am leaving for good, and MOVING if I will connect elsewhere.
# From a gateway.
WELCOME = 16  # Welcome; sent again when the nodes change
REJECT = 17  # Reject, then the connection closes
TASKS = 18  # `count` tickets, then a msgpack list of as many Offers
OUTCOMES = 19  # 16 bytes each: the first twelve of a ticket, then a model.outcome number
MOVE = 20  # msgpack list of node names: reconnect now, to one of these (empty: to any other node)
HURRY = 21  # empty: a round is slower than usual, so the tasks that you have now get no lull
NOTED = 22  # msgpack list of Noted
READ = 23  # READ_BODY, after a connection's first bytes and then each READ_BYTES. From PACED_PROTOCOL.

MOVING = b"\x01"
RECEIVED = struct.Struct("<H")  # `Hello.busy` and the tasks that have come since, modulo 65,536
READ_BODY = struct.Struct("<Qq")  # the bytes read since the welcome, and the gateway's clock in microseconds

READ_BYTES = 4096
FRAME_ROWS = 4096  # in one NUMBERS or VALUES frame
RETRYING_BYTES = 4000  # at the end of a RETRYING row's blob, that are passed on
UNANSWERED_ROWS = 32_768  # results of one connection that may await outcomes
NOTE_CHARGES = 3072  # in one note
ACCOUNT_S = 1800.0  # for which unconfirmed spend may be resent. A shard remembers it for twice as long.

# Row kinds beyond the values' FLOAT, INT and BLOB.
ERROR = 4  # the blob is UTF-8 text
ABSTAINED = 5  # the blob is UTF-8 text
HELD = 6  # after a reconnect: I still have this seat. The word is the milliseconds to its deadline.
RELEASED = 7  # I give this seat up. Like HELD, it gets no outcome.
RETRYING = 8  # my task will run again, after the error in the blob. It gets no outcome. See `Welcome`.
NOTE = 9  # the blob is a Note. It gets a NOTED frame, and no outcome. See `Welcome`.
DECLINED = 1  # the word of a RELEASED whose task was never started

# An ERROR whose text begins with one of these stands for a result that was too large to send. It is text, and
# no kind of row, since released workers say it so and released relays pass on no other kind.
OVERSIZE = b"TooLarge: the result is "
OVERSIZE_TEXTS = (
    OVERSIZE,
    b"TypeError: cannot encode a value that is circular or nested ",
    b"TypeError: cannot encode an integer of ",
    b"the handler's process failed: it wrote a line over the limit of ",  # until 0.8.0
)

# A row is the task's ticket, unchanged, with a kind and a value after it.
TICKET_BYTES = 22
ROW_BYTES = 32
ROW = struct.Struct("<22sHQ")
TICKET_SEAT = struct.Struct("<4xII")  # a ticket's round and seat
PLAIN_ITEMS = 9  # of an Offer, before those that a Hello must ask for

Serial = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Charge = tuple[Serial, Serial, Serial, int | float]  # its first note's serial, round, seat and amount


class Hello(Struct, kw_only=True):
    protocol: int
    token: str
    name: str
    handlers: list[tuple[str, str | None]]  # name and version
    tags: list[str] = []
    zone: str = ""
    slots: int = 32
    busy: int = 0  # tasks still running from an earlier connection
    held: int | None = None  # its tasks that are not past their deadlines; a row will follow for each
    identity: bytes = b""  # from the first Welcome, so that a worker that reconnects stays the same worker
    keys: bool = False  # asks for each round's key in its offers
    once: bool = False  # asks for `Offer.once`, and so for keys too
    notes: bool = False  # asks for those and `Offer.extra`, and to send NOTE rows
    up_to: int = 1  # the newest protocol that it also speaks


class Welcome(Struct, kw_only=True):
    identity: bytes  # secret
    worker: int  # the id in contributor lists
    node: str
    nodes: dict[str, str]  # name to HOST:PORT; workers connect at PORT + WORKER_PORT
    retrying: bool = True  # the node and its relays take RETRYING rows. One that leaves this out does not.
    former: dict[str, list[str]] = {}  # by name: addresses of earlier nodes, for which a profile does not win
    notes: bool = False  # the Hello asked, and the node and any relay on the way take NOTE rows
    echoes: bool = False  # the nodes answer a BEAT that comes before the Hello, and keep the connection
    protocol: int = 1  # of this connection
    store: bool = False  # the cluster has one, for large values


class Reject(Struct, kw_only=True):
    error: str  # a class in tallyhouse.errors. Only Overloaded and Unavailable are worth a retry.
    message: str


class Note(Struct, omit_defaults=True, gc=False):
    """A task's state, or what its worker has spent on its job: see worker/notebook.py."""

    serial: Serial  # rises with each of the worker's notes
    save: bytes | None = None  # as tallyhouse.values encodes it
    account: Serial = 0
    spent: dict[str, int | float] = {}  # the account's totals so far
    charges: Annotated[dict[str, list[Charge]], Since(10)] = {}  # by name: their unconfirmed parts


class Noted(Struct, array_like=True, frozen=True, gc=False):
    """The answer to a note. A worker from before BUDGET_PROTOCOL is sent only the first two items."""

    serial: int
    refusal: str = ""  # why it will never be synced
    has_budget: bool = True  # false for spend, if its job's budget is gone


class Extra(Struct, omit_defaults=True, gc=False):
    meta: dict[str, str] = {}
    timeout_ms: int = 0  # from the task's first start
    saved: bytes | None = None  # by the seat's earlier workers
    source: bytes | None = None  # of a following job: see model/source.py
    seats: int = 1  # of this round, that the worker may have


class Offer(Struct, array_like=True, gc=False):
    """What all tasks of a round share. The times after `start_ms` count from the task's start."""

    job: str
    handler: str
    version: str | None
    input: bytes  # as tallyhouse.values encodes it
    start_ms: int  # from the frame's arrival. A periodic round's tasks are sent a little ahead.
    remaining_ms: int  # to the round's deadline
    hold_ms: int  # until then a result cannot decide the answer time, and may wait for the next frame
    expires_ms: int  # after this a result would be refused
    lull_ms: int  # from then the round has usually sealed, and a result may wait again
    key: str | None = None  # left out unless the round has one and the worker's Hello asked for keys
    once: bool = False  # the seat must not run twice. Left out unless it is set and the Hello asked for it.
    extra: Extra | None = None  # likewise
