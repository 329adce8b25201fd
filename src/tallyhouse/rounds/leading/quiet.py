"""A small round that has nothing to decide: each seat is answered, or was dealt once and is with its worker.

Such a round is **quiet**. It has no seat table, only what is needed to make one: its deal, its fresh seats
and each gateway's last word. Any other news makes it **wake**, and those are then replayed into a `SeatTable`
by the table's own methods. So no rule about a seat's label is here.

Rounds that a job opened together share a `Bundle`, and rounds of which gateways said the same share that too.
"""

import math
import struct
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import lru_cache

from msgspec import Struct
from msgspec.msgpack import decode, encode

from tallyhouse.model.job import UNDECIDED, JobSpec, Need
from tallyhouse.model.outcome import FIRST_CODE
from tallyhouse.rounds.leading.seating.seat_table import SeatTable, Witness
from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.state import Round, SeatLog
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap, pack, unpack
from tallyhouse.wire.mesh import Progress, RoundSeats

MOST_SEATS = 64  # a wider round has news at most ticks
KEPT_WORDS = 8192

Zones = dict[str, Bitmap]
_CELL = struct.Struct("<8xI")  # a seat's outcome, on a sheet


class Word(Struct, eq=False, gc=False):
    """A gateway's report of seats that are all waiting for a slot, or with the first workers to get them."""

    report: RoundSeats  # without its key
    fills: int
    waiting: Bitmap
    running: Bitmap
    reached: Bitmap


def word_of(report: RoundSeats) -> Word | None:
    key, report.key = report.key, 0
    data, report.key = encode(report), key
    return _read_word(data)


@lru_cache(KEPT_WORDS)
def _read_word(data: bytes) -> Word | None:
    """A report is plain if it equals one made of only the plain fields, so no later field can be missed."""
    report = decode(data, type=RoundSeats)
    reached = report.progress[0].reached if report.progress else b""
    progress = [Progress(0, report.running, reached)] if report.running else []
    plain = RoundSeats(
        0,
        report.fills,
        report.waiting,
        report.running,
        seated=report.seated,
        zones=report.zones,
        progress=progress,
    )
    if report != plain:
        return None
    return Word(report, report.fills, unpack(report.waiting), unpack(report.running), unpack(reached))


@dataclass(slots=True, eq=False)
class Bundle:
    """Rounds of one job that have the same definition, version and start."""

    spec: JobSpec
    need: Need
    due: float
    slow_at: float
    returners_seen: int = 0
    inherited_at: float | None = None
    keys: list[int] = field(default_factory=list)  # some may have woken or settled since
    quiet: int = 0  # how many have not
    check_at: float = math.inf  # the greeted time by which workers that lost their way must be back
    seats: Bitmap = field(init=False)
    fresh_to_close: int = field(init=False)

    def __post_init__(self) -> None:
        spec = self.spec
        self.seats = bitmaps.every(spec.fanout)
        self.fresh_to_close = spec.floor_count if spec.close == "decided" else spec.quorum_count(spec.fanout)


