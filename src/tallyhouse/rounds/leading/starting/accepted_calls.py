"""Counts the calls that a job's provider has accepted, to learn its limit. It is pure.

A task calls when it starts, and again after each refusal. At a refusal the provider has nothing saved up, so
the calls that it accepted between two refusals show its steady rate, whatever burst it allows.
"""

import heapq
from collections import deque

# Workers do not say how long a task waits, so these are assumed. An error in them fades over a span.
FIRST_WAIT_S, LATER_WAIT_S = 1.0, 2.5
SPAN_S = 0.5, 4.0  # the least and the most between the two refusals
NOTE_GAP_S = 0.05  # refusals that are closer share a note


class AcceptedCalls:
    def __init__(self) -> None:
        self._count = 0
        self._returns: list[tuple[float, int]] = []  # a heap of when waiting tasks call again, and how many
        self._notes: deque[tuple[float, int]] = deque()  # recent refusals' times, each with the count then

    def started(self, tasks: int) -> None:
        self._count += tasks

    def refused(self, tasks: int, is_repeat: bool, clock: float) -> None:
        while self._returns and self._returns[0][0] <= clock:
            self._count += heapq.heappop(self._returns)[1]
        self._count -= tasks
        heapq.heappush(self._returns, (clock + (LATER_WAIT_S if is_repeat else FIRST_WAIT_S), tasks))
        if self._notes and self._notes[-1][0] // NOTE_GAP_S == clock // NOTE_GAP_S:
            self._notes.pop()
        self._notes.append((clock, self._count))
        while self._notes[0][0] < clock - SPAN_S[1]:
            self._notes.popleft()

    def rate(self, clock: float) -> float | None:
        """Calls a second, or None unless recent refusals are far enough apart."""
        notes = [note for note in self._notes if note[0] >= clock - SPAN_S[1]]
        if not notes or (span_s := notes[-1][0] - notes[0][0]) < SPAN_S[0]:
            return None
        return (notes[-1][1] - notes[0][1]) / span_s
