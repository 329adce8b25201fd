"""Teams divide a cluster's jobs and workers. Those with no team, written "", are a team of their own.

A **viewer** is the team whose things a caller may see, or None for one that may see them all.
"""

import re

from tallyhouse.errors import Invalid

SHARED = "*"  # the team of a worker that serves every team
PATTERN = "[A-Za-z0-9_-]{1,40}"
QUALIFIER = "::"  # between a team and a job's name, for a viewer who sees all teams
_SEPARATOR = "\n"  # the same in the catalog. No name has one, so no two jobs can clash.
RESERVE = 0.25  # of a limit that teams share: so much more is kept for those that hold little

Viewer = str | None


def check_team(team: str) -> None:
    if team and not re.fullmatch(PATTERN, team):
        raise Invalid(f"the team {team!r:.80} must be 1 to 40 letters, digits, '-' or '_'")


def sees_job(viewer: Viewer, team: str) -> bool:
    return viewer in (None, team)


def sees_worker(viewer: Viewer, team: str) -> bool:
    """A team's jobs are served by just the workers that it sees."""
    return viewer in (None, team) or team == SHARED


def has_little(held: float, total: float, limit: float, reserve: float = RESERVE) -> bool:
    """Whether the holder of this part of the total may go past the limit. It leaves more than it takes."""
    return held <= (limit * (1 + reserve) - total) / 2


def fits(held: float, total: float, limit: int) -> bool:
    """Whether a team may hold this part of this total: within the limit, or else in its reserve."""
    return total <= limit or has_little(held, total, limit)


def listed_name(team: str, name: str) -> str:
    """What the catalog lists a job under."""
    return f"{team}{_SEPARATOR}{name}" if team else name


def own_name(listed: str) -> str:
    return listed.rpartition(_SEPARATOR)[2]


def unqualified(name: str) -> str:
    """Without a team in front, which does not count toward a name's length."""
    return re.sub(f"^{PATTERN}{QUALIFIER}(?=.)", "", name)


def name_for(viewer: Viewer, team: str, name: str) -> str:
    """The name by which the viewer finds a job."""
    return f"{team}{QUALIFIER}{name}" if team and viewer is None else name
