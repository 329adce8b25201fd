"""When workers may hold results: before a round can have its quorum, and once it has usually sealed.

A round that is still open by then hurries them.

Both times are taken from the job's last seals. Where results are long on their way, a hold delays its own
round, and so would lengthen the next. So one of those rounds is always a **control**, with a shorter hold.
"""

import math
import statistics
from collections.abc import Iterable, Mapping
from functools import lru_cache

from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.replicated.state import RECENT_ROUNDS, Job, Round
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import HURRY_S, job_of

TRANSIT_S = 0.03  # of a result, from its worker to the log
CONTROL_S = (
    0.12  # by which a control's hold is shorter. More costs frames: see journal/bug-3420-far-workers.md
)
SLOW_TIMES = 1.25  # as long as the job's slowest recent round, that another worker may need for a task,
LEAST_SHARE = 0.25  # but at least this share of the deadline,
UNTRIED_SHARE = 0.8  # and this one until a round has been complete

Recent = tuple[tuple[str, float], ...]  # see Job.recent


def slow_at(job: Job, round_: Round) -> float:
    """When a round that is still open should hurry its workers."""
    at = round_.started + _usual_s(tuple(job.recent))
    return at if at + HURRY_S < round_.due else math.inf


def lull_at(slow_at: float, due: float) -> float:
    """From when a round's results may wait for their workers' next frames."""
    return min(slow_at + HURRY_S, due)


def hurry(round_: Round, held: Mapping[int, Bitmap], fresh: Bitmap, sessions: Iterable[Session]) -> None:
    """Hurry the workers of a slow round's unanswered seats. `held` has each session's."""
    for session in sessions:
        if theirs := held.get(session.number, 0) & ~fresh:
            session.next_update.hurry.append((round_.key, bitmaps.pack(theirs), round_.started))


def hold_s(job: Job) -> float:
    """How long after its start a round is sure not to have its quorum, going by the job's last rounds."""
    return _hold_s(tuple(job.recent), job.spec.grace, job.spec.deadline)


def held_until(job: Job, round_: Round) -> float:
    """Jobs that keep step have their controls in different rounds."""
    is_control = (round_.key + job_of(round_.key)) % RECENT_ROUNDS == 0
    return round_.started + (0.0 if round_.spec.wave else max(0.0, hold_s(job) - CONTROL_S * is_control))


def task_s(job: Job, deadline: float) -> float:
    """The time that should be left for a worker that takes a seat over."""
    times = [SLOW_TIMES * took for status, took in job.recent if status == "complete"]
    return max(LEAST_SHARE * deadline, *times) if times else UNTRIED_SHARE * deadline


@lru_cache(maxsize=1)  # for all the rounds that an entry opens for a job
def _hold_s(recent: Recent, grace: float, deadline: float) -> float:
    if len(recent) < 3:
        return 0.0
    times = [took - grace if status == "complete" else deadline / 2 for status, took in recent]
    soonest = min(*times, 0.97 * deadline)
    return max(0.0, soonest - (statistics.median(times) - soonest) - TRANSIT_S)


@lru_cache(maxsize=1)
def _usual_s(recent: Recent) -> float:
    """A time that about one round in forty outlasts, going by the job's last rounds."""
    times = [took for _, took in recent]
    return 2 * max(times) - statistics.median(times) if len(times) >= 3 else math.inf
