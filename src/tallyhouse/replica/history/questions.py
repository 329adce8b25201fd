"""Decides which of a key's rounds answers a call, if any. It is pure.

A **question** is an input together with its **judges**: the handler's version and the job's `needs`. A round
answers only its own question, and a question that has a grade is not asked again.

Among the rounds by a caller's judges, the first has the key's **current input**. Only `replace` changes that,
and the key's seal is that of that input's fullest round. Every list of rounds here is in the order of
`keys.all_rounds`.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from operator import attrgetter
from typing import NamedTuple

from tallyhouse import limits
from tallyhouse.errors import Conflict, JobClosed, NotFound, TallyhouseError
from tallyhouse.model.job import ANY_VERSION, UNDECIDED, describe_version
from tallyhouse.model.question import are_alike, have_same_content
from tallyhouse.rounds.replicated.jobs import another_input, input_hash_of
from tallyhouse.rounds.replicated.records import Asked
from tallyhouse.rounds.replicated.state import FrozenEarlier, Job
from tallyhouse.wire.calls import FindKey, Insisting, Submit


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


def names_version(call: Insisting) -> bool:
    return bool(call.version) and not call.is_chosen


def judges_for(job: Job, call: Insisting, present: Collection[str | None]) -> Judges:
    """If neither the job nor the call names a version, any that is `present` will do, or with none, any.

    Raises Conflict if the call insists on judges that the job does not have.
    """
    check_judges(job, call)
    spec = job.spec
    if spec.version is not None:
        return Judges(frozenset([spec.version]), spec.need.tags)
    versions = present if call.version == UNDECIDED else [call.version]
    is_named = names_version(call)
    return Judges(frozenset([*versions, UNDECIDED]) if versions else None, spec.need.tags, is_named)


def check_judges(job: Job, call: Insisting) -> None:
    spec = job.spec
    is_allowed = call.version != ANY_VERSION if spec.version is None else call.version == spec.version
    if call.version != UNDECIDED and not is_allowed:
        raise Conflict(
            f"job {job.name!r} has version {spec.version!r}, and this call is for {call.version!r}"
        )
    if call.needs is not None and set(call.needs) != set(spec.needs):
        raise Conflict(f"job {job.name!r} needs {list(spec.needs)}, and this call is for {list(call.needs)}")


def round_for(call: Submit, input_hash: bytes, judges: Judges, rounds: list[Asked]) -> Asked | None:
    """The round that answers the call, or None if it needs a new one."""
    kept = [asked for asked in rounds if judges.were_asked(asked) and asked.status != "expired"]
    input_hash = input_hash if call.replace else in_known_order(input_hash, kept)
    may_ask = call.replace or not kept or is_current(input_hash, judges, rounds)
    same = [asked for asked in _asking(input_hash, kept) if may_ask or asked.has_grade]
    if not same:
        if not may_ask:
            raise another_input(call, kept[0].round)
        return None
    sure = [asked for asked in same if asked.has_grade and not is_unbound(asked)]
    same = sure if sure and call.version != UNDECIDED else same
    if (best := _best_of(same)).status == "unsealed" or not may_ask:
        return best
    grades = _grades_of(same)
    is_unused = all(asked.was_cut and not call.withdraws for asked in grades)  # as a short one is
    is_wanting = (is_unused and bool(call.retry)) or (best.is_thin and call.retry == "thin")
    return None if is_wanting or (grades or same)[0].round == call.instead_of else best


def in_known_order(input_hash: bytes, rounds: list[Asked]) -> bytes:
    """For a call with no `replace`, to which any order of a dict's keys is the same input."""
    hashes = (asked.input_hash for asked in _asking(input_hash, rounds) + rounds)
    return next((each for each in hashes if have_same_content(each, input_hash)), input_hash)


def _asking(input_hash: bytes, rounds: list[Asked]) -> list[Asked]:
    return [asked for asked in rounds if are_alike(asked.input_hash, input_hash)]


def kind_of_repeat(call: Submit, last: Asked) -> tuple[object, ...] | None:
    """For a call that only repeats the input of its key's one round, which is complete. Otherwise None.

    Unless that round has expired, whether it answers the call then depends only on the judges of the two.
    So a run of like repeats is decided once.
    """
    if call.resent or call.replace or call.instead_of or call.raw_hash or call.retry == "thin":
        return None
    is_known = last.status == "complete" and last.needs is not None and last.version != ANY_VERSION
    if not is_known or last.earlier:
        return None
    if not (call.input_hash and are_alike(call.input_hash, last.input_hash)) or call.request == last.request:
        return None
    return last.version, last.needs, call.version, call.needs, call.is_chosen


def is_current(input_hash: bytes, judges: Judges, rounds: list[Asked]) -> bool:
    first = next(filter(judges.were_asked, rounds), None)
    return first is not None and are_alike(first.input_hash, input_hash)


def is_foremost(input_hash: bytes, judges: Judges, rounds: list[Asked]) -> bool:
    """Whether it is current for these judges, and for a caller who would take any version."""
    return all(is_current(input_hash, each, rounds) for each in (judges, Judges(None, judges.needs)))


def answer_of(judges: Judges, rounds: list[Asked]) -> Asked:
    """The round whose seal is the key's. If these judges were given no input, it is the key's first round."""
    theirs = [asked for asked in rounds if judges.were_asked(asked)] or rounds[:1]
    return _best_of(_asking(theirs[0].input_hash, theirs))


