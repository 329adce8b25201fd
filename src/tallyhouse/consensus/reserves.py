"""Spares a busy group the syncs that its commits do not need.

A sync costs a replica about the same whatever it holds, and an entry commits with those of a bare quorum.
So while entries come at a steady pace, the followers that the last commit did without are **reserves**. Each
is still sent every entry at once, and so is as fit to be elected as any. But it syncs several together.

An entry that is slow to commit **calls up** the reserves, and whichever are quickest take the others' places.
So does one whose digests are slow to come. A follower with a log to replay has none to give, however quickly
it syncs, and takes no other's place.

A reserve that is behind catches up at a few times the log's own pace, midway between entries. In one burst,
it would hold up the leader's loop and its disk.
"""

import math

from tallyhouse.consensus.replication import Peer
from tallyhouse.consensus.tuning import Tuning

SLOW_TIMES = 1.5  # as long as a commit usually takes
DIGEST_TIMES = 3  # as long as its digests usually take after that. A reserve has several entries to apply.
DIGEST_S = 0.004  # more
WEIGHT = 0.1  # of each commit, in those usual times
CATCH_UP_TIMES = 3  # an entry's bytes, that a reserve may be sent with it, besides a chunk's


class Reserves:
    def __init__(self, tuning: Tuning) -> None:
        self.call_at = math.inf
        self._tuning = tuning
        self._spare: list[Peer] = []
        self._usual_s, self._is_paced = 0.0, False
        self._digests_s, self._is_applied = 0.0, True
        self._proposed_at = self._committed_at = -math.inf

    def proposed(self, index: int, size_bytes: int, now: float) -> None:
        """If entries are rare there is little to save, and if one follows another at once, speed matters."""
        tuning, gap_s, self._proposed_at = self._tuning, now - self._proposed_at, now
        self._is_paced = tuning.reserve_pause_s < now - self._committed_at < tuning.reserve_s / 2
        for peer in self._spare:
            peer.is_reserve = self._is_paced
            peer.ration_bytes = CATCH_UP_TIMES * size_bytes + tuning.chunk_bytes
            peer.rationed_until = now + tuning.reserve_s / 2 if self._is_paced else -math.inf
            if self._is_paced and peer.sent < index - 1 and peer.heard_at > now - tuning.quorum_s:
                peer.beat_at = peer.rationed_from = min(now + gap_s / 2, peer.beat_at)
        if self._is_paced and self._spare:
            self.call_at = now + SLOW_TIMES * self._usual_s + tuning.call_up_s

    def committed(self, index: int, voters: list[Peer], needed: int, now: float) -> None:
        """It took so many of these followers."""
        if self._proposed_at >= self._committed_at > -math.inf:
            self._usual_s += WEIGHT * (min(now - self._proposed_at, self._tuning.beat_s) - self._usual_s)
        for peer in self._spare:
            peer.is_reserve = False
        near = index - self._tuning.apply_entries
        voters.sort(key=lambda peer: (peer.applied < near, -peer.match, peer.heard_at))
        for peer in voters[:needed]:
            peer.rationed_until = -math.inf
        self._committed_at, self._spare, self._is_applied = now, voters[needed:], False
        for peer in self._spare:
            peer.is_reserve = self._is_paced
        has_reserves = self._is_paced and self._spare
        self.call_at = now + DIGEST_TIMES * self._digests_s + DIGEST_S if has_reserves else math.inf

    def applied(self, now: float) -> None:
        """The leader has the digests that it waited for, if any."""
        if not self._is_applied:
            self._digests_s += WEIGHT * (min(now - self._committed_at, self._tuning.beat_s) - self._digests_s)
            self.call_at, self._is_applied = math.inf, True

    def call_up(self) -> None:
        for peer in self._spare:
            if peer.is_reserve:
                peer.is_reserve, peer.beat_at = False, -math.inf
        self.call_at, self._spare = math.inf, []
