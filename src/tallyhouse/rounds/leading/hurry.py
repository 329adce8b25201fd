"""When workers may hold results: before a round can have its quorum, and once it has usually sealed.

A round that is still open by then hurries them.
"""

import math
import statistics

from tallyhouse.rounds.leading.seats import OWED, SILENT, Seating, Seats
from tallyhouse.rounds.leading.sessions import Sessions
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.columns import true_at
from tallyhouse.wire.mesh import HURRY_S

TRANSIT_S = 0.03  # of a result, from its worker to the log


class Hurry:
    def __init__(self, seats: Seats, sessions: Sessions) -> None:
        self._seats, self._sessions = seats, sessions
        self._at: dict[int, float] = {}  # by round: when it counts as slow

    def lull(self, job: Job, seating: Seating) -> float:
        """From when a round's results may wait for their workers' next frames."""
        return min(self._slow_at(job, seating) + HURRY_S, seating.round.due)

    def look(self, job: Job, seating: Seating, clock: float) -> float:
        """Hurry a slow round's unanswered seats, once. Returns when to look again."""
        if clock < (at := self._slow_at(job, seating)):
            return at
        key, state = seating.round.key, self._seats.state(seating)
        self._at[key] = math.inf
        seating.rest_until(math.inf)
        seats = true_at((state == OWED) | (state == SILENT)).astype("<u4")
        holders = self._seats.gateway(seating)[seats]
        for session in self._sessions:
            if len(theirs := seats[holders == session.number]):
                session.next_update.hurry.append((key, theirs.tobytes(), seating.round.started))
        return math.inf

    def _slow_at(self, job: Job, seating: Seating) -> float:
        round_ = seating.round
        if round_.key not in self._at:
            if len(self._at) > 2 * len(self._seats.open):
                self._at = {key: at for key, at in self._at.items() if key in self._seats.open}
            at = round_.started + _usual_s(job)
            self._at[round_.key] = at if at + HURRY_S < round_.due else math.inf
            seating.rest_until(self._at[round_.key])
        return self._at[round_.key]


def hold_s(job: Job) -> float:
    """How long after its start a round is sure not to have its quorum, going by the job's last rounds."""
    if len(job.recent) < 3:
        return 0.0
    spec = job.spec
    times = [took - spec.grace if status == "complete" else spec.deadline / 2 for status, took in job.recent]
    soonest = min(*times, 0.97 * spec.deadline)
    return max(0.0, soonest - (statistics.median(times) - soonest) - TRANSIT_S)


def _usual_s(job: Job) -> float:
    """A time that about one round in forty outlasts, going by the job's last rounds."""
    times = [took for _, took in job.recent]
    return 2 * max(times) - statistics.median(times) if len(times) >= 3 else math.inf
