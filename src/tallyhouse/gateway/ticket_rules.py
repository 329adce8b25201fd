"""The definition of a ticket, and of which rows reach a shard. _intake.c does the same, faster.

Only the worker that was offered a seat can answer it, at any gateway. The gateway takes the worker's id from
the connection, never from the row, and the ticket's MAC binds that id to the seat.

Tests hold the C to this module on generated batches, and only tests call it: see journal/rules-in-python.md.
"""

import hmac
import struct
from typing import NamedTuple

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

TICKET = struct.Struct("<IIIH8s")
NO_SHARD = 0  # its rows are refused as not offered, and its notes of held or released seats are dropped


class Ticket(NamedTuple):
    job: int
    origin: int
    seat: int
    shard: int  # and, above wire.mesh.SHARD_BITS, its attempt
    mac: bytes = b""


def mac_of(secret: bytes, worker: int, ticket: Ticket) -> bytes:
    """The first half of an AES CBC-MAC over two blocks: the worker, then the seat."""
    key = hmac.digest(secret, b"tickets", "sha256")
    message = worker.to_bytes(16) + struct.pack("<IIII", ticket.job, ticket.origin, ticket.seat, ticket.shard)
    return Cipher(algorithms.AES(key), modes.CBC(bytes(16))).encryptor().update(message)[16:24]


def shard_for(secret: bytes, worker: int, ticket: Ticket) -> int:
    """Where a row with this ticket goes, when it comes from this worker."""
    return ticket.shard if ticket.mac == mac_of(secret, worker, ticket) else NO_SHARD
