"""How long a group's messages and syncs take, as measured, and the timers that follow from that.

A leader times its followers' replies, and each tells it how long its syncs take. It tells them all what a
quorum needs. Without a leader, candidates and voters tell each other: see election.py.

Distance does not lengthen a silence, since beats follow each other without waiting for replies. So only the
timers that wait for an answer depend on these. journal/measured-timers.md has the figures.
"""

from collections import deque

from tallyhouse.consensus.tuning import Tuning
from tallyhouse.histograms import Durations

SYNCS = 3  # the latest, whose median is taken, so that one stall lengthens no timer
TRIPS = 5  # the latest, whose least is taken, since the rest is time in queues
LONGEST_TRIP_S = 1.0  # an answer that took longer was held up by a freeze or a cut,
LONGEST_SYNC_S = 5.0  # and such a sync by a stall


def exchange_s(trip_s: float, sync_s: float) -> float:
    """The time to allow for an answer that must be synced first, behind a write that is in flight."""
    return 1.5 * min(trip_s, LONGEST_TRIP_S) + 2 * min(sync_s, LONGEST_SYNC_S)


class Latency:
    def __init__(self, tuning: Tuning) -> None:
        self.trip_s = self.sync_s = 0.0  # within which a quorum answers, and syncs
        self.own_sync_s = self.slowest_sync_s = 0.0  # the median of its latest syncs, and the longest
        self.commit_s = 0.0  # on a leader: the most that distance and syncs explain of its last commit's time
        self.all_syncs = Durations()
        self._tuning = tuning
        self._syncs = deque([0.0] * SYNCS, SYNCS)

    def synced(self, took_s: float) -> None:
        self.all_syncs.add(took_s)
        self._syncs.append(min(took_s, LONGEST_SYNC_S))
        self.own_sync_s = sorted(self._syncs)[SYNCS // 2]
        self.slowest_sync_s = max(self._syncs)

    def committed(self, trip_s: float, sync_s: float) -> None:
        """By replicas that far and that slow. A write may wait for another, and digests take a trip more."""
        self.commit_s = 2 * (trip_s + sync_s)

    @property
    def exchange_s(self) -> float:
        return exchange_s(self.trip_s, self.sync_s)

    @property
    def quorum_s(self) -> float:
        """For which a leader may go without a majority. A follower says nothing while it syncs its term."""
        return max(self._tuning.quorum_s, 1.5 * self.exchange_s)

    def stall_s(self, usual_s: float) -> float:
        """After which a disk has stalled, where other replicas' syncs take `usual_s`."""
        return max(self._tuning.disk_stall_s, 3 * usual_s)
