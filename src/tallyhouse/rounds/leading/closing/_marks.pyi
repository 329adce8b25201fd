"""A hash table from workers to their marks, of 8 bytes each. An empty one has 16 zeros for each place."""

def look_up(table: bytearray, workers: bytes, /) -> tuple[bytearray, list[int]]:
    """Their marks, and the positions of the workers that have none, whose marks are zeros."""

def put(table: bytearray, workers: bytes, marks: bytes | bytearray, /) -> int:
    """Returns how many are new. It passes over marks of zeros, and raises ValueError if the table is full."""
