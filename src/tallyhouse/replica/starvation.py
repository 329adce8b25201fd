"""When a replica is too short of CPU to lead, so that a majority that is well should take over."""

import math

from tallyhouse.limits import MIB
from tallyhouse.stalls import MOST_EACH_S

STARVED_LEADER_S = 0.4  # of patience that its stalls have earned, at which a leader makes way,
TENURE_S = 5.0  # if it has led for this long
BUSY_SHARE = 0.6  # and has had less of a core than this,
BUSY_S = 2.0  # over about so long
MEMORY_S = 60.0  # for which it then asks not to be given the lead
LIGHT_ROUNDS = 20_000  # open ones, which a new leader takes over in about a second
WOKEN_ROUNDS = 20  # that each counts as after a fault, which may have it build a table for every one
ROUND_S = 5e-6  # for each further one,
MOST_BURDEN_S = (
    0.4  # and at most, so that a frozen leader's rounds still seal within a second of their deadlines
)
LARGE_ENTRY_BYTES = 2 * MIB  # applying one and sending the next can fill a follower's timeout,
LARGE_ENTRY_S = 0.15  # so they are a burden too, though one that still lets a starved leader make way,
LARGE_ENTRY_MEMORY_S = 2.0  # until the stalls that they caused have faded
LARGE_ENTRY_WAIT_S = 0.25  # of followers, who hear nothing for two such steps: no socket takes an entry whole


def burden_s(open_rounds: int, is_after_fault: bool = False) -> float:
    """How much longer a leader's stalls are borne, since another would take seconds, then stall as much."""
    rounds = open_rounds * WOKEN_ROUNDS if is_after_fault else open_rounds
    return round(min(MOST_BURDEN_S, max(0, rounds - LIGHT_ROUNDS) * ROUND_S), 2)


class LargeEntries:
    def __init__(self) -> None:
        self.burden_s = self.wait_s = 0.0
        self._last_at = -math.inf

    def note(self, entry: bytes | None, now: float) -> None:
        """Call it for each that is applied, and at each chance to propose one."""
        if entry and len(entry) >= LARGE_ENTRY_BYTES:
            self._last_at = now
        is_recent = now - self._last_at < LARGE_ENTRY_MEMORY_S
        self.burden_s, self.wait_s = (LARGE_ENTRY_S, LARGE_ENTRY_WAIT_S) if is_recent else (0.0, 0.0)


class Starvation:
    """Where all are short of CPU only the leader may stall, so the lead must not go round and round.

    One that stalls while it has most of a core is only busy. Another would be as busy, and a takeover behind.
    """

    def __init__(self) -> None:
        self._led_since = math.inf
        self._starved_leading_at = self._measured_at = -math.inf
        self._cpu_s = self._core_share = 0.0

    def measure(self, cpu_s: float, now: float) -> None:
        """With the time for which the loop's thread has run so far."""
        if (elapsed_s := now - self._measured_at) > 0:
            share = (cpu_s - self._cpu_s) / elapsed_s
            self._core_share += (share - self._core_share) * min(1.0, elapsed_s / BUSY_S)
            self._cpu_s, self._measured_at = cpu_s, now

    def led_badly(self, now: float) -> bool:
        return now - self._starved_leading_at < MEMORY_S

    def is_unfit(self, extra_s: float, is_leading: bool, now: float) -> bool:
        """`extra_s` is the process's own, from stalls.py."""
        if not is_leading:
            self._led_since = math.inf
            return extra_s > MOST_EACH_S or self.led_badly(now)
        self._led_since = min(self._led_since, now)
        if extra_s <= STARVED_LEADER_S or now - self._led_since <= TENURE_S or self._core_share > BUSY_SHARE:
            return False
        self._starved_leading_at = now
        return True
