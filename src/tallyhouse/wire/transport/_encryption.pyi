"""Passes batches through `ssl`. `sessions` is indexed by connection, and spans with no session are dropped.

Each function returns Spans' fields, and then the connections whose sessions ended or broke, as C ints.
"""

from tallyhouse.wire.transport.encryption import Session

def decrypt(sessions: list[Session | None], table: bytes, data: bytes, /) -> tuple[bytes, bytes, bytes]:
    """Every record that these bytes make whole. The session keeps the rest."""

def encrypt(sessions: list[Session | None], table: bytes, data: bytes, /) -> tuple[bytes, bytes, bytes]:
    """The records for each span, as one span."""
