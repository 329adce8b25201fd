"""Keeps a backlog that named no version to one, and lists the versions that have graded or served a job.

The leader chooses: see leading/starting/versions.py.
"""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from tallyhouse.model.job import ANY_VERSION, UNDECIDED, JobSpec
from tallyhouse.model.seal import SealRecord
from tallyhouse.rounds.replicated.entry import Served
from tallyhouse.rounds.replicated.parts.spool import Terms
from tallyhouse.rounds.replicated.state import Job, Queued, bound_of
from tallyhouse.wire.calls import Submit

MOST_GRADERS = 64


def kind_of(job: Job, call: Submit, format: int) -> tuple[bool, bool]:
    """`is_single` and `is_chosen`, for an input that is about to be queued."""
    if format < 10:
        return False, False
    if not job.has_queued:
        job.chosen = ()
    is_chosen = call.is_backlog and call.is_chosen
    if is_chosen:
        note_chosen(job, call.version)
    return not call.is_backlog, is_chosen


def note_chosen(job: Job, version: str | None) -> None:
    if version not in (*job.chosen, UNDECIDED):
        job.chosen = (*job.chosen, version)


def bind_at_opening(job: Job, version: str | None) -> None:
    """The first input of a backlog that has no version gives its own to the rest."""
    if job.closing and job.served and version not in (*job.served, UNDECIDED):
        job.served = (*job.served, version)  # the leader logs no more for it
    if job.queue and job.spec.version is None and version != UNDECIDED:
        head = job.queue[0]
        if head.bound_version == UNDECIDED and not (head.is_single or head.is_withdrawn):
            bind(job, version, ())


def moves(each: Queued | Terms, instead_of: Collection[str | None]) -> bool:
    """The backlog's inputs do that have no version, or were given one of those without naming it."""
    is_stranded = each.is_chosen and each.version in instead_of
    return is_stranded or (bound_of(each.version) == UNDECIDED and not each.is_single)


def bind(job: Job, version: str | None, instead_of: Collection[str | None]) -> None:
    def bound(terms: Terms) -> Terms:
        return terms._replace(version=version, is_chosen=True) if moves(terms, instead_of) else terms

    for place, queued in enumerate(job.queue):
        if moves(queued, instead_of) and not queued.is_withdrawn:
            job.queue[place] = replace(queued, version=version, is_chosen=True)
    if job.spool:
        job.spool.amend(slice(None), bound)
    job.chosen = tuple(each for each in job.chosen if each not in instead_of)
    note_chosen(job, version)


def note_graders(job: Job, seals: list[SealRecord]) -> None:
    """Call it before `last_version` follows these."""
    new = [seal.version for seal in seals if seal.status != "short" and seal.version not in job.graders]
    if new:
        graders = tuple(dict.fromkeys([*job.known_graders, *new]))
        job.graders = graders if len(graders) <= MOST_GRADERS else (UNDECIDED, *graders[1 - MOST_GRADERS :])


def note_served(jobs: Mapping[int, Job], command: Served) -> int:
    for job in filter(None, map(jobs.get, command.jobs)):
        if job.spec.version is None and job.takes_inputs:
            job.served = command.versions
    return len(command.jobs)


def note_change(job: Job, spec: JobSpec) -> None:
    """A job that is given a version has moved on to that one, even if it later names none."""
    if spec.version not in (None, job.spec.version):
        job.served = ()
    elif spec.version is None and job.spec.version not in (None, ANY_VERSION):
        job.served = (job.spec.version,)
