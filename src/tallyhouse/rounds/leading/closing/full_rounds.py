"""Seals quiet rounds whose seats are all fresh. Those of one definition share a draft, and none is woken.

Any that may have to wait, or whose values may take more than one step, gets a look like any other round.
"""

from collections import defaultdict
from collections.abc import Generator, Iterable
from functools import lru_cache
from hashlib import sha256
from itertools import compress
from operator import not_
from typing import Any

from msgspec import Raw
from msgspec.structs import replace

from tallyhouse.model._packing import pack
from tallyhouse.model.question import checkable
from tallyhouse.model.seal import SealRecord
from tallyhouse.rounds.leading.closing import head_starts, sealing
from tallyhouse.rounds.leading.closing.allowance import Allowance
from tallyhouse.rounds.leading.closing.combining import Combined, combine
from tallyhouse.rounds.leading.closing.name_marks import NameMarks
from tallyhouse.rounds.leading.closing.stencil import Stencil
from tallyhouse.rounds.leading.open_rounds import OpenRounds, blank
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.quiet import KEPT_WORDS, QuietRound, Story, Word
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated import _sheet
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Round

SMALL_SHARE = 64  # a round's values are small if so many times them are not worth a head start
RUN_ROUNDS = 256  # that are sealed between two readings of the stopwatch,
COSTLY_ROUNDS = 32  # or these, until some have shown that they combine quickly,
QUICK_BYTES = 1024  # with no more than these of values

ZoneCounts = dict[str, list[int]]


class FullRounds:
    def __init__(
        self, cluster: str, machine: Machine, rounds: OpenRounds, fleet: Fleet, surroundings: Surroundings
    ) -> None:
        self._cluster, self._machine, self._rounds = cluster, machine, rounds
        self._fleet, self._surroundings = fleet, surroundings
        self._marks = NameMarks()
        self._stencils: dict[tuple[object, ...], Stencil | None] = {}  # by job, spec, version and status
        self._spans: dict[int, tuple[int, int]] | None = None  # of the entry's runs, once they are needed

    def seal(self, entry: Entry, allowance: Allowance, most: int) -> list[int]:
        """Returns the keys of those that it had time and room for. Jobs take turns."""
        full = self._rounds.quiet.full
        self._spans = None
        sealed: list[int] = []
        turns = [(job, self._seal_job(job, entry, sealed)) for job in full]
        for job, pieces in turns:
            if len(sealed) < most and allowance.has_time(job):
                began = self._surroundings.stopwatch()
                is_over = next(pieces, True)
                allowance.charge(job, began)
                turns += [] if is_over else [(job, pieces)]
        for stencil in filter(None, self._stencils.values()):
            stencil.add_to(entry)
        self._stencils.clear()
        return sealed

    def _seal_job(self, job: int, entry: Entry, sealed: list[int]) -> Generator[bool, None, None]:
        rounds, count, names = self._rounds.quiet, COSTLY_ROUNDS, _Names(entry, self._machine)
        keys = rounds.full[job] = rounds.full.pop(job)  # it goes last in the next entry
        while True:
            some = [keys.popleft() for _ in range(min(count, len(keys)))]
            sorted_out = self._by_stencil(filter(None, map(rounds.get, some)), entry.clock).items()
            were_quick = [
                self._seal_some(stencil, alike, entry, names, sealed) for stencil, alike in sorted_out
            ]
            count = RUN_ROUNDS if all(were_quick) else COSTLY_ROUNDS
            if not keys:
                break
            yield False
        del rounds.full[job]

    def _by_stencil(self, rounds: Iterable[QuietRound], clock: float) -> dict[Stencil, list[QuietRound]]:
        """The rest get a look."""
        found: dict[Stencil | None, list[QuietRound]] = defaultdict(list)
        bundle = None
        for quiet in rounds:
            round_ = quiet.round
            if quiet.bundle is not bundle or round_.asked.source:
                bundle, source = quiet.bundle, round_.asked.source
                kind = round_.key >> 32, id(round_.spec), round_.version, source and source.status
                if kind not in self._stencils:
                    self._stencils[kind] = self._stencil(quiet, clock)
                alike = found[self._stencils[kind] if clock < bundle.due else None]
            may_settle = (round_.asked.key is not None and round_.spec.late != "carry") or round_.may_settle
            (alike if may_settle and not (quiet.failures or round_.stopped_with) else found[None]).append(
                quiet
            )
        self._rounds.touch([quiet.round.key for quiet in found[None]])
        return {stencil: alike for stencil, alike in found.items() if stencil and alike}

    def _seal_some(
        self, stencil: Stencil, alike: list[QuietRound], entry: Entry, names: "_Names", sealed: list[int]
    ) -> bool:
        """Returns whether that was quick."""
        keys, room_bytes = [quiet.round.key for quiet in alike], head_starts.WORTH_BYTES // SMALL_SHARE
        found = _sheet.gather_whole(self._machine.sheets, keys, entry.runs, names, room_bytes)
        self._rounds.touch(compress(keys, map(not_, found)))
        sealed += compress(keys, found)
        if not (alike := list(compress(alike, found))):
            return True
        people, kinds, words, blobs, arrivals, lines = zip(*filter(None, found), strict=True)
        rounds, spec, clock = [quiet.round for quiet in alike], alike[0].round.spec, entry.clock
        zones = {
            story: _zone_counts(story, alike[0].bundle.seats) for story in {each.story for each in alike}
        }
        results = list(map(spec.aggregate.combine_few, kinds, words, blobs))
        columns: list[list[Any]] = [
            [round_.key & 0xFFFFFFFF for round_ in rounds],
            [round_.asked.key for round_ in rounds],
            [
                each.round.question if each.bundle.inherited_at is None else _question(each.round)
                for each in alike
            ],
            [round_.started + round_.stood_still for round_ in rounds],
            [clock - round_.started for round_ in rounds],
            [round_.eligible for round_ in rounds],
            list(map(Raw, arrivals)),
            [zones[quiet.story] for quiet in alike],
            results,
            [sha256(each).digest() for each in people],
            [each and sha256(each).digest() for each in lines],
            *([[round_.asked.source for round_ in rounds]] if spec.source else []),
            list(map(pack, people)),
        ]
        are_done = [
            result and not (spec.keep_values or round_.held_s or round_.skipped)
            for result, round_ in zip(results, rounds, strict=True)
        ]
        stencil.extend(columns if all(are_done) else (compress(column, are_done) for column in columns))
        for place in compress(range(len(rounds)), map(not_, are_done)):
            self._combine(stencil.record_of(columns, place), rounds[place], entry)
        return all(are_done) and sum(map(len, blobs[0])) <= QUICK_BYTES

    def _combine(self, draft: SealRecord, round_: Round, entry: Entry) -> None:
        if self._spans is None:
            self._spans = _sheet.spans_by_target(entry.runs)
        draft, runs = (
            replace(draft, skipped=round_.skipped),
            entry.runs[slice(*self._spans.get(round_.key, (0, 0)))],
        )
        pieces = combine(draft, _no_errors(), self._machine, entry, runs, None, self._marks)
        sealing.add_seal(_finish(pieces), round_, entry, self._surroundings.wall_time_at(entry.clock))

    def _stencil(self, quiet: QuietRound, clock: float) -> Stencil | None:
        """None if such a round does not close before its deadline, or its result is always large."""
        if quiet.round.spec.aggregate.footprint.fixed_bytes > head_starts.WORTH_BYTES // SMALL_SHARE:
            return None
        round_, sample = quiet.round, blank(quiet.round, 0.0)
        labels = _all_fresh(quiet.bundle.seats)
        self._fleet.setbacks.note(round_, labels, round_.started)
        if (cause := sealing.why_close(sample, labels, 0, round_.started, is_decided=True)) is None:
            return None
        draft = sealing.draft_seal(self._cluster, self._machine, sample, labels, cause)
        return Stencil(
            replace(
                draft,
                skipped=0,
                sealed_at=self._surroundings.wall_time_at(clock),
                aggregate_hash=round_.spec.aggregate.digest,
            )
        )


