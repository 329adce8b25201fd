"""Which of a shard's tickets still mean what they did.

A forced recovery begins a new epoch. It may lose a job's last rounds, whose numbers then go to other inputs.
So a ticket has a **tag** for its epoch. One of an earlier epoch stands only if its round **survived**, as the
leader says when a session starts. Any other's result is answered `unknown`, and its task is cancelled.

A worker that finishes such a task before the cancel comes keeps it until its result is answered. Meanwhile it
drops any task of the new round with that number. So one that brings a lost task is given none for a moment.
"""

import numpy as np

from tallyhouse.consensus.ballot import epoch
from tallyhouse.wire.columns import Column
from tallyhouse.wire.mesh import Survivors, job_of, round_key

PAUSE_S = 1.0  # for the cancel to reach it, and any result to come back
TAG_SHIFT = 16  # in the number that has a ticket's shard and attempt too


def tag_of(epoch: int) -> int:
    return epoch and epoch % 0xFFFF + 1


class Epochs:
    def __init__(self) -> None:
        self.latest = self.tag = 0  # the latest leader's, and its tag
        self._survivors: Survivors = {}  # by tag

    def follow(self, term: int, survivors: Survivors) -> None:
        self.latest, self.tag = epoch(term), tag_of(epoch(term))
        self._survivors = {tag_of(ended): rounds for ended, rounds in survivors.items()}

    def has_ended(self, tag: int) -> bool:
        """If not, and it is not ours either, it may be newer than the leader that we last heard."""
        return tag in self._survivors

    def is_lost(self, tag: int, key: int) -> bool:
        return key > round_key(job_of(key), self._survivors.get(tag, {}).get(job_of(key), 0))

    def are_lost(self, tag: int, rows: Column) -> Column:
        return np.array([self.is_lost(tag, key) for key in rows["key"].tolist()], bool)
