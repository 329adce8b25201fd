"""Tries versions on unchosen rounds that opened before any worker was live, a few rounds at a time.

Their deadlines are running, so the others wait only briefly. They then all take the version that is on trial.
"""

from collections.abc import Container, Iterable
from dataclasses import dataclass, field

from tallyhouse.model.job import UNDECIDED
from tallyhouse.rounds.replicated.state import Round

TRIAL_ROUNDS = 8  # that unchosen inputs may have open under a version that has yet to grade any
WAIT_S = 5.0  # in all,
WAIT_SHARE = 0.2  # and no more than this of the time that a round had left
LOOK_S = 0.1  # between looks at a round that waits


@dataclass(slots=True)
class LateTrial:
    began: float
    version: str | None
    rounds: set[int] = field(default_factory=set)  # that have taken it
    failed: set[str | None] = field(default_factory=set)

    @classmethod
    def among(cls, rounds: Iterable[Round], asked: str, best: str | None, clock: float) -> "LateTrial":
        """It goes on with any version that an earlier leader gave some of these open rounds."""
        taken = [each for each in rounds if each.asked.version == asked and each.version != UNDECIDED]
        return cls(clock, taken[0].version if taken else best, {each.key for each in taken})

    def admits(self, round_: Round, live: list[str | None], still_open: Container[int], clock: float) -> bool:
        """Whether the round may take `version` now. None of the `live` versions has a grade to show."""
        if self.rounds and not any(key in still_open for key in self.rounds):
            self.failed.add(self.version)
        untried = [version for version in live if version not in self.failed]
        if self.version not in (untried or live):
            self.version, self.rounds = (untried or live)[0], set()
        is_full = len(self.rounds) >= TRIAL_ROUNDS and round_.key not in self.rounds
        has_time = clock < self.began + min(WAIT_S, WAIT_SHARE * (round_.due - self.began))
        if is_full and has_time and len(untried) > 1:
            return False
        if len(untried) > 1:
            self.rounds.add(round_.key)
        return True