class _Names(dict[int, str]):
    """Workers' names, or "" for one that the shard was never told."""

    def __init__(self, entry: Entry, machine: Machine) -> None:
        self._just_told, self._told = entry.names, machine.names

    def __missing__(self, worker: int) -> str:
        return self.setdefault(worker, self._just_told.get(worker) or self._told.known(worker))


def _question(round_: Round) -> bytes:
    return checkable(round_.question, round_.asked.input_hash, round_.asked.key, round_.version)


def _zone_counts(story: Story, seats: int) -> ZoneCounts:
    if story.placed is None and story.logged is None:
        return _count_words(seats, *story.words.values())
    return _count_zones(tuple(story.zones().items()), seats)


@lru_cache(KEPT_WORDS)
def _count_words(seats: int, *words: Word) -> ZoneCounts:
    return _count_zones(tuple(Story({}, dict(enumerate(words))).zones().items()), seats)


@lru_cache(KEPT_WORDS)
def _count_zones(zones: tuple[tuple[str, int], ...], seats: int) -> ZoneCounts:
    return sealing.count_by_zone(dict(zones), seats, _all_fresh(seats))


def _all_fresh(seats: int) -> Labels:
    return Labels(seats, 0, 0, 0, 0, 0, 0)


def _no_errors() -> Generator[bytes, None, list[str]]:
    yield from ()
    return []


def _finish(pieces: Generator[bytes, None, Combined]) -> Combined:
    try:
        while True:
            next(pieces)
    except StopIteration as end:
        combined: Combined = end.value
        return combined
