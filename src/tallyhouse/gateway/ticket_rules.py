"""The definition of a ticket, and of which rows reach a shard. _intake.c does the same, faster.

Only the worker that was offered a seat can answer it, at any gateway. The gateway takes the worker's id from
the connection, never from the row, and the ticket's MAC binds that id to the seat.

It also binds the shard's epoch, since a forced recovery uses lost rounds' numbers again: see epochs.py. The
epoch's 16-bit tag takes the place of the MAC's last two bytes, unless it is 0.

Tests hold the C to this module on generated batches: see journal/rules-in-python.md.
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


def mac_of(secret: bytes, worker: int, ticket: Ticket, tag: int = 0) -> bytes:
    """The first half of an AES CBC-MAC over two blocks: the worker, then the seat."""
    key = hmac.digest(secret, b"tickets", "sha256")
    message = worker.to_bytes(16) + struct.pack("<IIIHH", *ticket[:-1], tag)
    mac = Cipher(algorithms.AES(key), modes.CBC(bytes(16))).encryptor().update(message)[16:24]
    return mac[:6] + tag.to_bytes(2, "little") if tag else mac


def shard_for(secret: bytes, worker: int, ticket: Ticket) -> int:
    """Where a row with this ticket goes, when it comes from this worker. Its tag is above 16 bits."""
    for tag in 0, int.from_bytes(ticket.mac[6:], "little"):
        if ticket.mac == mac_of(secret, worker, ticket, tag):
            return ticket.shard | tag << 16
    return NO_SHARD
