"""Fixed limits on a shard's work. Within them, overload.py measures what the machines can carry."""

from collections import Counter
from collections.abc import Iterable

from tallyhouse.errors import Overloaded
from tallyhouse.limits import ROUND_SEATS
from tallyhouse.model.job import JobSpec
from tallyhouse.model.seal import SealRecord
from tallyhouse.model.teams import RESERVE, fits, has_little
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.state import Job, load_of

SHARD_SEATS_PER_S = 700_000  # about two thirds of a core, for its leader
SEATS_HELD = 40_000_000  # of rounds in memory, at 12 bytes each
SMALL_SHARE = 8  # the part of the free seats that one job may hold, once half of them are held


def parts_of(spec: JobSpec) -> int:
    """A leader labels and deals each tag of a panel as if it were a round."""
    return len(spec.panel) if spec.panel else 1


def cost_of(spec: JobSpec) -> int:
    """Of one round to its leader, in seats."""
    return spec.fanout + ROUND_SEATS * parts_of(spec)


def cost_of_seals(jobs: Jobs, keys: Iterable[int], seals: list[SealRecord]) -> int:
    """Of these rounds, but for those that the seals show as cancelled, which may never have started."""
    counts = Counter([key >> 32 for key in keys])
    counts.subtract([seal.job_id for seal in seals if seal.cancelled])
    return sum(cost_of(jobs[job].spec) * count for job, count in counts.items() if job in jobs)


def check_room(loads: dict[str, float], new: JobSpec, old: JobSpec | None) -> None:
    """Refuse a job, or a change from `old`, that would take the shard past what one process can lead.

    `loads` are each team's seats a second.
    """
    more = load_of(new, ROUND_SEATS) - (load_of(old, ROUND_SEATS) if old else 0)
    load, own = sum(loads.values()), loads.get(new.team, 0.0)
    if more > 0 and not fits(own + more, load + more, SHARD_SEATS_PER_S):
        raise Overloaded(
            f"the shard's jobs ask for {load:,.0f} seats a second and this one for {more:,.0f} more, "
            f"counting {ROUND_SEATS} more for each round; the limit is {SHARD_SEATS_PER_S:,}. "
            "Use a smaller fan-out or a longer period, or add nodes"
        )


def memory_refusal(jobs: Jobs, job: Job, opening: int = 0) -> str:
    """Why the job may open no round, after so many that it is about to. Those that hold little go on."""
    more = opening * job.spec.fanout
    held, total = jobs.seats[job.id] + more, jobs.team_seats.total() + more
    if total <= SEATS_HELD // 2:
        return ""
    has_reserve = has_little(jobs.team_seats[job.spec.team] + more, total, SEATS_HELD)
    if held <= (SEATS_HELD * (1 + RESERVE * has_reserve) - total) // SMALL_SHARE:
        return ""
    return (
        f"job {job.name!r} holds {held:,} seats open to fresh or late work, and its shard {total:,} of at "
        f"most {SEATS_HELD:,}; give its inputs keys, shorten late_window, or add nodes"
    )
