"""A running count of a round's votes, for a job whose rounds close by whether the winner is decided."""

from collections import Counter
from collections.abc import Generator

from tallyhouse.aggregates.encoded import batches
from tallyhouse.aggregates.vote import is_decided
from tallyhouse.rounds.leading.closing.allowance import Allowance
from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.sheets import gathering
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire.mesh import job_of

Counts = list[Counter[str]]  # one for each Vote of the aggregate


class Ballots:
    """Each recorded result is counted once, so a look at the round costs only what is new."""

    def __init__(self, round_: Round, results: RoundResults) -> None:
        self._round, self._results = round_, results
        self._counts = round_.spec.aggregate.count_votes([])
        self._counted_bytes = 0  # of the accepted runs, with those that `_counting` has
        self._counting: Generator[bytes, None, Counts] | None = None

    def are_decided(self, new_runs: bytes, missing: int, allowance: Allowance) -> bool | None:
        """With the runs of the entry being made. None means that the count needs another step."""
        if not self._counts:
            return False
        job = job_of(self._round.key)
        while self._counting or self._counted_bytes < len(self._results.accepted_runs):
            if self._counting is None:
                uncounted = self._results.accepted_runs[self._counted_bytes :]
                self._counting = self._count(uncounted, self._counts)
                self._counted_bytes += len(uncounted)
            if allowance.advance(job, self._counting) is None:
                return None
            self._counting = None
        new = allowance.advance(job, self._count(memoryview(new_runs), [Counter() for _ in self._counts]))
        if new is None:
            return None
        votes = zip(map(_added, self._counts, new), self._round.spec.aggregate.max_weights, strict=True)
        return all(is_decided(counts, missing, max_weight) for counts, max_weight in votes)

    def _count(self, runs: memoryview, totals: Counts) -> Generator[bytes, None, Counts]:
        found = yield from gathering(self._round.key, runs, b"")
        blobs = found.values.blobs
        for rows in batches(blobs):
            for total, more in zip(totals, self._round.spec.aggregate.count_votes(blobs[rows]), strict=True):
                total.update(more)
            yield b""
        return totals


def _added(counts: Counter[str], more: Counter[str]) -> Counter[str]:
    """Far quicker than `+`, where `counts` is large."""
    total = counts.copy()
    total.update(more)
    return total
