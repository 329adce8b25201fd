"""Promise 8: the order in which open rounds are looked at, when one entry has no time for them all.

A fleet that returns, or a new leader, can make thousands of rounds due a look at once. Jobs take turns, so
that a job with one such round does not wait for all of them.
"""

from collections.abc import Callable, Iterable

from tallyhouse.wire.mesh import job_of


class Looks:
    def __init__(self) -> None:
        self._keys: dict[int, dict[int, None]] = {}  # by job. Jobs and their rounds are in order of turn.
        self._earliest: dict[int, int] = {}  # by job: none of its keys is lower

    def __bool__(self) -> bool:
        return bool(self._keys)

    def add(self, keys: Iterable[int]) -> None:
        """A round that is here already keeps its place."""
        for key in keys:
            job = job_of(key)
            self._keys.setdefault(job, {})[key] = None
            if key < self._earliest.get(job, 0):
                self._earliest[job] = key

    def discard(self, key: int) -> None:
        if keys := self._keys.get(job_of(key)):
            keys.pop(key, None)
            if not keys:
                del self._keys[job_of(key)]
                self._earliest.pop(job_of(key), None)

    def take(self, is_overdue: Callable[[int], bool]) -> int:
        """A job's earliest round goes ahead of its others once it is overdue, since its seal is next."""
        job = next(iter(self._keys))
        keys = self._keys.pop(job)
        earliest = self._earliest.get(job, 0)
        if earliest not in keys:  # a job's rounds seal in order, so it is usually the next
            earliest = self._earliest[job] = earliest + 1 if earliest and earliest + 1 in keys else min(keys)
        key = earliest if is_overdue(earliest) else next(iter(keys))
        del keys[key]
        if keys:
            self._keys[job] = keys
        else:
            del self._earliest[job]
        return key
