"""Checks a version that `map` or `enqueue` had to guess, because its iterator's first keys were all new.

The call must keep to that version. If it then comes to a file that another served version has graded, it
stops, and does not pay for that again. Scattered keys, as from a sample, are simply asked.
"""

from tallyhouse.client.items import Item
from tallyhouse.errors import Conflict
from tallyhouse.model.job import UNDECIDED, describe_version
from tallyhouse.wire.caller import Ask
from tallyhouse.wire.calls import FIRST_KEYS, FindVersions, Versions


class Guess:
    def __init__(self, job: int, rounds_before: int) -> None:
        self.is_wrong = False
        self._job, self._rounds_before = job, rounds_before
        self._is_open = True  # the version has graded none of the keys so far, and has a rival
        self._place = -1  # of the last item checked
        self._theirs: list[str] = []  # the latest keys in a row that only rivals have graded

    async def check(self, batch: list[Item], version: str | None, ask: Ask) -> None:
        """Before it is submitted."""
        keys = [item.key for item in batch if item.place > self._place]
        if not (keys and self._is_open) or version == UNDECIDED:
            return
        call = FindVersions(job=self._job, keys=keys, until=self._rounds_before, by_key=True)
        found: Versions = await ask(call, Versions)
        self._is_open, self._place = found.served != [version], max(item.place for item in batch)
        for key in keys:
            if version in (graders := found.graders.get(key, [])):
                self._is_open = False
                return
            self._theirs = [*self._theirs, key] if graders else []
            if len(self._theirs) == FIRST_KEYS:
                self.is_wrong = True
                raise Conflict(
                    f"this call took {describe_version(version)} for its first keys, which were new, "
                    f"but {describe_version(graders[0])} has graded those from {self._theirs[0]!r}. "
                    "Run it again with version=, to keep those grades or to pay for others"
                )
