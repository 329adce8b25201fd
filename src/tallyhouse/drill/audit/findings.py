"""What auditors hand back: violations, and the raw material of the report's figures."""

from collections import Counter
from collections.abc import Callable
from typing import Any

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

PROMISES = {
    1: "Counted exactly once",
    2: "One seal, the same for all",
    3: "On time",
    4: "An honest status",
    5: "Late work never changes a seal",
    6: "A live count at most 2 seconds old",
    7: "Faults cost time, never a right answer",
}
EXAMPLES = 3  # for each rule


class Breach(Struct):
    promise: int
    rule: str
    count: int
    examples: list[str]


class RoundRow(Struct, array_like=True, gc=False):
    """A scheduled round. One that never sealed is `missing`, and a start shed as overloaded is `skipped`."""

    job: int
    round: int
    shard: int
    start_s: float
    answer_ms: float  # at its slowest reader that did not stall; NaN if there is none
    elapsed_ms: float
    status: str
    closed_by: str
    fanout: int
    quorum: int = 0
    fresh: int = 0
    owed: int = 0
    silent: int = 0
    failed: int = 0
    unoffered: int = 0
    late: int = 0
    waiting: int = 0
    unknown: int = 0


class Vacancy(Struct):
    """A seal that left seats unoffered, though `surplus` more live workers had no seat than were awaited."""

    at_s: float
    deadline_s: float
    surplus: int
    example: str


class Findings(Struct):
    """Except for breaches, rounds, vacancies and the audited total, these cover the timed part."""

    breaches: dict[str, Breach] = {}  # by rule
    rounds: list[RoundRow] = []
    vacancies: list[Vacancy] = []
    answers_ms: list[float] = []
    overdue_ms: float = 0.0
    totals: dict[str, int] = {}
    tasks_by_class: dict[int, int] = {}  # by twice the pool's index, plus 1 for its slow workers
    receipt_ms: dict[int, int] = {}
    late_sent_cs: dict[int, int] = {}  # late results sent in each hundredth of a second
    reader_lag_ms: dict[int, int] = field(default_factory=dict)

    def broke(self, promise: int, rule: str, *examples: str, count: int = 1) -> None:
        breach = self.breaches.setdefault(rule, Breach(promise, rule, 0, []))
        breach.count += count
        breach.examples = [*breach.examples, *examples][:EXAMPLES]

    def wants_example(self, rule: str) -> bool:
        return rule not in self.breaches or len(self.breaches[rule].examples) < EXAMPLES

    def broke_where(
        self, promise: int, rule: str, bad: NDArray[np.bool_], tell: Callable[[int], str]
    ) -> None:
        if len(places := np.flatnonzero(bad)):
            self.broke(promise, rule, *map(tell, places[:EXAMPLES].tolist()), count=len(places))

    def tally(self, **amounts: Any) -> None:
        for name, amount in amounts.items():
            self.totals[name] = self.totals.get(name, 0) + int(amount)

    def absorb(self, other: "Findings") -> None:
        for breach in other.breaches.values():
            self.broke(breach.promise, breach.rule, *breach.examples, count=breach.count)
        self.rounds += other.rounds
        self.vacancies += other.vacancies
        self.answers_ms += other.answers_ms
        self.overdue_ms = max(self.overdue_ms, other.overdue_ms)
        self.tally(**other.totals)
        for name in ("tasks_by_class", "receipt_ms", "late_sent_cs", "reader_lag_ms"):
            total = Counter(getattr(self, name))
            total.update(getattr(other, name))
            setattr(self, name, dict(total))
