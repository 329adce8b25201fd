"""All that a leader knows of one open round's seats, from which `labels.label` derives their labels.

It has three sources. Results say which seats are fresh or failed. Each gateway's latest report says which
its workers hold, and replaces that gateway's last. The log keeps what a lost gateway could not say again:
which seats were offered, in which zone, and how often.

A seat that a gateway stops owing does not leave the base at once. It is **in doubt** until the horizon (see
outlook.py) has passed a time that depends on why it stopped. A new leader starts with every seat in doubt.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from tallyhouse.model.outcome import FIRST_CODE, LAST_FAILURE, SIZE_REFUSALS, Code
from tallyhouse.rounds.leading.labels import Evidence, Labels
from tallyhouse.rounds.leading.outlook import Outlook
from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME
from tallyhouse.rounds.replicated.state import SeatLog
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap, unpack
from tallyhouse.wire.mesh import RoundSeats

FINAL_FAILURES = Code.ABSTAINED, *SIZE_REFUSALS  # another worker would fare no better


@dataclass(slots=True)
class Share:
    """One gateway's part in a round: what it last said, and what it has been dealt since."""

    fills: int = 0  # FillSeats sent to it
    has_terms: bool = False
    unconfirmed: Bitmap = 0
    withdrawing: Bitmap = 0
    waiting: Bitmap = 0
    running: Bitmap = 0
    unsure: Bitmap = 0
    offered: Bitmap = 0
    returned: Bitmap = 0
    withdrawn: Bitmap = 0
    voided: Bitmap = 0  # offers that it has been told to forget
    seated: int = 0
    strangers: int = 0  # at most so many more of its workers have had a seat, as it has yet to confirm
    zones: dict[str, bytes] = field(default_factory=dict)

    @property
    def queued(self) -> Bitmap:
        return self.unconfirmed | self.waiting


class News(NamedTuple):
    """What follows from a gateway's report."""

    has_offers: bool  # that the log should have
    confirms_deal: bool  # the gateway has tried seats that it was dealt
    of_queue: bool  # seats wait there for busy workers, did until now, or have come back
    lost: Bitmap  # unanswered seats that it no longer owes
    suspected: Bitmap  # seats whose workers were live, and have just been judged gone
    returned: Bitmap  # seats that have just been given or taken back


