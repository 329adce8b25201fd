"""The passes over a column that has a time for each seat: see seat_times.py.

Only the times of the `known` seats mean anything. Sets of seats are packed bitmaps, and `rows` are DATED.
"""

def put(times: bytearray, known: bytes, seats: bytes, time: float, /) -> None:
    """Gives the seats this time, unless they have a later one."""

def put_each(times: bytearray, known: bytes, seats: bytes, rows: bytes, offset: float, /) -> float:
    """The same with the time of each seat's rows, plus the offset. Returns the soonest that they now have."""

def after(times: bytearray, known: bytes, time: float, /) -> tuple[bytes, float]:
    """The seats with later times, and the soonest of those."""

def latest(times: bytearray, known: bytes, within: float, /) -> tuple[float, bytes]:
    """The latest time, and the seats whose times are at most so long before it."""

def rows_of(times: bytearray, known: bytes, /) -> bytes: ...
def seats_of(rows: bytes, /) -> bytes: ...
