"""Replays how entries of formats 7 to 9 bound the inputs of a run that had yet to get a version.

Those were queued with UNCHOSEN and then a version that the run favoured, or TRYING and one that was on trial.
Later formats take any that are left to have no version: see binding.py.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from tallyhouse.model.job import UNDECIDED
from tallyhouse.rounds.replicated.parts.runs import Run
from tallyhouse.rounds.replicated.parts.spool import Terms
from tallyhouse.rounds.replicated.state import UNCHOSEN, Job, Queued, Round, is_unchosen
from tallyhouse.wire.calls import Submit

TRYING = "\1"
MOST_RUNS = 32  # that a job remembers


def _trying(asked: str) -> str | None:
    """The version of the run's probes, or UNDECIDED."""
    probed = asked.removeprefix(UNCHOSEN + TRYING)
    return UNDECIDED if probed == asked else probed or None


def _proven(job: Job, asked: str) -> list[str | None]:
    """The versions that such an input may take with no trial, the best first."""
    favoured = asked.removeprefix(UNCHOSEN) if _trying(asked) == UNDECIDED else UNDECIDED
    return [each for each in (favoured, job.last_version) if each != UNDECIDED]


def _as_bound(job: Job, asked: str | None, number: int) -> str | None:
    """The version of the run that has this round, once it has one. Until then, `asked`."""
    return next((run.version for run in job.unchosen if run.asked == asked and run.last >= number), asked)


def join(job: Job, call: Submit, format: int) -> str | None:
    """What the job's next input is to be queued with."""
    if not 6 < format < 10:
        return call.version
    asked = UNCHOSEN + call.favours if call.is_chosen and call.version == UNDECIDED else call.version
    if call.follows:
        asked = _as_bound(job, asked, call.follows)
    if format > 8 and is_unchosen(asked) and all(run.last or run.asked != asked for run in job.unchosen):
        job.unchosen = (*job.unchosen[1 - MOST_RUNS :], Run(asked, job.submitted + 1))
    return asked


def bind(job: Job, inputs: list[Queued], version: str | None) -> None:
    """These have left the queue, to open under `version`."""
    if (
        is_unchosen(asked := inputs[0].version)
        and job.spec.version is None
        and version in _proven(job, asked)
    ):
        _bind(job, asked, version, job.submitted + len(inputs))


def note_grades(job: Job, rounds: Sequence[Round], version: str | None) -> None:
    """Before these rounds let go of what they asked."""
    for run in job.unchosen if job.spec.version is None else ():
        its_own = (each for each in rounds if each.asked.version == run.asked and each.number >= run.first)
        if not run.last and (_trying(run.asked) == version or any(not each.spec.version for each in its_own)):
            _bind(job, run.asked, version, job.submitted)


def _bind(job: Job, asked: str, version: str | None, last: int) -> None:
    job.queue[:] = [replace(each, version=version) if each.version == asked else each for each in job.queue]
    if job.spool:
        job.spool.amend(slice(None), lambda old: Terms(old.owners, version) if old.version == asked else old)
    job.unchosen = tuple(
        replace(run, last=last, version=version) if run.asked == asked and not run.last else run
        for run in job.unchosen
    )
