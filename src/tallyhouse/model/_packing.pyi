"""Contributor lists and ledgers at about two bytes a row. The layout is in _packing.c."""

def pack(rows: bytes, /) -> bytes:
    """Rows of two 32-bit numbers that mostly rise slowly, and a worker's id."""

def unpack(packed: bytes, /) -> bytearray:
    """The rows, or ValueError."""
