"""The log in memory: every entry's term and size, and the contents of only the recent ones."""

import math
from bisect import bisect_right

from tallyhouse.consensus.membership import Membership
from tallyhouse.consensus.messages import Entry, Position

ENTRY_OVERHEAD_BYTES = 64


class Log:
    def __init__(self, start: Position) -> None:
        self.hold()
        self.reset(start)

    def hold(self, after: float = math.inf, most_bytes: int = 0) -> None:
        """Keep these entries in memory for a follower, even once a purge has taken them off the disk."""
        self._held_after, self._held_bytes = after, most_bytes

    def reset(self, start: Position) -> None:
        """Hold nothing but what a snapshot covers."""
        self.base = self.last = start.index  # entries up to the base are gone
        self.commit = start.index
        self.synced = start.index
        self.writing = start.index  # synced, once the write in flight is done
        self.evicted = start.index  # entries up to here are only on disk
        self._cut_to = start.index  # the base, but for a hold
        self._terms = [start.term]  # these three lists begin at the base
        self._ends = [0]
        self._entries: list[Entry | None] = [None]
        self._memberships = [(start.index, start.membership)]

    @property
    def last_term(self) -> int:
        return self._terms[-1]

    @property
    def membership(self) -> Membership | None:
        """The latest one, which is in force whether or not it has committed."""
        return self._memberships[-1][1]

    @property
    def membership_index(self) -> int:
        return self._memberships[-1][0]

    def term(self, index: int) -> int:
        return self._terms[index - self.base]

    def has(self, index: int, term: int) -> bool:
        return self.base <= index <= self.last and self._terms[index - self.base] == term

    def position(self, index: int) -> Position:
        membership = next(found for at, found in reversed(self._memberships) if at <= index)
        return Position(index, self.term(index), membership)

    def size_bytes(self, after: int, last: int) -> int:
        return self._ends[max(last - self.base, 0)] - self._ends[max(after - self.base, 0)]

    def batch_end(self, first: int, limit_bytes: int) -> int:
        """The last entry of a batch that starts at `first` and holds at least that one."""
        limit = self._ends[first - 1 - self.base] + limit_bytes
        return max(first, self.base + bisect_right(self._ends, limit) - 1)

    def entries(self, first: int, last: int) -> list[Entry]:
        assert first > self.evicted
        return [entry for entry in self._entries[first - self.base : last + 1 - self.base] if entry]

    def append(self, entry: Entry) -> None:
        self.last += 1
        self._terms.append(entry.term)
        self._ends.append(self._ends[-1] + ENTRY_OVERHEAD_BYTES + len(entry.data or b""))
        self._entries.append(entry)
        if entry.membership:
            self._memberships.append((self.last, entry.membership))

    def truncate(self, last: int) -> None:
        """Drop the uncommitted entries after `last`."""
        keep = last + 1 - self.base
        del self._terms[keep:], self._ends[keep:], self._entries[keep:]
        self._memberships = [(at, found) for at, found in self._memberships if at <= last]
        self.last = last
        self.synced = min(self.synced, last)
        self.writing = min(self.writing, last)

    def cut(self, base: int) -> None:
        """Drop the applied entries up to `base`, as far as they are synced and not held."""
        self._cut_to = max(self._cut_to, min(base, self.synced))
        base = int(min(self._cut_to, max(self._held_after, self.evicted)))
        if base <= self.base:
            return
        later = [(at, found) for at, found in self._memberships if at > base]
        self._memberships = [(base, self.position(base).membership), *later]
        drop = base - self.base
        del self._terms[:drop], self._ends[:drop], self._entries[:drop]
        self.base = base
        self.evicted = max(self.evicted, base)

    def evict(self, applied: int, keep_bytes: int) -> None:
        last = min(applied, self.synced)
        while self.evicted < last and self.size_bytes(self.evicted, last) > keep_bytes:
            if self.evicted >= self._held_after and self.size_bytes(self.evicted, last) <= self._held_bytes:
                break
            self.evicted += 1
            self._entries[self.evicted - self.base] = None
        if self._cut_to > self.base:
            self.cut(self._cut_to)
