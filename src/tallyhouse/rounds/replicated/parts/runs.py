"""The inputs of a job that are to get one version between them: see versions/unchosen.py."""

from msgspec import Struct


class Run(Struct, frozen=True, array_like=True, gc=False):
    asked: str  # what they were queued with in place of a version
    first: int  # round
    last: int = 0  # the job's highest round as they were bound, or 0 until then
    version: str | None = None  # to which they were
