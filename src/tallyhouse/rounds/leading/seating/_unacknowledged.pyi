"""The passes of unacknowledged.py.

`recipients` has a RECIPIENT for each seat, which means something only if the seat is `named`. Sets of seats
are packed bitmaps.
"""

from tallyhouse.rounds.leading.seating.unacknowledged import Return

def name(
    recipients: bytearray,
    named: bytes,
    unsure: bytes,
    holders: bytes,
    unheard: bytes,
    session: int,
    clock: float,
    /,
) -> tuple[bytes, bytes]:
    """Notes the first of the HOLDER rows for each unsure seat that is not named, and where it is unheard.

    Returns those seats, and the unsure ones for which a row has a second worker.
    """

def find_lost(
    recipients: bytearray,
    named: bytes,
    moved: bytes,
    returns: dict[int, Return],
    began: float,
    slack_s: float,
    /,
) -> tuple[bytes, bytes, bytes]:
    """The named seats that were moved, or whose workers came after `began`.

    Then two parts of the latter, as in `Lost`. A task is surely lost only if the return was reported no
    longer than the slack before it was missed. A worker has stayed if it came nowhere else after `began`.
    """
