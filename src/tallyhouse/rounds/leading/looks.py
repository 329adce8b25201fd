"""Promise 8: the order in which open rounds are looked at, when one entry has no time for them all.

A fleet that returns, or a new leader, can make thousands of rounds due a look at once. Jobs take turns, so
that a job with one such round does not wait for all of them.
"""

from collections.abc import Callable, Iterable

from tallyhouse.wire.mesh import job_of


class Looks:
    def __init__(self) -> None:
        self._keys: dict[int, dict[int, None]] = {}  # by job. Jobs and their rounds are in order of turn.

    def __bool__(self) -> bool:
        return bool(self._keys)

    def add(self, keys: Iterable[int]) -> None:
        """A round that is here already keeps its place."""
        for key in keys:
            self._keys.setdefault(job_of(key), {})[key] = None

    def discard(self, key: int) -> None:
        if keys := self._keys.get(job_of(key)):
            keys.pop(key, None)
            if not keys:
                del self._keys[job_of(key)]

    def take(self, is_overdue: Callable[[int], bool]) -> int:
        """A job's earliest round goes ahead of its others once it is overdue, since its seal is next."""
        job = next(iter(self._keys))
        keys = self._keys.pop(job)
        earliest = min(keys)
        key = earliest if is_overdue(earliest) else next(iter(keys))
        del keys[key]
        if keys:
            self._keys[job] = keys
        return key
