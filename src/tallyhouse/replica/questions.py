"""Decides which of a key's rounds answers a call, if any. It is pure.

A **question** is an input together with its **judges**: the handler's version and the job's `needs`. A round
answers only its own question, and a question that has a grade is not asked again.
"""

from collections.abc import Collection
from typing import NamedTuple

from tallyhouse import limits
from tallyhouse.errors import Conflict
from tallyhouse.model.job import ANY_VERSION, UNDECIDED
from tallyhouse.rounds.replicated.jobs import another_input
from tallyhouse.rounds.replicated.records import Asked
from tallyhouse.rounds.replicated.state import Earlier, Job
from tallyhouse.wire.calls import Insisting, Submit


class Judges(NamedTuple):
    """Those whose grades a caller would take."""

    versions: frozenset[str | None] | None  # None is any
    needs: tuple[str, ...]

    def were_asked(self, asked: Asked) -> bool:
        return asked.needs == self.needs and (self.versions is None or asked.version in self.versions)


def judges_for(job: Job, call: Insisting, served: Collection[str | None]) -> Judges:
    """If neither the job nor the call names a version, any that is served will do, or with none served, any.

    Raises Conflict if the call insists on judges that the job does not have.
    """
    check_judges(job, call)
    spec = job.spec
    if spec.version is not None:
        return Judges(frozenset([spec.version]), spec.need.tags)
    versions = served if call.version == UNDECIDED else [call.version]
    return Judges(frozenset([*versions, UNDECIDED]) if versions else None, spec.need.tags)


def check_judges(job: Job, call: Insisting) -> None:
    spec = job.spec
    is_allowed = call.version != ANY_VERSION if spec.version is None else call.version == spec.version
    if call.version != UNDECIDED and not is_allowed:
        raise Conflict(
            f"job {job.name!r} has version {spec.version!r}, and this call is for {call.version!r}"
        )
    if call.needs is not None and set(call.needs) != set(spec.needs):
        raise Conflict(f"job {job.name!r} needs {list(spec.needs)}, and this call is for {list(call.needs)}")


def round_for(call: Submit, input_hash: bytes, judges: Judges, rounds: list[Asked]) -> int | None:
    """The round that answers the call, or None if it needs a new one. `rounds` has the latest first."""
    theirs = [asked for asked in rounds if judges.were_asked(asked)]
    same = [asked for asked in theirs if asked.input_hash == input_hash]
    if not same:
        if theirs and not call.replace:
            raise another_input(call, theirs[0].round)
        return None
    best = _best_of(same)
    if best.status == "unsealed":
        return best.round
    is_wanting = (best.status == "short" and bool(call.retry)) or (best.is_thin and call.retry == "thin")
    return None if is_wanting or best.round == call.instead_of else best.round


def latest_by(judges: Judges, rounds: list[Asked]) -> Asked:
    """For the latest input that these judges were given. If there was none, it is the key's latest round."""
    theirs = [asked for asked in rounds if judges.were_asked(asked)] or rounds[:1]
    return _best_of([asked for asked in theirs if asked.input_hash == theirs[0].input_hash])


def _best_of(rounds: list[Asked]) -> Asked:
    """The latest, but a short round does not hide a grade."""
    return next((asked for asked in rounds if asked.status != "short"), rounds[0])


def worth_remembering(rounds: list[Asked]) -> Earlier:
    """For the record of the key's next round."""
    kept = [(asked.round, asked.input_hash) for asked in rounds if asked.status != "short"]
    return kept[: limits.EARLIER_ROUNDS]
