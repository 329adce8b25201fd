"""Seals quiet rounds whose seats are all fresh. Those of one definition share a draft, and none is woken.

Any that may have to wait, or whose values may take more than one step, gets a look like any other round.
"""

from collections.abc import Generator

from msgspec.structs import replace

from tallyhouse.model.question import checkable
from tallyhouse.model.seal import SealRecord
from tallyhouse.rounds.leading.closing import head_starts, sealing
from tallyhouse.rounds.leading.closing.allowance import Allowance
from tallyhouse.rounds.leading.closing.combining import Combined, combine
from tallyhouse.rounds.leading.closing.name_marks import NameMarks
from tallyhouse.rounds.leading.open_rounds import OpenRounds, blank
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.quiet import QuietRound
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated import _sheet
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.wire.mesh import job_of

SMALL_SHARE = 64  # a round's values are small if so many times them are not worth a head start
RUN_ROUNDS = 16  # that are sealed between two readings of the stopwatch


class FullRounds:
    def __init__(
        self, cluster: str, machine: Machine, rounds: OpenRounds, fleet: Fleet, surroundings: Surroundings
    ) -> None:
        self._cluster, self._machine, self._rounds = cluster, machine, rounds
        self._fleet, self._surroundings = fleet, surroundings
        self._marks = NameMarks()

    def seal(self, entry: Entry, allowance: Allowance, most: int) -> list[int]:
        """Returns the keys of those that it had time and room for. Jobs take turns."""
        full = self._rounds.quiet.full
        spans = _sheet.spans_by_target(entry.runs) if full else {}
        kinds: dict[tuple[int, int, str | None], list[QuietRound]] = {}
        for key, quiet in full.items():
            kinds.setdefault((job_of(key), id(quiet.round.spec), quiet.round.version), []).append(quiet)
        sealed: list[int] = []
        turns = [(job, self._seal_alike(alike, entry, spans, sealed)) for (job, _, _), alike in kinds.items()]
        for job, pieces in turns:
            if len(sealed) < most and allowance.has_time(job):
                began = self._surroundings.stopwatch()
                is_over = next(pieces, True)
                allowance.charge(job, began)
                turns += [] if is_over else [(job, pieces)]
        return sealed

    def _seal_alike(
        self, rounds: list[QuietRound], entry: Entry, spans: dict[int, tuple[int, int]], sealed: list[int]
    ) -> Generator[bool, None, None]:
        machine, full, wall_time = self._machine, self._rounds.quiet.full, self._surroundings.wall_time()
        labels = Labels(rounds[0].bundle.seats, 0, 0, 0, 0, 0, 0)
        draft, counts = (
            self._draft(rounds[0], labels),
            dict[tuple[tuple[str, int], ...], dict[str, list[int]]](),
        )
        small_bytes = head_starts.WORTH_BYTES // SMALL_SHARE
        for count, quiet in enumerate(rounds, 1):
            round_, bundle = quiet.round, quiet.bundle
            key, asked, (start, end) = round_.key, round_.asked, spans.get(round_.key, (0, 0))
            del full[key]
            is_small = machine.sheets[key].blob_bytes + end - start <= small_bytes
            is_plain = not (quiet.failures or round_.stopped_with) and entry.clock < bundle.due
            if draft is None or not (is_small and is_plain and round_.may_settle):
                self._rounds.touch([key])
                continue
            if (zones := tuple(quiet.zones().items())) not in counts:
                counts[zones] = sealing.count_by_zone(dict(zones), bundle.seats, labels)
            question = round_.question
            if bundle.inherited_at is not None:
                question = checkable(question, asked.input_hash, asked.key, round_.version)
            own = replace(
                draft,
                round=round_.number,
                key=asked.key,
                question=question,
                started=round_.started + round_.stood_still,
                skipped=round_.skipped,
                eligible=round_.eligible,
                zones=counts[zones],
            )
            pieces = combine(own, _no_errors(), machine, entry, entry.runs[start:end], None, self._marks)
            sealing.add_seal(_finish(pieces), round_, entry, wall_time)
            sealed.append(key)
            if not count % RUN_ROUNDS:
                yield False

    def _draft(self, quiet: QuietRound, labels: Labels) -> SealRecord | None:
        """None if such a round does not close before its deadline."""
        round_, sample = quiet.round, blank(quiet.round, 0.0)
        self._fleet.setbacks.note(round_, labels, round_.started)
        cause = sealing.why_close(sample, labels, 0, round_.started, is_decided=True)
        return cause and sealing.draft_seal(self._cluster, self._machine, sample, labels, cause)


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
