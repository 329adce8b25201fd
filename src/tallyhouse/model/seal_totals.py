"""Running totals of one team's seals, from which the dashboard and the metrics draw their figures."""

from itertools import groupby
from operator import attrgetter

from msgspec import Struct, field

from tallyhouse.histograms import Durations, Histogram, add_to
from tallyhouse.model.seal import SealRecord

COUNTERS = (
    *("seals_complete", "seals_partial", "seals_short", "results_fresh", "results_late"),
    *("seal_seconds", "skipped_starts", "overdue_seals"),
)  # of a replica's, those that tell of rounds


class SealTotals(Struct):
    short: int = 0
    partial: int = 0
    seconds: Histogram = {}  # from start to seal,
    shares: Histogram = {}  # and that as a share of the deadline
    counters: dict[str, float] = {}  # its part of those in COUNTERS
    lateness: Durations = field(default_factory=Durations)  # past the deadline, or 0

    def add(self, *seals: SealRecord) -> None:
        for (status, elapsed, deadline), alike in groupby(seals, attrgetter("status", "elapsed", "deadline")):
            count = len(list(alike))
            self.short += count * (status == "short")
            self.partial += count * (status == "partial")
            self.add_time(elapsed, deadline, count)

    def add_time(self, elapsed: float, deadline: float, count: int) -> None:
        add_to(self.seconds, elapsed, count)
        add_to(self.shares, elapsed / deadline, count)
        self.lateness.add(max(0.0, elapsed - deadline), count)
