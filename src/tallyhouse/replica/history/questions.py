"""Decides which of a key's rounds answers a call, if any. It is pure.

A **question** is an input together with its **judges**: the handler's version and the job's `needs`. A round
answers only its own question, and a question that has a grade is not asked again.

Among the rounds by a caller's judges, the first has the key's **current input**. Only `replace` changes that,
and the key's seal is that input's. Every list of rounds here is in the order of `keys.all_rounds`.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import Conflict, JobClosed
from tallyhouse.model.job import ANY_VERSION, UNDECIDED, JobSpec, describe_version
from tallyhouse.rounds.replicated.jobs import another_input, input_hash_of
from tallyhouse.rounds.replicated.records import Asked
from tallyhouse.rounds.replicated.state import FrozenEarlier, Job, is_unchosen
from tallyhouse.rounds.replicated.versions import unchosen
from tallyhouse.text import counted
from tallyhouse.wire.calls import Insisting, Submit


class Judges(NamedTuple):
    """Those whose grades a caller would take."""

    versions: frozenset[str | None] | None  # None is any
    needs: tuple[str, ...]
    is_named: bool = False  # so a grade of an unknown version will not do

    def were_asked(self, asked: Asked) -> bool:
        """Or may yet be, if its version is still to be chosen."""
        if self.is_named and is_unattributed(asked):
            return False
        return asked.needs == self.needs and (self.versions is None or asked.version in self.versions)


def is_unattributed(asked: Asked) -> bool:
    """Whether it has a grade from before seals named their version."""
    return asked.version == UNDECIDED and asked.status in ("complete", "partial")


def is_unbound(asked: Asked) -> bool:
    return asked.version == UNDECIDED and asked.status == "unsealed"


def judges_for(job: Job, call: Insisting, served: Collection[str | None]) -> Judges:
    """If neither the job nor the call names a version, any that is served will do, or with none served, any.

    Raises Conflict if the call insists on judges that the job does not have.
    """
    check_judges(job, call)
    spec = job.spec
    if spec.version is not None:
        return Judges(frozenset([spec.version]), spec.need.tags)
    versions = served if call.version == UNDECIDED else [call.version]
    is_named = call.version != UNDECIDED and not call.is_chosen
    return Judges(frozenset([*versions, UNDECIDED]) if versions else None, spec.need.tags, is_named)


def with_runs_version(job: Job, call: Submit) -> Submit:
    """If the shard has chosen one, so that no other version's grade answers it."""
    version = unchosen.as_bound(job, call.run_version, call.follows)
    return call if is_unchosen(version) or job.spec.version else replace(call, version=version)


def check_judges(job: Job, call: Insisting) -> None:
    spec = job.spec
    is_allowed = call.version != ANY_VERSION if spec.version is None else call.version == spec.version
    if call.version != UNDECIDED and not is_allowed:
        raise Conflict(
            f"job {job.name!r} has version {spec.version!r}, and this call is for {call.version!r}"
        )
    if call.needs is not None and set(call.needs) != set(spec.needs):
        raise Conflict(f"job {job.name!r} needs {list(spec.needs)}, and this call is for {list(call.needs)}")


def lack_of_workers(spec: JobSpec, call: Insisting, live: dict[str | None, int]) -> str:
    """How the live workers of the call's judges fall short of the floor, or "". `live` is by version."""
    is_bound = spec.version is None and call.version != UNDECIDED
    count = live.pop(call.version, 0) if is_bound else max(live.values(), default=0)
    if count >= spec.floor_count:
        return ""
    wanted = replace(spec, version=call.version) if is_bound else spec
    lack = (
        f"its floor needs {counted(spec.floor_count, 'live worker')} with {wanted.worker_needs}, "
        f"and there {'is' if count == 1 else 'are'} {count:,}"
    )
    others = [f"{n:,} with {describe_version(version)}" for version, n in live.items() if n and is_bound]
    if not others:
        return lack
    return f"{lack}. Live: {', '.join(others)}. A call keeps to one version, so start again to use another"


def round_for(call: Submit, input_hash: bytes, judges: Judges, rounds: list[Asked]) -> Asked | None:
    """The round that answers the call, or None if it needs a new one."""
    kept = [asked for asked in rounds if judges.were_asked(asked) and asked.status != "expired"]
    may_ask = call.replace or not kept or is_current(input_hash, judges, rounds)
    same = [asked for asked in kept if asked.input_hash == input_hash and (may_ask or asked.has_grade)]
    if not same:
        if not may_ask:
            raise another_input(call, kept[0].round)
        return None
    sure = [asked for asked in same if asked.has_grade and not is_unbound(asked)]
    best = sure[0] if sure and call.version != UNDECIDED else _best_of(same)
    if best.status == "unsealed" or not may_ask:
        return best
    is_wanting = (best.status == "short" and bool(call.retry)) or (best.is_thin and call.retry == "thin")
    return None if is_wanting or best.round == call.instead_of else best


