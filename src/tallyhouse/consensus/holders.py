"""Lets followers find out for themselves that an entry has committed, so that it takes one round trip.

A leader waits for its followers' digests (see witnesses.py), and they may apply only what has committed.
If it had to tell them so, each entry would take two round trips. So a replica that has synced an entry says
so with `Holds`, and a follower that has heard that from a quorum, itself included, applies it and replies.

The leader always says so, which is enough where a quorum is two. Followers tell each other only where they
are far apart: that saves half a round trip, and costs a message for each pair.

This is Raft's rule for a commit, counted in another place: the entry is of the current term, and its holders
have seats in the membership that is in force at it. models/recovery.pml checks it as `learn`.
"""

from tallyhouse.consensus.log import Log
from tallyhouse.consensus.messages import Holds


class Holders:
    """What one follower has been told in one term."""

    def __init__(self, term: int, log: Log) -> None:
        self._term = term
        self._log = log
        self._held: dict[str, Holds] = {}  # by node

    def hear(self, node: str, holds: Holds) -> None:
        assert holds.term == self._term
        self._held[node] = holds

    def committed(self, me: str, identity: int, match: int) -> int:
        """The last entry that is known to have committed, where this replica has synced up to `match`."""
        log = self._log
        for index in sorted({min(match, holds.match) for holds in self._held.values()}, reverse=True):
            if index <= log.commit or log.term(index) != self._term:
                break
            holders = {node: holds.identity for node, holds in self._held.items() if holds.match >= index}
            membership = log.position(index).membership
            if membership and membership.is_quorum(holders | {me: identity}):
                return index
        return log.commit
