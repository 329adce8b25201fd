"""Whether a shard is past its capacity, which is not known beforehand. overload.py acts on it.

**Lag** is how long ago most gateways last had no work waiting, as the leader hears them, or how long jobs
wait for their turn at the leader, or any gateway's results for room there, or else how much longer than usual
its entries take to commit or its packets to cross the network. Lag that is brief, or is a minority's own, is
no overload. Lag that lasts builds **pressure**.

Only lag that shedding would cure counts. So a light entry's time on the way and on the disks is left out.
And a skipped start spares its leader little until the round would have been answered. So where every deadline
is long, the leader's own lag must last longer, as that of a takeover or of a lost node's seats does not.

A **freeze** of the gateways is lag too, but says nothing of their capacity, and is over once they catch up.
So is one slow commit among quick ones, as when the majority needs a replica that keeps stopping.
"""

from collections import deque

from tallyhouse.rounds.leading.looks import LONGEST_STEP_S
from tallyhouse.rounds.leading.surroundings import Surroundings

TARGET_S = 0.18  # of lag, at which an overloaded shard is held
ONSET_S = 0.3  # more builds pressure
STOP_S = 0.75  # from here no round starts
SUSTAIN_S = 0.5  # of pressure, that is an overload
DEADLINE_SHARE = 1 / 15  # of the shortest, for which the leader's own lag may last instead,
LONGEST_SUSTAIN_S = 3.0  # up to this
USUAL_COMMIT_S = 3.0  # over which the quickest is taken
COMMIT_WEIGHT = 2.0  # of a slow commit, since a round waits for more entries than gateways' steps


def bearable_s(deadline_s: float) -> float:
    """For how long a leader may be behind with rounds that have this deadline, before fewer must start."""
    return min(max(SUSTAIN_S, DEADLINE_SHARE * deadline_s), LONGEST_SUSTAIN_S)


class Quickest:
    """The least of the recent times. A way can get longer for good, as when a near follower is lost."""

    def __init__(self, span_s: float) -> None:
        self._span_s = span_s
        self._unbeaten: deque[tuple[float, float]] = deque()  # when, and how long

    def add(self, took_s: float, now: float) -> float:
        while self._unbeaten and self._unbeaten[-1][1] >= took_s:
            self._unbeaten.pop()
        self._unbeaten.append((now, took_s))
        while self._unbeaten[0][0] < now - self._span_s:
            self._unbeaten.popleft()
        return self._unbeaten[0][1]


class Lag:
    def __init__(self, surroundings: Surroundings, is_overloaded: bool, unled_s: float) -> None:
        """`unled_s` is the time since the last leader's last entry, in which its pressure has faded."""
        self._kept = surroundings
        is_pressed = is_overloaded or surroundings.network_lag_s > ONSET_S  # which may be why it was lost
        surroundings.pressure = SUSTAIN_S if is_pressed else max(0.0, surroundings.pressure - unled_s / 2)
        self.seconds = min(max(surroundings.network_lag_s, TARGET_S * is_overloaded), STOP_S)  # smoothed
        self.latest_s = self._silent_s = 0.0
        self.urgency = 1.0  # the share of a second's pressure that a second of this lag builds
        self._own_urgency = 1.0
        self._commits, self._commit_lag_s = Quickest(USUAL_COMMIT_S), 0.0
        self._were_quick = deque([False] * 3, 3)  # the latest commits
        self._awake_s = surroundings.pressure  # the pressure that has built while gateways spoke

    @property
    def is_pressing(self) -> bool:
        return min(self.latest_s, self.seconds) > ONSET_S

    @property
    def has_lasted(self) -> bool:
        return self._kept.pressure >= SUSTAIN_S

    @property
    def was_a_freeze(self) -> bool:
        return self._awake_s < SUSTAIN_S and self.latest_s < TARGET_S and self._silent_s < ONSET_S

    @property
    def _hardware_s(self) -> float:
        """A process that is starved cannot tell its own waits from those of its disk or its network."""
        return 0.0 if self._kept.is_starved() else self._kept.hardware_s()

    def suit(self, deadline_s: float) -> None:
        """To the shortest of the shard's deadlines."""
        self._own_urgency = SUSTAIN_S / bearable_s(deadline_s)

    def committed(self, took_s: float, clock: float) -> None:
        hardware_s = self._hardware_s
        quickest_s = self._commits.add(took_s, clock)
        unusual_s = max(0.0, took_s - max(quickest_s, hardware_s))
        self._commit_lag_s = COMMIT_WEIGHT * unusual_s + max(0.0, quickest_s - hardware_s - ONSET_S)
        self._were_quick.append(self._commit_lag_s < TARGET_S)

    def follow(self, waited_s: float, turn_s: float, silent_s: float, elapsed_s: float) -> None:
        """Pressure is in seconds of lag, and fades half as fast as it builds.

        One long step proves little, unless the process keeps stalling.
        """
        kept = self._kept
        step_s = min(elapsed_s, SUSTAIN_S if kept.is_starved() else LONGEST_STEP_S)
        hardware_s = self._hardware_s  # for which any work may wait behind the entry in flight
        waited_s, turn_s = waited_s - hardware_s, turn_s - hardware_s
        shared_s = max(waited_s, kept.network_lag_s)  # which other shards' rounds suffer too
        self.latest_s = min(max(shared_s, turn_s, self._commit_lag_s), STOP_S)
        self.urgency = 1.0 if shared_s > ONSET_S else self._own_urgency
        self._commit_lag_s, self._silent_s = 0.0, silent_s
        self.seconds += (self.latest_s - self.seconds) * min(1.0, step_s / TARGET_S)
        change_s = step_s * self.urgency if self.is_pressing else -step_s / 2
        kept.pressure = min(SUSTAIN_S, max(0.0, kept.pressure + change_s))
        if self.latest_s > ONSET_S:
            is_lone_commit = sum(self._were_quick) == 2 and max(shared_s, turn_s) < ONSET_S
            self._awake_s += step_s * (silent_s < ONSET_S and not is_lone_commit)
        elif not kept.is_overloaded:
            kept.pressure = self._awake_s = min(self._awake_s, kept.pressure)

    def relieve(self) -> None:
        """The overload is taken to be over. It is soon found again if that was too soon."""
        self.seconds = self.latest_s
        self._kept.pressure = self._awake_s = min(self._awake_s, ONSET_S)
