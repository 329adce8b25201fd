"""Finds the rounds that a change in a few workers may concern, among thousands that it does not.

A round is filed whenever it is described. One that has changed since is due a description anyway.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import TYPE_CHECKING

from tallyhouse.gateway.presence.leases import NO_LEASE

if TYPE_CHECKING:
    from tallyhouse.gateway.seating.assignment import Assignment

FILED_HOLDS = 64  # a round with more is quicker to search than to file


class Holders:
    def __init__(self) -> None:
        self._by_lease: dict[int, set[Assignment]] = defaultdict(set)
        self._leases: dict[Assignment, tuple[int, ...]] = {}  # under which each is filed
        self._unfiled: set[Assignment] = set()  # which any worker may concern

    def file(self, round_: "Assignment") -> None:
        """A round that counts workers besides its holders cannot be found by their leases."""
        if (size := round_.size) > FILED_HOLDS or round_.is_queued or round_.loose:
            self.remove(round_)
            self._unfiled.add(round_)
            return
        leases = tuple({*memoryview(round_.rows).cast("q")[size : 2 * size]} - {NO_LEASE})
        if leases != self._leases.get(round_):
            self.remove(round_)
            self._leases[round_] = leases
            for lease in leases:
                self._by_lease[lease].add(round_)

    def remove(self, round_: "Assignment") -> None:
        self._unfiled.discard(round_)
        for lease in self._leases.pop(round_, ()):
            self._by_lease[lease].remove(round_)
            if not self._by_lease[lease]:
                del self._by_lease[lease]

    def find(self, leases: Iterable[int]) -> "set[Assignment]":
        """All that have a hold under one of these leases, and some that do not."""
        return self._unfiled.union(*filter(None, map(self._by_lease.get, leases)))
