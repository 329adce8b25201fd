"""Stops a slowed job's starts while none of its tasks is heard from. It is pure.

A rate spaces out starts, and the provider sees calls. Tasks that start while their workers or gateway are
stalled all call together afterwards. So once an answer is overdue, the job starts only a round now and then.
"""

import math

from tallyhouse.rounds.leading.starting.lag import Quickest

SLACK_S = 0.1  # past the quickest recent answer, when one is overdue
RECENT_S = 30.0
LEAST_ROUNDS = 4  # that may always start unheard
GAP_S = 1.0  # between further rounds, since those tasks may never end


class Silence:
    def __init__(self) -> None:
        self.next_at = -math.inf  # when a round may start though it is long
        self._answers, self.quickest_s = Quickest(RECENT_S), math.inf
        self._rounds = 0  # started since the last news
        self._worth_s = 0.0  # of the rate, that they used

    @property
    def is_long(self) -> bool:
        return self._rounds >= LEAST_ROUNDS and self._worth_s >= self.quickest_s + SLACK_S

    def started(self, worth_s: float, clock: float) -> None:
        self._rounds, self._worth_s, self.next_at = self._rounds + 1, self._worth_s + worth_s, clock + GAP_S

    def answered(self, took_s: float, clock: float) -> None:
        self.quickest_s = self._answers.add(took_s, clock)
        self.end()

    def end(self) -> None:
        self._rounds, self._worth_s = 0, 0.0
