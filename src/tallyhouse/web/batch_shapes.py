"""The JSON of a batch of submits, and of its reply."""

from typing import Annotated

from msgspec import Meta, Struct

from tallyhouse.web.shapes import NewRound, Problem, Strict, Version
from tallyhouse.wire.calls import BATCH_INPUTS


class NewBatch(Strict):
    """Their inputs may come to 1 MiB in all, once encoded. `version` is for the rounds that name none."""

    rounds: Annotated[list[NewRound], Meta(max_length=BATCH_INPUTS)]
    version: Version = None


class Batch(Struct):
    """For each round, in order: its number, or why it was refused."""

    rounds: list[int | Problem]
    sealed: Annotated[int, Meta(description="The job's latest sealed round.")]
    version: Annotated[
        str | None, Meta(description="That of the rounds that named none. Null while none is served.")
    ]
