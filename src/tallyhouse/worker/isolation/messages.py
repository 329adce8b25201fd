"""What a worker and an isolated process say to each other. Each message is msgpack, after its length.

Only the worker's first, a `rerun.Plan`, and a process's refusal are not, since `boot` has no msgspec.
"""

import msgspec
from msgspec import Struct

from tallyhouse.rerun import LENGTH_BYTES, Label
from tallyhouse.wire.worker import Offer
from tallyhouse.worker.confirmations import Answer
from tallyhouse.worker.results import Result
from tallyhouse.worker.task import TaskNote


class Run(Struct, tag=True, array_like=True):
    ticket: bytes
    offer: Offer
    starts: float
    secrets: str  # as JSON: those that the process has yet to learn
    state: bytes | None  # that the task saved in an earlier run on this worker
    reseeds: bool  # another process has drawn from the streams that set-up seeded
    credentials: bytes
    has_store: bool


class Confirmed(Struct, tag=True, array_like=True):
    number: int  # of a `TaskNote`
    answer: Answer


class Leave(Struct, tag=True, array_like=True):
    wait_s: float  # for its threads


class Loaded(Struct, tag=True, array_like=True):
    label: Label  # of the handler that it has taken for its own
    read: dict[str, str]  # what its set-up found in each file


class KeepsArchive(Struct, tag=True, array_like=True):
    """From now on, it is to be given a moment before it is killed."""


class Done(Struct, tag=True, array_like=True):
    result: Result
    resident_bytes: int


decode_request = msgspec.msgpack.Decoder(Run | Confirmed | Leave).decode
decode_reply = msgspec.msgpack.Decoder(Loaded | KeepsArchive | Done | TaskNote).decode


def encode(message: Struct) -> bytes:
    return framed(msgspec.msgpack.encode(message))


def framed(body: bytes) -> bytes:
    return len(body).to_bytes(LENGTH_BYTES, "little") + body