class SeatTable:
    def __init__(self, fanout: int, attempts: int) -> None:
        self.seats = bitmaps.every(fanout)
        self.shares: dict[int, Share] = {}  # by session number
        self.fresh = self.failed = self.failed_for_good = self.refused_for_size = 0
        self.failures: dict[int, Bitmap] = {}  # each failed seat under its first code, or one for its size
        self._attempts = attempts
        self._retries: list[Bitmap] = []  # item n has the seats that were dealt again more than n times
        self._unsent = self.seats  # sure not to have reached a worker since their last attempt was counted
        self._offered = 0  # as any gateway has said, and none has since taken back
        self._handed_back = 0  # since they were last dealt, perhaps at another gateway than offered them
        self._zones: dict[str, Bitmap] = {}  # as the log or a lost gateway had them
        self._doubts: list[tuple[float, Bitmap]] = []  # seats, and the horizon at which they are settled
        self._union: Share | None = None  # of all shares, until one changes

    def inherit(self, log: SeatLog, results: RoundResults, doubt_until: float) -> None:
        """An earlier leader may have dealt any seat, to a gateway that has been lost with it."""
        self._zones = {zone: unpack(seats) for zone, seats in log.zones.items()}
        self._retries, self._unsent = list(map(unpack, log.retries)), unpack(log.unsent)
        self._offered = bitmaps.union(self._zones.values())
        self._doubts.append((doubt_until, self.seats))
        outcomes = np.frombuffer(results.cells, SEAT_OUTCOME)["outcome"]
        for outcome in np.unique(outcomes[outcomes != 0]).tolist():
            self.settle(outcome, bitmaps.of_mask(outcomes == outcome))
        for (seat, _), outcome in results.others.items():
            self.settle(outcome, 1 << seat)

    def settle(self, outcome: int, seats: Bitmap) -> None:
        """Results for these seats have been given this outcome."""
        if outcome < FIRST_CODE:
            self.fresh |= seats
        elif outcome <= LAST_FAILURE:
            moved = seats & ~self.refused_for_size if outcome in SIZE_REFUSALS else 0
            if moved:
                self.failures = {code: others & ~moved for code, others in self.failures.items()}
                self.refused_for_size |= moved
            self.failures[outcome] = self.failures.get(outcome, 0) | seats & ~self.failed | moved
            self.failed |= seats
            if outcome in FINAL_FAILURES:
                self.failed_for_good |= seats

    def unplaced(self, seats: Bitmap) -> Bitmap:
        """Those of these seats whose workers' zones the gateways' offers do not settle."""
        return seats & (self.retried | ~self._offered)

    def place(self, seat: int, outcome: int, zone: str) -> None:
        """A worker in this zone has answered the seat. A fresh seat's zone is final."""
        seats = 1 << seat
        if outcome < FIRST_CODE or not self.fresh & seats:
            self._zones = {name: rest for name, held in self._zones.items() if (rest := held & ~seats)}
            self._zones[zone] = self._zones.get(zone, 0) | seats
            self._offered |= seats

    def introduce(self, session: int, workers: int) -> None:
        share = self._share(session)
        share.fills += 1
        share.strangers += workers

    def deal(self, session: int, seats: Bitmap) -> Share:
        """The log must have this before the gateway is told, or a new leader could miscount attempts."""
        carry = seats & ~self._unsent
        for count, earlier in enumerate(self._retries):
            self._retries[count], carry = earlier | carry, earlier & carry
        if carry:
            self._retries.append(carry)
        self._unsent &= ~seats
        self._handed_back &= ~seats
        share = self._share(session)
        share.fills += 1
        share.unconfirmed |= seats
        share.voided &= ~seats
        return share

    def void_offers(self) -> list[tuple[int, Bitmap]]:
        """By session, the offers that were handed back elsewhere. A later leader would call them silent."""
        voids = []
        if handed_back := self._handed_back & ~(self.fresh | self.failed):
            for session, share in self.shares.items():
                if seats := handed_back & share.offered & ~(share.running | share.voided):
                    share.fills += 1
                    share.voided |= seats
                    voids.append((session, seats))
        return voids

    def withdraw(self, session: int, seats: Bitmap) -> None:
        share = self._share(session)
        share.fills += 1
        share.withdrawing |= seats

    def hear(self, session: int, report: RoundSeats, doubt_until: float) -> News:
        share = self._share(session)
        was_unconfirmed = bool(share.unconfirmed)
        had_queue = share.waiting or share.withdrawing or share.strangers or share.returned
        ran_before, owed_before = share.running, share.running | share.unsure
        share.running, share.unsure = unpack(report.running), unpack(report.unsure)
        share.waiting, share.withdrawn = unpack(report.waiting), unpack(report.withdrawn)
        newly_returned = unpack(report.returned) & ~share.returned
        was_offered = share.offered
        share.offered, share.returned = unpack(report.offered), unpack(report.returned)
        undone = newly_returned | was_offered & ~share.offered & share.voided
        share.seated, share.zones = report.seated, report.zones
        if report.fills == share.fills:
            self._unsent |= share.withdrawing & share.withdrawn
            share.unconfirmed = share.withdrawing = share.strangers = 0
        if no_longer_owed := owed_before & ~(share.running | share.unsure):
            self._doubts.append((doubt_until, no_longer_owed))
        newly_offered = share.offered & ~self._offered
        self._offered |= newly_offered
        self._handed_back |= newly_returned
        if undone:  # the log must not call these offered, or they would be silent to a later leader
            self._offered &= ~undone | self._all_shares().offered | self.fresh | self.failed
        return News(
            has_offers=bool(newly_offered or undone),
            confirms_deal=was_unconfirmed,
            of_queue=bool(had_queue or share.waiting or share.returned),
            lost=no_longer_owed & ~self.fresh,
            suspected=no_longer_owed & ran_before & ~(self.fresh | self.failed | newly_returned),
            returned=newly_returned,
        )

    def doubt(self, seats: Bitmap, until: float) -> None:
        if seats:
            self._doubts.append((until, seats))

    def lose(self, session: int, doubt_until: float) -> bool:
        """A session has ended, which is no news of any worker. Returns whether it had a share."""
        if session not in self.shares:
            return False
        self._zones = self.zones()
        share, self._union = self.shares.pop(session), None
        self._doubts.append((doubt_until, share.running | share.unsure | share.queued))
        return True

    @property
    def queued(self) -> Bitmap:
        return self._all_shares().queued

    @property
    def awaited(self) -> Bitmap:
        """Seats whose workers are away. A gateway stays unsure of a worker that is back elsewhere."""
        union = self._all_shares()
        return union.unsure & ~(union.running | self.fresh | self.failed)

    @property
    def blocked(self) -> Bitmap:
        """Seats that gateways have tried on every free worker."""
        return self._all_shares().waiting

    @property
    def retried(self) -> Bitmap:
        return self._retries[0] if self._retries else 0

    @property
    def spent(self) -> Bitmap:
        """Seats that may not be dealt again."""
        counted = [self.seats, *self._retries]
        return counted[self._attempts - 1] & ~self._unsent if len(counted) >= self._attempts else 0

    def lacking_workers(self, labels: Labels) -> Bitmap:
        """Seats that no worker could take, or only one that is away."""
        return labels.unoffered | labels.unknown & self._unsent

    def never_offered(self, seats: Bitmap) -> Bitmap:
        return seats & ~self._offered

    def evidence(self, outlook: Outlook, candidates: int, absentees: int) -> Evidence:
        union = self._all_shares()
        offered = union.offered | self._offered & ~union.returned
        running, doubted = union.running, union.unsure
        if outlook.lagging:
            running = bitmaps.union(share.running for share in self._shares_in(outlook, lagging=False))
            doubted |= bitmaps.union(
                share.running | share.queued for share in self._shares_in(outlook, lagging=True)
            )
        in_doubt = self.seats if outlook.outage else 0
        if self._doubts:
            self._doubts = [(until, seats) for until, seats in self._doubts if outlook.horizon < until]
            in_doubt |= bitmaps.union(seats for _, seats in self._doubts)
        in_doubt &= ~union.queued
        doubted |= in_doubt & offered
        unclaimed = in_doubt & ~(offered | self._unsent)
        if outlook.taking_over:
            doubted |= self.seats & ~(self._unsent | union.queued)
        offered &= ~self._handed_back
        return Evidence(
            self.seats, self.fresh, self.failed, self.retried, running, doubted, union.queued, offered,
            self.spent, candidates, absentees, unclaimed,
        )  # fmt: skip

    def zones(self) -> dict[str, Bitmap]:
        """Each offered seat under one zone: its fresh result's, or else that of a live worker with it."""
        final = {zone: seats & self.fresh for zone, seats in self._zones.items()}
        held: dict[str, Bitmap] = {}
        reported: dict[str, Bitmap] = {}
        for share in self.shares.values():
            for zone, packed in share.zones.items():
                seats = unpack(packed)
                held[zone] = held.get(zone, 0) | seats & share.running
                reported[zone] = reported.get(zone, 0) | seats
        zones: dict[str, Bitmap] = {}
        placed = ~self._offered
        for source in final, held, reported, self._zones:
            for zone in sorted(source):
                if seats := source[zone] & ~placed:
                    zones[zone] = zones.get(zone, 0) | seats
                    placed |= seats
        return zones

    def take_log(self, version: str | None) -> SeatLog:
        zones = {zone: bitmaps.pack(seats) for zone, seats in self.zones().items()}
        return SeatLog(zones, list(map(bitmaps.pack, self._retries)), bitmaps.pack(self._unsent), version)

    def _share(self, session: int) -> Share:
        """For the caller to change."""
        self._union = None
        if session not in self.shares:
            self.shares[session] = Share()
        return self.shares[session]

    def _shares_in(self, outlook: Outlook, lagging: bool) -> Iterator[Share]:
        return (share for session, share in self.shares.items() if (session in outlook.lagging) == lagging)

    def _all_shares(self) -> Share:
        if self._union is None:
            union = self._union = Share()
            for share in self.shares.values():
                union.unconfirmed |= share.unconfirmed
                union.waiting |= share.waiting
                union.running |= share.running
                union.unsure |= share.unsure
                union.offered |= share.offered
                union.returned |= share.returned
        return self._union