class QuietRound(Struct, eq=False, gc=False):
    round: Round
    bundle: Bundle
    dealt: Mapping[int, Bitmap]  # by session, as are the words
    words: dict[int, Word]
    fresh: Bitmap = 0
    untried: Bitmap = 0  # dealt to a gateway that has said nothing yet
    blocked: Bitmap = 0  # waiting at a gateway for a slot
    sent: Bitmap = 0
    # The zones that only results have told of, or the log; and failures, for which it is about to wake.
    placed: Zones | None = None
    logged: SeatLog | None = None
    failures: list[tuple[int, Bitmap]] | None = None

    def is_covered(self, lost: Mapping[int, float]) -> bool:
        """Whether a gateway that is not lost speaks for each unanswered seat."""
        seats = self.fresh | self.untried | self.blocked
        for session, word in self.words.items():
            seats |= 0 if session in lost else word.running
        return seats == self.bundle.seats

    @property
    def held(self) -> dict[int, Bitmap]:
        """By session."""
        return {
            **self.dealt,
            **{session: word.running | word.waiting for session, word in self.words.items()},
        }

    def zones(self) -> Zones:
        """No seat has had two workers, so whoever names its zone agrees."""
        zones = _zones_of(tuple(self.words.values()))
        if self.placed is None and self.logged is None:
            return zones
        logged = {zone: unpack(seats) for zone, seats in self.logged.zones.items()} if self.logged else {}
        return _joined([self.placed or {}, logged, zones])

    def log(self) -> SeatLog:
        reached = self.reached
        if self.placed is None and self.logged is None:
            return _log_of(tuple(self.words.values()), reached, self.bundle.need.version)
        return _log(self.zones(), self.sent, reached, self.bundle.need.version)

    @property
    def reached(self) -> Bitmap:
        seats = unpack(self.logged.reached) if self.logged else 0
        for word in self.words.values():
            seats |= word.reached
        return seats

    def replay(
        self, table: SeatTable, results: RoundResults, lost: Mapping[int, float], clock: float
    ) -> None:
        """All but its failures. `lost` says when each session ended, in that order."""
        round_, inherited_at = self.round, self.bundle.inherited_at
        if inherited_at is not None:
            table.inherit(round_.seat_log, results, round_.started, inherited_at)
        for session, seats in self.dealt.items():
            table.deal(session, seats).has_terms = True
        for session in sorted({*self.dealt, *self.words}, key=lambda each: (lost.get(each, math.inf), each)):
            if session in self.words:
                table.hear(session, self.words[session].report, clock, Witness())
            if session in lost:
                table.lose(session, lost[session])
        table.settle(round_.number, self.fresh)
        for zone, seats in (self.placed or {}).items():
            table.place_all(seats, True, zone)


def may_be_quiet(round_: Round) -> bool:
    spec, is_cancelled = round_.spec, round_.asked.is_withdrawn or round_.stopped_with
    return (
        spec.fanout <= MOST_SEATS
        and not (spec.panel or spec.wave or is_cancelled)
        and round_.version != UNDECIDED
    )


def inherit(round_: Round, results: RoundResults, bundle: Bundle) -> QuietRound | None:
    """None if the log tells of more than seats that went to their first workers, and their receipts."""
    log, fresh = round_.seat_log, 0
    if results.others or log != SeatLog(log.zones, version=log.version, reached=log.reached):
        return None
    for seat, (outcome,) in enumerate(_CELL.iter_unpack(results.cells)):
        if outcome >= FIRST_CODE:
            return None
        fresh |= bool(outcome) << seat
    sent = bitmaps.union(map(unpack, log.zones.values()))
    return QuietRound(round_, bundle, {}, {}, fresh, sent=sent, logged=log)


@lru_cache(KEPT_WORDS)
def _zones_of(words: tuple[Word, ...]) -> Zones:
    return _joined([{zone: unpack(seats) for zone, seats in word.report.zones.items()} for word in words])


def _joined(sources: list[Zones]) -> Zones:
    zones: Zones = {}
    placed = 0
    for source in sources:
        for zone, seats in source.items():
            if seats := seats & ~placed:
                zones[zone], placed = zones.get(zone, 0) | seats, placed | seats
    return zones


@lru_cache(KEPT_WORDS)
def _log_of(words: tuple[Word, ...], reached: Bitmap, version: str | None) -> SeatLog:
    return _log(_zones_of(words), bitmaps.union(word.running for word in words), reached, version)


def _log(zones: Zones, sent: Bitmap, reached: Bitmap, version: str | None) -> SeatLog:
    packed, outdated = (
        {zone: pack(seats) for zone, seats in zones.items()},
        bitmaps.union(zones.values()) & ~sent,
    )
    return SeatLog(packed, version=version, outdated=pack(outdated), reached=pack(reached))
