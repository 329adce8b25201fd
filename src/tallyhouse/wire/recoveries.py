"""What nodes and clients tell each other of forced recoveries: see cluster/recoveries.py."""

from typing import Annotated

from msgspec import Meta, Struct

from tallyhouse.wire.mesh import Notice

MOST_PROOFS = 256


class Recovery(Struct, frozen=True, array_like=True):
    """A replica stood for election by force."""

    group: int
    born: int  # which shard of that number, as in the view
    epoch: int
    author: str  # the id of the token that ordered it
    view_epoch: int  # of the view by which that token was let in
    cleared_in: int | None = None  # the catalog's epoch, once its leader has since found that token good


class Recoveries(Notice):
    """All that the sender knows of. It comes before any other message that shows one of their epochs."""

    known: list[Recovery]


class EpochRefused(Notice):
    """To a replica whose epoch was ordered by a revoked token, from one whose epoch still has a leader."""

    epochs: list[int]
    authors: list[str]


class Proofs(Notice):
    """From a front, signed recoveries. Its client passes them to every other front, before any call."""

    signed: Annotated[list[Annotated[bytes, Meta(max_length=1024)]], Meta(max_length=MOST_PROOFS)]