def is_outdated(judges: Judges, answer: Asked) -> bool:
    """Whether a key's answer is a grade by others than these judges."""
    return answer.status in ("complete", "partial") and not judges.were_asked(answer)


def refusal_of_outdated(job: Job, call: FindKey, answer: Asked) -> TallyhouseError:
    if is_unattributed(answer) and names_version(call):
        return Conflict(
            f"key {call.key!r} has no round by {describe_version(call.version)}; "
            f"round {answer.round} does not say which version graded it"
        )
    return (NotFound if call.version == UNDECIDED and call.needs is None else Conflict)(
        f"key {call.key!r} has no round under the present version and needs of job {job.name!r}. Submit it "
        f"again, or read round {answer.round}, which ran under {describe_version(answer.version)} and needs "
        f"{list(answer.needs or ())}"
    )


def has_one_answer(job: Job, rounds: list[Asked]) -> bool:
    """Whether the key's seal is the same whichever versions are served."""
    if len(rounds) < 2:
        return True
    choices = [None, *(frozenset([version, UNDECIDED]) for version in {UNDECIDED, *asked_of(job, rounds)})]
    return len({answer_of(Judges(each, job.spec.need.tags), rounds).round for each in choices}) == 1


def _best_of(rounds: list[Asked]) -> Asked:
    """Of one input's: the first, but a short round hides no grade, nor a thin one a fuller by its version."""
    grades = _grades_of(rounds)
    return next(filter(is_whole, grades), None) or max(grades, key=attrgetter("fresh"), default=rounds[0])


def _grades_of(rounds: list[Asked]) -> list[Asked]:
    """Those by the first version that has any."""
    grades = [asked for asked in rounds if asked.has_grade]
    return [asked for asked in grades if asked.version == grades[0].version]


def is_whole(asked: Asked) -> bool:
    """Whether it has a grade that no other round could better, or may yet."""
    return asked.has_grade and not (asked.is_thin or asked.was_cut)


def worth_remembering(rounds: list[Asked], version: str | None = UNDECIDED) -> FrozenEarlier:
    """For the record of the key's next round, which is for that version.

    It is the key's grades, and the short rounds that show a current input or are another version's answer.
    An unsealed round may yet be withdrawn, so it takes no other's place. Of many, those in between are left.
    """
    most = limits.EARLIER_ROUNDS
    unsealed = [asked for asked in rounds if asked.status == "unsealed"]
    sealed = [asked for asked in rounds if asked.status != "unsealed"]
    forgotten = unsealed[most:-most] + [asked for asked in sealed if asked.has_grade][most:]
    if forgotten and sealed and (fullest := _best_of(_asking(sealed[0].input_hash, sealed))) in forgotten:
        forgotten.remove(fullest)
    grades = [asked for asked in rounds if asked.has_grade and asked not in forgotten]
    firsts = {(asked.version, asked.needs): asked for asked in reversed(sealed)}.values()
    shorts = [
        asked
        for asked in firsts
        if asked.status == "short"
        and (
            version not in (asked.version, UNDECIDED)
            or any(not are_alike(grade.input_hash, asked.input_hash) for grade in grades)
        )
    ]
    return tuple([(asked.round, asked.input_hash) for asked in grades + shorts[: limits.EARLIER_ROUNDS]])


def graders_of(job: Job, rounds: list[Asked]) -> list[str | None]:
    """The version of each round that has a grade under the job's needs, or may yet."""
    graded = (asked for asked in rounds if asked.has_grade and asked.needs == job.spec.need.tags)
    return [asked.version for asked in graded if asked.version not in (ANY_VERSION, UNDECIDED)]


def asked_of(job: Job, rounds: Iterable[Asked]) -> set[str | None]:
    """The versions of all the rounds under the job's needs, short ones too."""
    tags = job.spec.need.tags
    return {asked.version for asked in rounds if asked.needs == tags} - {ANY_VERSION, UNDECIDED}


def stored_version(job: Job, by_key: Iterable[list[Asked]], present: list[str | None]) -> str | None:
    """Whose rounds a run reads while no version is served, which costs nothing. UNDECIDED if none has any.

    It is the one that has graded most of these keys. A closed job can ask no more, so short rounds count too.
    If some versions are `present`, it is one of those.
    """
    graded, asked = Counter[str | None](), Counter[str | None]()
    for rounds in by_key:
        rounds = [each for each in rounds if each.needs == job.spec.need.tags and each.version != ANY_VERSION]
        rounds = [each for each in rounds if not is_unbound(each)]
        asked.update(dict.fromkeys([each.version or None for each in rounds], 1))
        graded.update(dict.fromkeys([each.version or None for each in rounds if each.has_grade], 1))

    def merit(version: str | None) -> tuple[int, ...]:
        return 0 if job.takes_inputs else asked[version], graded[version], version == job.last_version

    return max(present or graded or asked, key=merit, default=UNDECIDED)


def check_not_closed_on_another(job: Job, call: Submit, rounds: list[Asked]) -> None:
    """For a call that none of its key's rounds answers."""
    is_unnamed_run = call.is_backlog and not names_version(call) and job.spec.version is None
    if job.takes_inputs or call.only_finds or not is_unnamed_run:
        return
    if others := graders_of(job, _asking(input_hash_of(call), rounds)):
        raise JobClosed(
            f"job {job.name!r} is closed, and {describe_version(others[0])} graded key {call.key!r}. "
            "A call keeps to one version, so name that one"
        )
