"""The workers on every gateway's rolls."""

from collections.abc import Set

import numpy as np

from tallyhouse.wire.census import WORKER_ID
from tallyhouse.wire.columns import Column, among

Roll = object  # any key


class Rolls:
    def __init__(self) -> None:
        self._members: dict[Roll, Column] = {}

    def change(self, roll: Roll, joined: bytes, left: bytes) -> None:
        members = self._members.setdefault(roll, np.zeros(0, WORKER_ID))
        if left:
            members = members[~among(members, np.sort(np.frombuffer(left, WORKER_ID)))]
        if joined:
            members = np.concatenate((members, np.frombuffer(joined, WORKER_ID)))
        self._members[roll] = members

    def drop(self, roll: Roll) -> None:
        self._members.pop(roll, None)

    def size(self, roll: Roll) -> int:
        return len(self._members.get(roll, ()))

    def count(self, rolls: Set[Roll], others: Set[int]) -> int:
        """The workers that are on any of these rolls or among the others, each once."""
        ids = np.concatenate([np.fromiter(others, WORKER_ID), *(self._members[roll] for roll in rolls)])
        ids.sort()
        return len(ids) - int(np.count_nonzero(ids[1:] == ids[:-1]))