def is_current(input_hash: bytes, judges: Judges, rounds: list[Asked]) -> bool:
    return next((asked.input_hash for asked in rounds if judges.were_asked(asked)), None) == input_hash


def is_foremost(input_hash: bytes, judges: Judges, rounds: list[Asked]) -> bool:
    """Whether it is current for these judges, and for a caller who would take any version."""
    return all(is_current(input_hash, each, rounds) for each in (judges, Judges(None, judges.needs)))


def answer_of(judges: Judges, rounds: list[Asked]) -> Asked:
    """The round whose seal is the key's. If these judges were given no input, it is the key's first round."""
    theirs = [asked for asked in rounds if judges.were_asked(asked)] or rounds[:1]
    return _best_of([asked for asked in theirs if asked.input_hash == theirs[0].input_hash])


def _best_of(rounds: list[Asked]) -> Asked:
    """The first, but a short round does not hide a grade."""
    return next((asked for asked in rounds if asked.has_grade), rounds[0])


def worth_remembering(rounds: list[Asked], version: str | None = UNDECIDED) -> FrozenEarlier:
    """For the record of the key's next round, which is for that version.

    It is the key's grades, and the short rounds that show a current input or are another version's answer.
    An unsealed round may yet be withdrawn, so it takes no other's place. Of many, those in between are left.
    """
    most = limits.EARLIER_ROUNDS
    unsealed = [asked for asked in rounds if asked.status == "unsealed"]
    sealed = [asked for asked in rounds if asked.status != "unsealed"]
    forgotten = unsealed[most:-most] + [asked for asked in sealed if asked.has_grade][most:]
    grades = [asked for asked in rounds if asked.has_grade and asked not in forgotten]
    firsts = {(asked.version, asked.needs): asked for asked in reversed(sealed)}.values()
    shorts = [
        asked
        for asked in firsts
        if asked.status == "short"
        and (
            version not in (asked.version, UNDECIDED)
            or any(grade.input_hash != asked.input_hash for grade in grades)
        )
    ]
    return tuple([(asked.round, asked.input_hash) for asked in grades + shorts[: limits.EARLIER_ROUNDS]])


def graders_of(job: Job, rounds: list[Asked]) -> list[str | None]:
    """The version of each round that has a grade under the job's needs, or may yet."""
    graded = (asked for asked in rounds if asked.has_grade and asked.needs == job.spec.need.tags)
    return [asked.version for asked in graded if asked.version not in (ANY_VERSION, UNDECIDED)]


def keys_graded(job: Job, by_key: Iterable[list[Asked]], until: int) -> Counter[str | None]:
    """By version, up to that round. A key counts once, however many of its inputs a version has graded."""
    earlier = ([asked for asked in rounds if asked.round <= until] for rounds in by_key)
    return Counter(version for rounds in earlier for version in dict.fromkeys(graders_of(job, rounds)))


def stored_versions(job: Job, by_key: list[list[Asked]], graded: Counter[str | None]) -> list[str | None]:
    """Those whose grades of these keys a run could take while none is served. `graded` is `keys_graded`.

    A closed job can ask no more, so they are the ones with a round for most keys, short or not.
    """
    tags = job.spec.need.tags
    by_key = [[asked for asked in rounds if asked.needs == tags] for rounds in by_key]
    if sum(any(map(is_unattributed, rounds)) for rounds in by_key) > graded.total():
        return [None]
    counts = Counter(version for rounds in by_key for version in {asked.version for asked in rounds})
    most = max((counts[version] for version in graded), default=0)
    return [version for version in graded if job.takes_inputs or counts[version] == most]


def check_not_closed_on_another(job: Job, call: Submit, rounds: list[Asked]) -> None:
    """For a call that none of its key's rounds answers."""
    if job.takes_inputs or call.only_finds or not call.is_chosen or job.spec.version is not None:
        return
    if others := graders_of(job, [each for each in rounds if each.input_hash == input_hash_of(call)]):
        raise JobClosed(
            f"job {job.name!r} is closed, and {describe_version(others[0])} graded key {call.key!r}. "
            "A call keeps to one version, so name that one, or read the key's seal"
        )


def version_of_shorts(job: Job, rounds: list[Asked]) -> str | None:
    """That under which a call finds these rounds, which have no grade. UNDECIDED has it wait for workers."""
    if not rounds and job.takes_inputs:
        return UNDECIDED
    versions = [asked.version for asked in rounds if asked.version != UNDECIDED]
    return job.last_version if job.last_version in versions else next(iter(versions), None)
