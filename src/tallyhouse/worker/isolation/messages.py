"""What a worker and an isolated process say to each other. Each message is msgpack, after its length."""

import msgspec
from msgspec import Struct

from tallyhouse.wire.worker import Offer
from tallyhouse.worker.results import Result
from tallyhouse.worker.task import TaskNote

LENGTH_BYTES = 4


class Run(Struct, tag=True, array_like=True):
    ticket: bytes
    offer: Offer
    starts: float
    secrets: str  # as JSON: those that the process has yet to learn
    state: bytes | None  # that the task saved in an earlier run on this worker


class Leave(Struct, tag=True, array_like=True):
    wait_s: float  # for its threads


class Loaded(Struct, tag=True, array_like=True):
    """A process's first message."""

    error: str = ""


class KeepsArchive(Struct, tag=True, array_like=True):
    """From now on, it is to be given a moment before it is killed."""


class Done(Struct, tag=True, array_like=True):
    result: Result
    resident_bytes: int


decode_request = msgspec.msgpack.Decoder(Run | Leave).decode
decode_reply = msgspec.msgpack.Decoder(Loaded | KeepsArchive | Done | TaskNote).decode


def encode(message: Struct) -> bytes:
    body = msgspec.msgpack.encode(message)
    return len(body).to_bytes(LENGTH_BYTES, "little") + body
