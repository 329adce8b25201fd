"""Seals quiet rounds whose seats are all fresh. Those of one definition share a draft, and none is woken.

Any that may have to wait, or whose values may take more than one step, gets a look like any other round.
"""

import hashlib
from collections.abc import Generator
from functools import lru_cache

from msgspec.structs import replace

from tallyhouse.model._packing import pack
from tallyhouse.model.question import checkable
from tallyhouse.rounds.leading.closing import head_starts, sealing
from tallyhouse.rounds.leading.closing.allowance import Allowance
from tallyhouse.rounds.leading.closing.combining import Combined, combine
from tallyhouse.rounds.leading.closing.name_marks import NameMarks, listed_hash
from tallyhouse.rounds.leading.closing.stencil import Stencil
from tallyhouse.rounds.leading.open_rounds import OpenRounds, blank
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.quiet import KEPT_WORDS, QuietRound, Story
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated import _sheet
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine

SMALL_SHARE = 64  # a round's values are small if so many times them are not worth a head start
RUN_ROUNDS = 128  # that are sealed between two readings of the stopwatch,
RUN_BYTES = 256 << 10  # or fewer, if their values come to this

ZoneCounts = dict[str, list[int]]


class FullRounds:
    def __init__(
        self, cluster: str, machine: Machine, rounds: OpenRounds, fleet: Fleet, surroundings: Surroundings
    ) -> None:
        self._cluster, self._machine, self._rounds = cluster, machine, rounds
        self._fleet, self._surroundings = fleet, surroundings
        self._marks = NameMarks()
        self._stencils: dict[tuple[int, int, str | None], Stencil | None] = {}  # by job, spec and version

    def seal(self, entry: Entry, allowance: Allowance, most: int) -> list[int]:
        """Returns the keys of those that it had time and room for. Jobs take turns."""
        full = self._rounds.quiet.full
        spans = _sheet.spans_by_target(entry.runs) if full else {}
        sealed: list[int] = []
        turns = [(job, self._seal_job(job, entry, spans, sealed)) for job in full]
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

    def _seal_job(
        self, job: int, entry: Entry, spans: dict[int, tuple[int, int]], sealed: list[int]
    ) -> Generator[bool, None, None]:
        machine, rounds, wall_time = self._machine, self._rounds.quiet, self._surroundings.wall_time()
        keys = rounds.full[job] = rounds.full.pop(job)  # it goes last in the next entry
        zones, names = _ZoneCounts(), _NameHashes(entry, machine)
        small_bytes, clock = head_starts.WORTH_BYTES // SMALL_SHARE, entry.clock
        bundle, work = None, 0
        while keys:
            if work >= RUN_BYTES:
                work = 0
                yield False
            work += RUN_BYTES // RUN_ROUNDS
            if (quiet := rounds.get(key := keys.popleft())) is None:
                continue
            round_, sheet, (start, end) = quiet.round, machine.sheets[key], spans.get(key, (0, 0))
            if quiet.bundle is not bundle:
                bundle, spec = quiet.bundle, round_.spec
                if (kind := (job, id(spec), round_.version)) not in self._stencils:
                    self._stencils[kind] = self._stencil(quiet, wall_time)
                stencil = self._stencils[kind] if clock < bundle.due else None
            size, is_plain = sheet.blob_bytes + end - start, not (quiet.failures or round_.stopped_with)
            may_settle = (round_.asked.key is not None and spec.late != "carry") or round_.may_settle
            if stencil is None or not (size <= small_bytes and is_plain and may_settle):
                self._rounds.touch([key])
                continue
            asked, question, runs = round_.asked, round_.question, entry.runs[start:end]
            if bundle.inherited_at is not None:
                question = checkable(question, asked.input_hash, asked.key, round_.version)
            people, kinds, words, blobs, arrivals = _sheet.gather(key, sheet.accepted_runs, runs, 0, size)
            row = (
                key & 0xFFFFFFFF,
                asked.key,
                question,
                round_.started + round_.stood_still,
                clock - round_.started,
                round_.eligible,
                arrivals,
                zones[quiet.story, bundle.seats],
                result := spec.aggregate.combine_few(kinds, words, blobs),
                hashlib.sha256(people).digest(),
                names[memoryview(people).cast("Q")[1::2].tobytes()],
                pack(people),
            )
            if (
                result
                and len(kinds) == spec.fanout
                and not (spec.keep_values or round_.held_s or round_.skipped)
            ):
                stencil.rows.append(row)
            else:
                seal = replace(stencil.record_of(row), skipped=round_.skipped)
                pieces = combine(seal, _no_errors(), machine, entry, runs, None, self._marks)
                sealing.add_seal(_finish(pieces), round_, entry, wall_time)
            sealed.append(key)
            work += size
        del rounds.full[job]

    def _stencil(self, quiet: QuietRound, wall_time: float) -> Stencil | None:
        """None if such a round does not close before its deadline."""
        round_, sample = quiet.round, blank(quiet.round, 0.0)
        labels = _all_fresh(quiet.bundle.seats)
        self._fleet.setbacks.note(round_, labels, round_.started)
        if (cause := sealing.why_close(sample, labels, 0, round_.started, is_decided=True)) is None:
            return None
        draft = sealing.draft_seal(self._cluster, self._machine, sample, labels, cause)
        return Stencil(
            replace(draft, skipped=0, sealed_at=wall_time, aggregate_hash=round_.spec.aggregate.digest)
        )


class _ZoneCounts(dict[tuple[Story, int], ZoneCounts]):
    """By a story and its seats."""

    def __missing__(self, kind: tuple[Story, int]) -> ZoneCounts:
        story, seats = kind
        return self.setdefault(kind, _count_zones(tuple(story.zones().items()), seats))


class _NameHashes(dict[bytes, bytes | None]):
    """Small seals' `names_hash`, by their contributors' ids."""

    def __init__(self, entry: Entry, machine: Machine) -> None:
        self._just_told, self._told = entry.names, machine.names

    def __missing__(self, workers: bytes) -> bytes | None:
        return self.setdefault(
            workers, listed_hash(memoryview(workers).cast("Q"), self._just_told, self._told)
        )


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
