"""The calls by which a node's store process asks a shard about objects. Each docstring names the reply."""

from typing import Annotated

from msgspec import Meta, Struct

from tallyhouse.wire.calls import Call, JobCall
from tallyhouse.wire.objects import Content

SWEEP_OBJECTS = 256  # in one call
LONGEST_PAUSE_S = 600.0


class ReadRights(JobCall, kw_only=True):
    """Rights. They never change."""


class Rights(Struct, frozen=True):
    team: str
    owners: list[int]  # the jobs whose objects it may read and name


class NameObjects(JobCall, kw_only=True):
    """list[bytes]: a new reference for each, which is leased."""

    round: int  # of the task that asks, or 0 for a driver
    contents: list[Content]


class HoldObjects(JobCall, kw_only=True):
    """None. They have just been seen whole in the store. Expired if one has been swept."""

    round: int  # as above
    references: list[bytes]


class SweepObjects(JobCall, kw_only=True):
    """list[bytes]: those of these ids that nothing needs, and that nothing can ever name again."""

    ids: Annotated[list[bytes], Meta(max_length=SWEEP_OBJECTS)]


class PauseSweeps(Call, kw_only=True):
    """None. Nothing is swept for so long, or until this comes again with 0. A backup sends it to a front."""

    shard: int
    backup: Annotated[bytes, Meta(max_length=16)]  # random
    seconds: Annotated[float, Meta(ge=0, le=LONGEST_PAUSE_S)]


PinCall = ReadRights | NameObjects | HoldObjects | SweepObjects | PauseSweeps
