"""A majority confirms the leader's state before the leader composes an entry from it.

Once such an entry has committed it is too late, since only the state that it was made from can apply it. So
after each entry the leader asks its followers to apply it at once, and to give their digests.

- If a quorum has the leader's digest, it goes on, and any replica with another is astray.
- If a quorum has some other digest, the leader is astray.
- While a follower differs and there is no such quorum, it waits.

A follower that is slow, or is replaying its log, is part of the majority all the same. So when nobody is
known to differ, the wait is short, and the leader then goes on unconfirmed. One that is starved or overloaded
does not wait at all, since each further step would make its seals later.
"""

import math
from collections import Counter

from tallyhouse.consensus.machine import ADVICE, Machine
from tallyhouse.consensus.replication import Peer, Replication
from tallyhouse.consensus.tuning import Tuning


class Witnesses:
    def __init__(self, machine: Machine, replication: Replication, tuning: Tuning) -> None:
        self.is_awaited = False  # no entry may be composed
        self.wake_at = math.inf
        self.alarm = ""
        self._machine, self._replication, self._tuning = machine, replication, tuning
        self._index, self._asked_at = -1, -math.inf

    def step(self, voters: list[Peer], quorum: int, now: float) -> None:
        machine, replication, tuning = self._machine, self._replication, self._tuning
        self.is_awaited, self.wake_at, self.alarm = False, math.inf, ""
        replication.wants_digest, replication.agreed = False, None
        if machine.backlog or (own := machine.digest()) is None:
            return
        able = [peer for peer in voters if peer.digest is not None]
        digests = Counter([own, *(peer.digest for peer in able if peer.applied >= machine.fed_index)])
        if digests[own] >= quorum:
            replication.agreed = own
            return
        if max(digests.values()) >= quorum:
            machine.overrule("the majority's")
            return
        self._ask(voters, now)
        ends_at = self._asked_at + tuning.witness_s
        if len(digests) > 1:
            self.is_awaited = True
            if now >= ends_at:
                self.alarm = f"its replicas' states differ, and it waits for a majority to agree. {ADVICE}"
        elif now < ends_at and not replication.starved_s:
            near = machine.fed_index - tuning.apply_entries
            prompt = [peer for peer in able if peer.applied >= near and replication.is_live(peer, now)]
            self.is_awaited, self.wake_at = len(prompt) + 1 >= quorum, ends_at

    def _ask(self, voters: list[Peer], now: float) -> None:
        """A reserve is asked by its next beat, if the others have not answered by then."""
        self._replication.wants_digest = True
        if self._index != self._machine.fed_index:
            self._index, self._asked_at = self._machine.fed_index, now
            for peer in voters:
                if not (peer.is_reserve or self._replication.starved_s):
                    peer.beat_at = now
