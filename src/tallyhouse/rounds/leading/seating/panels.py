"""A round with a panel, seen one tag at a time.

Each tag has a run of the round's seats, and its own need. A **part** shows those seats as if they were a
whole round, so the rules in labels.py and offers.py hold for each tag without knowing about panels.
"""

import math
from dataclasses import dataclass, replace

import msgspec

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.leading.presence.outlook import Outlook
from tallyhouse.rounds.leading.seating.attempts import Counts
from tallyhouse.rounds.leading.seating.labels import Evidence, Labels
from tallyhouse.rounds.leading.seating.seat_table import SeatTable
from tallyhouse.rounds.leading.seating.shares import Share
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap


class PartTable:
    """One tag's seats in a round's table, as that stood when this was made."""

    def __init__(self, table: SeatTable, seats: Bitmap, seated: dict[int, int]) -> None:
        """`seated` counts the tag's workers that have had any seat, for the sessions that have said."""
        self.seats, self.attempts, self.failed_for_good = seats, table.attempts, table.failed_for_good
        self.fresh, self.failed = table.fresh & seats, table.failed & seats
        self.blocked = table.blocked & seats
        self.whole = table
        self.shares = {each: self._narrow(share, seated.get(each)) for each, share in table.shares.items()}

    @property
    def unconfirmed(self) -> Bitmap:
        return self.whole.unconfirmed & self.seats

    def evidence(self, outlook: Outlook) -> Evidence:
        whole = self.whole.evidence(outlook)
        fresh, failed, queued = (seats & self.seats for seats in (whole.fresh, whole.failed, whole.queued))
        return whole._replace(seats=self.seats, fresh=fresh, failed=failed, queued=queued)

    def replaceable(self, outlook: Outlook, is_pressed: bool) -> Bitmap:
        return self.whole.replaceable(outlook, is_pressed)

    def deal(self, session: int, seats: Bitmap) -> Share:
        return self.whole.deal(session, seats)

    def withdraw(self, session: int, seats: Bitmap, clock: float) -> None:
        self.whole.withdraw(session, seats, clock)

    def has_others_queued(self, session: int) -> bool:
        share = self.whole.shares.get(session)
        return bool(share and share.queued & ~self.seats)

    def _narrow(self, share: Share, seated: int | None) -> Share:
        """Until a gateway has counted by tag, any of its seated workers may have this one."""
        is_counting = seated is None and share.has_terms
        return replace(
            share,
            unconfirmed=share.unconfirmed & self.seats,
            withdrawing=share.withdrawing & self.seats,
            waiting=share.waiting & self.seats,
            withdrawn=share.withdrawn & self.seats,
            seated=seated or 0,
            strangers=max(share.strangers, share.seated) if is_counting else share.strangers,
        )


@dataclass(slots=True)
class Part:
    """It stands in for an OpenRound."""

    tag: str
    round: Round  # whose spec has this tag's seats as its fan-out
    seats: PartTable
    need: Need
    whole_need: Need

    def is_rivalled_at(self, session: Session) -> bool:
        """Whether other tags' seats wait there, which may need the same workers."""
        return self.seats.has_others_queued(session.number) and bool(session.offers(self.whole_need).pools)

    def of(self, labels: Labels) -> Labels:
        return Labels(*(seats & self.seats.seats for seats in labels))


class Panel:
    def __init__(self, round_: Round, table: SeatTable) -> None:
        self.seated: dict[int, dict[str, int]] = {}  # by session number: see RoundSeats.seated_by_tag
        self.seated_pools: dict[int, dict[int, int]] = {}  # the same workers, by their sets of tags
        self.bars: dict[int, Bitmap] = {}  # the seats last dealt with each: see lineups.py
        self.put_off_at = math.inf  # see panel_offers.py
        self.seats: dict[str, Bitmap] = {}
        self.failures = Counts([])  # of each seat's workers, that this leader has heard of
        self._table = table
        self._rounds: dict[str, Round] = {}
        first = 0
        for tag, spec in round_.spec.by_tag.items():
            self.seats[tag] = bitmaps.every(spec.fanout) << first
            self._rounds[tag] = msgspec.structs.replace(round_, spec=spec)
            first += spec.fanout

    def hear(self, session: int, by_tag: dict[str, int], pools: tuple[tuple[int, int], ...]) -> None:
        self.seated[session] = by_tag
        singles = ((1 << place, by_tag[tag]) for place, tag in enumerate(self.seats))
        self.seated_pools[session] = dict(pools or singles)

    def parts(self, need: Need) -> list[Part]:
        """`need` is the round's. Take them again after dealing."""
        parts = []
        for tag, seats in self.seats.items():
            seated = {session: counts[tag] for session, counts in self.seated.items()}
            table = PartTable(self._table, seats, seated)
            parts.append(Part(tag, self._rounds[tag], table, need.of(tag), need))
        return parts

    def shortfall(self, fresh: Bitmap) -> int:
        """How many more results it takes for every tag to have its floor."""
        return sum(
            max(0, self._rounds[tag].spec.floor_count - (fresh & seats).bit_count())
            for tag, seats in self.seats.items()
        )

    def interrupted(self, failed: Bitmap, attempts: int) -> Bitmap:
        """Those of these failed seats that would have attempts left, had no worker been lost."""
        spent = failed & self._table.attempts.spent & ~self._table.failed_for_good
        return spent & ~self.failures.at_least(attempts, spent)

    def answered(self, fresh: Bitmap) -> Bitmap:
        """All the seats of those tags that have a result."""
        return bitmaps.union(seats for seats in self.seats.values() if seats & fresh)
