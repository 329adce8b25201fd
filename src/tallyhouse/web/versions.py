"""Versions as requests and replies name them.

A batch may be answered before the shard has chosen its version. Its reply then names that by a round.
"""

import re

from tallyhouse.errors import Conflict
from tallyhouse.model.job import UNCHOSEN, UNDECIDED, JobInfo, has_no_version
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.shapes import NO_VERSION
from tallyhouse.wire.calls import FindVersions, Insisting, Seals, Submit, Versions
from tallyhouse.wire.cursor import Cursor

_OF_ROUND = re.compile(r"\(as round ([1-9][0-9]{0,8})\)")


def name_of(version: str | None) -> str | None:
    return None if version == UNDECIDED else version or NO_VERSION


def name_by_round(rounds: list[int]) -> str | None:
    """By the last of them, which is past any trial."""
    return f"(as round {max(rounds)})" if rounds else None


async def insist(x: Exchange, job: JobInfo, given: str | None, *calls: Insisting) -> None:
    """Give the calls this version. One that is still to be chosen is left to the shard, as its round's is."""
    version, by_round = None if given == NO_VERSION else given or UNDECIDED, _OF_ROUND.fullmatch(given or "")
    if number := int(by_round[1]) if by_round else 0:
        version = await _version_of(x, job, number)
    for call in calls:
        call.version, call.is_chosen = version, given == NO_VERSION or bool(by_round)
        if number and version and version.startswith(UNCHOSEN):
            call.version = UNDECIDED
            if isinstance(call, Submit):
                call.favours, call.follows, call.insists = version.removeprefix(UNCHOSEN), number, True


async def _version_of(x: Exchange, job: JobInfo, number: int) -> str | None:
    found: Versions = await x.shard_of(job)(FindVersions(job=job.id, keys=[], of_round=number), Versions)
    if found.stored != UNDECIDED:
        return found.stored
    page: Seals = await x.shard_of(job)(Cursor.of([number]).call(job.id, 1, 0.0), Seals)
    if page.seals and page.seals[0].cancelled:
        raise Conflict(has_no_version(number))
    version = page.seals[0].graded_by if page.seals else UNDECIDED
    if version == UNDECIDED and (page.seals or number > found.submitted):
        fate = "ended with no version" if page.seals else "does not exist"
        raise Conflict(f"round {number} {fate}, so it names none; name that of another round's seal")
    return version
