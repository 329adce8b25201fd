"""A small round that has nothing to decide: each seat is answered, or was dealt once and is with its worker.

Such a round is **quiet**. It has no seat table, only what is needed to make one: its deal, its fresh seats
and each gateway's last word. Any other news makes it **wake**, and those are then replayed into a `SeatTable`
by the table's own methods. So no rule about a seat's label is here.

Rounds that a job opened together share a `Bundle`. Those of them that were dealt alike share a `Story`, for
as long as gateways say the same of them, so a report about many rounds is worked through once.
"""

import math
import struct
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import lru_cache

from msgspec import Struct
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from tallyhouse.model.job import UNDECIDED, JobSpec, Need
from tallyhouse.model.outcome import FIRST_CODE
from tallyhouse.rounds.leading.seating.seat_table import SeatTable, Witness
from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.state import Round, SeatLog
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap, pack, unpack
from tallyhouse.wire.mesh import QUIET_SEATS, Progress, RoundSeats

KEPT_WORDS = 8192

Zones = dict[str, Bitmap]
_CELL = struct.Struct("<8xI")  # a seat's outcome, on a sheet


class Word(Struct, eq=False, gc=False):
    """A gateway's report of seats that are all waiting for a slot, or with the first workers to get them."""

    report: RoundSeats  # without its keys
    fills: int
    waiting: Bitmap
    running: Bitmap
    reached: Bitmap


def word_of(report: RoundSeats) -> Word | None:
    return _read_word(encode(replace(report, key=0, alike=())))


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
    sessions: tuple[int, ...] = ()  # that have had a part in them
    check_at: float = math.inf  # the greeted time by which workers that lost their way must be back
    seats: Bitmap = field(init=False)
    fresh_to_close: int = field(init=False)

    def __post_init__(self) -> None:
        spec = self.spec
        self.seats = bitmaps.every(spec.fanout)
        self.fresh_to_close = spec.floor_count if spec.close == "decided" else spec.quorum_count(spec.fanout)


class Story(Struct, eq=False, gc=False):
    """What some rounds' seats have been through, apart from their results. News makes another story."""

    dealt: Mapping[int, Bitmap]  # by session, as are the words
    words: Mapping[int, Word]
    untried: Bitmap = 0  # dealt to a gateway that has said nothing yet
    blocked: Bitmap = 0  # waiting at a gateway for a slot
    sent: Bitmap = 0
    reached: Bitmap = 0
    logged: SeatLog | None = None  # by an earlier leader
    placed: Zones | None = None  # the zones that only results have told of

    def with_word(self, session: int, word: Word) -> "Story | None":
        """None if that is more than a quiet round can take."""
        dealt, last = self.dealt.get(session, 0), self.words.get(session)
        running, waiting = word.running, word.waiting
        if word.fills != bool(dealt) or dealt & ~(running | waiting) or waiting & ~dealt:
            return None
        if last and last.running & ~running:
            return None
        return replace(
            self,
            words={**self.words, session: word},
            untried=self.untried & ~dealt,
            blocked=self.blocked & ~dealt | waiting,
            sent=self.sent | running,
            reached=self.reached | word.reached,
        )

    def with_zone(self, zone: str, seats: Bitmap) -> "Story":
        placed = self.placed or {}
        return replace(self, placed=placed | {zone: placed.get(zone, 0) | seats})

    def covered(self, lost: Mapping[int, float]) -> Bitmap:
        """The seats for which a gateway speaks that is not lost."""
        seats = self.untried | self.blocked
        for session, word in self.words.items():
            seats |= 0 if session in lost else word.running
        return seats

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

    def log(self, version: str | None) -> SeatLog:
        if self.placed is None and self.logged is None:
            return _log_of(tuple(self.words.values()), self.reached, version)
        return _log(self.zones(), self.sent, self.reached, version)

    def replay(self, table: SeatTable, lost: Mapping[int, float], clock: float) -> None:
        """Its deal and its words. `lost` says when each session ended, in that order."""
        for session, seats in self.dealt.items():
            table.deal(session, seats).has_terms = True
        for session in sorted({*self.dealt, *self.words}, key=lambda each: (lost.get(each, math.inf), each)):
            if session in self.words:
                table.hear(session, self.words[session].report, clock, Witness())
            if session in lost:
                table.lose(session, lost[session])


class QuietRound(Struct, eq=False, gc=False):
    round: Round
    bundle: Bundle
    story: Story
    fresh: Bitmap = 0
    failures: tuple[tuple[int, Bitmap], ...] = ()  # for which it is about to wake

    @property
    def blocked(self) -> Bitmap:
        return self.story.blocked

    def replay(
        self, table: SeatTable, results: RoundResults, lost: Mapping[int, float], clock: float
    ) -> None:
        """All but its failures."""
        round_, inherited_at = self.round, self.bundle.inherited_at
        if inherited_at is not None:
            table.inherit(round_.seat_log, results, round_.started, inherited_at)
        self.story.replay(table, lost, clock)
        table.settle(round_.number, self.fresh)
        for zone, seats in (self.story.placed or {}).items():
            table.place_all(seats, True, zone)


def may_be_quiet(round_: Round) -> bool:
    spec, is_cancelled = round_.spec, round_.asked.is_withdrawn or round_.stopped_with
    return (
        spec.fanout <= QUIET_SEATS
        and not (spec.panel or spec.wave or is_cancelled)
        and round_.version != UNDECIDED
    )


def inherit(round_: Round, results: RoundResults, bundle: Bundle) -> QuietRound | None:
    """None if the log tells of more than seats that went to their first workers, and their receipts."""
    story, fresh = _read_log(encode(round_.seat_log)), 0
    if results.others or story is None:
        return None
    for seat, (outcome,) in enumerate(_CELL.iter_unpack(results.cells)):
        if outcome >= FIRST_CODE:
            return None
        fresh |= bool(outcome) << seat
    return QuietRound(round_, bundle, story, fresh)


@lru_cache(KEPT_WORDS)
def _read_log(data: bytes) -> Story | None:
    log = decode(data, type=SeatLog)
    if log != SeatLog(log.zones, version=log.version, reached=log.reached):
        return None
    sent = bitmaps.union(map(unpack, log.zones.values()))
    return Story({}, {}, sent=sent, reached=unpack(log.reached), logged=log)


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
