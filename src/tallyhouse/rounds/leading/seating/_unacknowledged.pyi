"""The passes of unacknowledged.py.

`recipients` has a RECIPIENT for each seat, which means something only if the seat is `named`. Sets of seats
are packed bitmaps.
"""

def name(
    recipients: bytearray, named: bytes, unsure: bytes, holders: bytes, clock: float, /
) -> tuple[bytes, bytes]:
    """Notes the first of the HOLDER rows for each unsure seat that is not named.

    Returns those seats, and the unsure ones for which a row has a second worker.
    """

def find_lost(
    recipients: bytearray,
    named: bytes,
    moved: bytes,
    returns: dict[int, tuple[float, float]],
    began: float,
    slack_s: float,
    /,
) -> tuple[bytes, bytes]:
    """The named seats that were moved, or whose workers came after `began`.

    Then those of the latter whose return was reported no longer than the slack before they were missed.
    `returns` has both times, by worker.
    """
