"""Which leader's entries made which records, so that two histories can tell where they part.

A forced recovery abandons the end of the log, and the numbers of its records are used again. The new log may
even end its old epoch with an entry that the abandoned one never had. So a shard notes a *cut* at the first
entry of every term. As with Raft's logs, histories that share a cut are the same up to it.

History files and peers' replies carry the last cuts, and those on each side of a forced recovery.
"""

import math

import msgspec

from tallyhouse.consensus.ballot import epoch

RECENT_CUTS = 32  # kept besides those on each side of a change of epoch


class Origin(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Of a log from before cuts. Every history of this epoch has the same records up to `seq`."""

    epoch: int
    seq: int


class Cut(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The records above `seq` are of this term, up to the next cut."""

    term: int
    seq: int
    before: int  # the term of the previous cut, which may have been forgotten
    origin: Origin | None = None  # in the first cut ever, if a recovery may have made it


Cuts = tuple[Cut, ...]
NO_CUTS: Cuts = (Cut(0, 0, 0),)


def with_cut(cuts: Cuts, term: int, seq: int, origin: Origin | None = None) -> Cuts:
    cuts = (*cuts, Cut(term, seq, cuts[-1].term, origin))
    return tuple(
        cut
        for at, cut in enumerate(cuts)
        if not 0 < at < len(cuts) - RECENT_CUTS or _starts_an_epoch(cut) or _starts_an_epoch(cuts[at + 1])
    )


def follows_a_recovery(cuts: Cuts) -> bool:
    """Whether the last leader was the first since one, or the second."""
    return any(map(_starts_an_epoch, cuts[-2:]))


def is_behind(cuts: Cuts, others: Cuts) -> bool:
    return cuts[-1].term < others[-1].term


def terms_above(cuts: Cuts, head: int, seq: int) -> set[int]:
    """Those known to have made a record above `seq`, in a history that ends at `head`."""
    ends = {cut.before: cut.seq for cut in cuts[1:]} | {cuts[-1].term: head}
    return {cut.term for cut in cuts[1:] if ends.get(cut.term, 0) > max(cut.seq, seq)}


def disowned_above(cuts: Cuts, uncut: Origin, its_epoch: int) -> int | None:
    """Where a history of that epoch, with no cuts, may part from a snapshot. None if `agreed` can tell.

    `uncut` speaks for the snapshot if that has no cuts either.
    """
    if cuts != NO_CUTS and epoch(cuts[1].term) == its_epoch:
        return None
    origin = uncut if cuts == NO_CUTS else cuts[1].origin
    return origin.seq if origin and origin.epoch == its_epoch else 0


def agreed(cuts: Cuts, others: Cuts) -> float:
    """The number up to which two histories surely have the same records. It may be infinite."""
    if cuts == others:
        return math.inf
    shared = max(set(cuts) & set(others), key=lambda cut: cut.term)
    rests = [each[each.index(shared) :] for each in (cuts, others) if each[-1] != shared]
    if all(rest[1].before == shared.term for rest in rests):
        return min((rest[1].seq for rest in rests), default=math.inf)
    # Cuts are forgotten. One epoch commits only one log, so they can part only in a term that ends an epoch.
    ends = (rest[at - 1] for rest in rests for at in range(1, len(rest)) if _starts_an_epoch(rest[at]))
    return min((cut.seq for cut in ends), default=math.inf)


def _starts_an_epoch(cut: Cut) -> bool:
    return epoch(cut.term) != epoch(cut.before)
