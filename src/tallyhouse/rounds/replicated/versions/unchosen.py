"""Keeps a run to one version when its driver could not choose, as in a paused job or one with no workers.

Such inputs are queued as **unchosen**. The leader tries versions on the first few: see `Fleet.awaits_trial`.
Once one opens under a version that is known to grade, all the rest are bound to that.
"""

from msgspec.structs import replace

from tallyhouse.model.job import UNCHOSEN, UNDECIDED
from tallyhouse.rounds.replicated.spooling.spool import Terms
from tallyhouse.rounds.replicated.state import Job, is_unchosen


def proven(job: Job, unchosen: str) -> list[str | None]:
    """The versions that such an input may take with no trial, the best first."""
    return [each for each in (unchosen.removeprefix(UNCHOSEN), job.last_version) if each != UNDECIDED]


def bind(job: Job, asked: str | None, version: str | None) -> None:
    """An input that was queued for `asked` is opening under `version`."""
    if not is_unchosen(asked) or job.spec.version is not None or version not in proven(job, asked):
        return
    job.queue[:] = [replace(each, version=version) if each.version == asked else each for each in job.queue]
    if job.spool:
        job.spool.amend(slice(None), lambda old: Terms(old.owners, version) if old.version == asked else old)
