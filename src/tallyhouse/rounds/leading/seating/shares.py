"""Each gateway's part in one open round, as its leader knows it."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap, unpack
from tallyhouse.wire.mesh import Progress


@dataclass(slots=True)
class Share:
    """One gateway's part in a round: what it last said, and what it has been dealt since."""

    fills: int = 0  # FillSeats sent to it
    has_terms: bool = False
    unconfirmed: Bitmap = 0  # dealt to it, and not yet in a report
    withdrawing: Bitmap = 0  # asked back from it, and not yet in a report
    waiting: Bitmap = 0  # these three and `seated` are as in its last RoundSeats
    running: Bitmap = 0
    withdrawn: Bitmap = 0
    behind_relays: Bitmap = 0  # that lag, as of then too
    ended: Bitmap = 0  # likewise
    silenced: Bitmap = 0  # it has called their workers silent, and no gateway has heard them since
    withdrawn_at: float = -math.inf
    seated: int = 0
    finished: bytes = b""  # likewise
    holders: bytes = b""
    let_go: bytes = b""
    barred: Bitmap = 0
    barred_among: int = 0
    knows_places: bool = False  # it has been told the round's `seats_per_worker`, if not its terms
    names_holders: bool = False  # it has been asked to
    recalled: bytes = b""  # as it last said, unless it has since been told to readmit them
    left: Bitmap = 0  # seats whose workers have left it, and may come back without them
    told_failures: int = 0  # `SeatTable.failure_count`, when it was last told who had failed
    told_taken: Bitmap = 0  # it has been told whose results these seats have
    strangers: int = 0  # at most so many more of its workers have had a seat, as it has yet to confirm
    zones: dict[str, bytes] = field(default_factory=dict)
    progress: list[Progress] = field(default_factory=list)
    cut_off: dict[int, Bitmap] = field(default_factory=dict)  # by attempt: see `Witness.weigh`

    @property
    def queued(self) -> Bitmap:
        return self.unconfirmed | self.waiting

    @property
    def offered(self) -> Bitmap:
        return bitmaps.union(unpack(progress.sent) for progress in self.progress)


def zones_of(shares: Iterable[Share], known: dict[str, Bitmap], fresh: Bitmap) -> dict[str, Bitmap]:
    """Each offered seat under one zone: its fresh result's, or else that of a live worker with it."""
    held: dict[str, Bitmap] = {}
    reported: dict[str, Bitmap] = {}
    placed = contested = 0
    for share in shares:
        for zone, packed in share.zones.items():
            if seats := unpack(packed):
                held[zone] = held.get(zone, 0) | seats & share.running
                reported[zone] = reported.get(zone, 0) | seats
                placed, contested = placed | seats, contested or placed & seats
    if not (contested or known):  # no seat has two to choose from
        return reported
    final = {zone: seats & fresh for zone, seats in known.items()}
    zones: dict[str, Bitmap] = {}
    placed = 0
    for source in final, held, reported, known:
        for zone in sorted(source):
            if seats := source[zone] & ~placed:
                zones[zone] = zones.get(zone, 0) | seats
                placed |= seats
    return zones
