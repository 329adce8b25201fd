"""A job's ETag, by which a request that overwrites or deletes names the state that its sender saw.

A request that the network held is byte for byte a new one, so only its sender can date it. The shard or the
catalog judges the tag where it applies the change: see rounds/replicated/stamps.py.
"""

import re
from typing import Final, Literal, NamedTuple, TypeVar

from msgspec.structs import replace

from tallyhouse.errors import Conflict, Invalid, Stale
from tallyhouse.model.job import JobInfo
from tallyhouse.web.replies import Refused
from tallyhouse.wire.api import DeleteJob
from tallyhouse.wire.calls import ChangeJob, Refusal, Submit, Taken

ANY: Final = "*"

_TAG = re.compile('"([0-9]{1,10})-([0-9]{1,18})-([0-9]{1,10})"')
_CURE = "GET the job and send its ETag as If-Match, or send `If-Match: *` if any state will do"
_CURE_OF_A_NAME = "send that job's last ETag as If-Match, or `If-Match: *` if any will do"
_STALE = f"the job has changed since that ETag was given; {_CURE}"

Dated = TypeVar("Dated", ChangeJob, Submit, DeleteJob)


class Tag(NamedTuple):
    job: int  # no later job has this id
    changes: int
    submitted: int

    def date(self, call: Dated) -> Dated:
        if call.job != self.job:
            raise Stale("the tag is another job's")
        return replace(call, seen=self.changes, seen_round=self.submitted)


Match = Tag | Literal["*"] | None


def of(job: JobInfo) -> str:
    return f'"{job.id}-{job.changes}-{job.submitted}"'


def parse(headers: list[str]) -> Match:
    if not headers:
        return None
    if headers == [ANY]:
        return ANY
    if found := _TAG.fullmatch(", ".join(headers)):
        return Tag(*map(int, found.groups()))
    raise Refused(Invalid(f"If-Match must be one ETag, with its quotes; {_CURE}"), 412)


def require(match: Match) -> Tag | None:
    """For a request that could undo a later one. None says that any state will do."""
    if match is None:
        raise Refused(Invalid(f"this request could undo a later one, so it needs If-Match: {_CURE}"), 428)
    return match if isinstance(match, Tag) else None


def stale() -> Refused:
    return Refused(Conflict(_STALE), 412)


def stale_name(match: Match) -> Refused:
    if match is None:
        return Refused(
            Invalid(f"a job of this name has been deleted; to create it again, {_CURE_OF_A_NAME}"), 428
        )
    return Refused(Conflict(f"that ETag is not of this name's last deleted job; {_CURE_OF_A_NAME}"), 412)


def without_stale(taken: Taken) -> Taken:
    """A batch that is stale only in part is answered round by round."""
    are_stale = [isinstance(each, Refusal) and each.error == Stale.__name__ for each in taken.answers]
    if are_stale and all(are_stale):
        raise stale()
    refusal = Refusal.of(Conflict(_STALE))
    answers = [refusal if is_stale else each for each, is_stale in zip(taken.answers, are_stale, strict=True)]
    return replace(taken, answers=answers)
