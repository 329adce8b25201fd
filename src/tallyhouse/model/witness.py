"""Binds a read by round number to the history in which its reader saw that number.

A forced recovery or a restore loses a history's end, and uses those numbers again. So a reader names the seal
that settled last, of all that it has read. If that one is still there, so is every other.
"""

import re
from collections.abc import Iterable
from typing import Annotated, NamedTuple

from msgspec import Meta

from tallyhouse.errors import Invalid
from tallyhouse.model.seal import SealRecord

DIGEST_BYTES = 8
TEXT = r"([0-9]{1,15})\.([0-9]{1,10})\.([0-9a-f]{16})"


class Witness(NamedTuple):
    at_ms: int  # when it settled, on its shard's clock. Only its reader compares these.
    round: Annotated[int, Meta(ge=1, lt=2**32)]
    digest: Annotated[bytes, Meta(max_length=DIGEST_BYTES)]  # how it begins

    def __str__(self) -> str:
        return f"{self.at_ms}.{self.round}.{self.digest.hex()}"

    def is_of(self, seal: SealRecord) -> bool:
        return seal.digest[:DIGEST_BYTES] == self.digest


def latest(seals: Iterable[SealRecord], before: Witness | None = None) -> Witness | None:
    """For a reader who has now read these too."""
    for seal in seals:
        at_ms = max(0, round(1000 * (seal.started + seal.elapsed)))
        if seal.round > 0 and (before is None or at_ms >= before.at_ms):
            before = Witness(at_ms, seal.round, seal.digest[:DIGEST_BYTES])
    return before


def from_text(text: str) -> Witness | None:
    """None if it is not one."""
    match = re.fullmatch(TEXT, text)
    if match and 0 < int(match[2]) < 2**32:
        return Witness(int(match[1]), int(match[2]), bytes.fromhex(match[3]))
    return None


def of_saved(after: int, digest: str | None) -> Witness | None:
    """For a reader who kept a round's number and its seal's digest."""
    if digest is None:
        return None
    if not (isinstance(digest, str) and re.fullmatch("[0-9a-f]{64}", digest) and 0 < after < 2**32):
        raise Invalid("give `after` a seal's round, and `digest` that seal's digest")
    return Witness(0, int(after), bytes.fromhex(digest)[:DIGEST_BYTES])
