"""Carries a shard's clock across restarts, without ever setting it by a wall clock.

Everything expires by the shard's clock, so it must never count more time than has really passed. A replica
that starts takes the highest of these readings, none of which can be ahead:

- the last one that it stored, in the log or in this module's file;
- the stored one run on by the monotonic clock, if the machine has not rebooted since;
- any peer's, until there is a leader.

A replica stores a reading before it first votes in a boot, and sends one with every vote. Each election has
a voter that has not rebooted since the last leader, or else it has every replica's vote.

A candidate takes the highest clock among its voters, but for those long out of touch, which may have drifted.

So the clock stands still only while every replica's machine is down. Only wall clocks know for how long, and
all of them may be wrong. Their word is used for one thing, which loses nothing if it is false: to move
periodic schedules past the starts that were missed. The *calendar* is the shard's clock plus the time for
which it has stood still. Each replica estimates it from its wall clock, and the lowest estimate is believed.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from tallyhouse.cluster.tasks import Beats
from tallyhouse.config.files import write_file
from tallyhouse.errors import TallyhouseError
from tallyhouse.model.clock import ReplicaClock
from tallyhouse.replica.app import Replica
from tallyhouse.storage.record import ForeignDataError
from tallyhouse.wire.calls import ReadClock
from tallyhouse.wire.clock import ClockEstimate

VERSION = "4"
LOOK_S = 1.0  # and about the most of an open round's time that goes uncounted when every machine reboots
FIRST_LOOK_S = 0.02  # until the file has a current reading
SAVE_S = 10.0  # the most of an idle shard's time that goes uncounted when every machine reboots
SLACK_S = 0.01  # the file is written sooner when the clocks have parted by this much
WRONG_S = 2.0  # a wall clock that moves by more is logged
IN_TOUCH_S = 5.0  # since a leader's last reading
LEAST_OUTAGE_S = 0.25  # less is the delay of an estimate on its way
CHECK_CLOCK_S = 1.0

log = logging.getLogger(__name__)


class Saved(NamedTuple):
    """The file has a format version, and then its owner and these fields twice so that damage shows."""

    boot: str = ""
    clock: float = 0.0
    offset: float = 0.0  # the shard's clock less that boot's monotonic clock, outside any time namespace
    lead: float = math.inf  # the calendar less the wall clock
    is_current: bool = False  # the clock is known to have missed no time in that boot
    stood_still: float = 0.0  # the sum of all outages by then


def boot_id() -> str:
    """Monotonic clocks can be compared only while this stays the same."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def namespace_shift() -> float:
    """How far this process's monotonic clock is ahead of its machine's. See time_namespaces(7)."""
    with contextlib.suppress(FileNotFoundError):  # the kernel has no time namespaces
        for line in Path("/proc/self/timens_offsets").read_text().splitlines():
            clock, seconds, nanoseconds = line.split()
            if clock == "monotonic":
                return int(seconds) + int(nanoseconds) / 1e9
    return 0.0


class Anchor:
    def __init__(self, path: Path, owner: str, stood_still: Callable[[], float]) -> None:
        """`owner` names the cluster and the shard, in one word."""
        self._path, self._owner, self._stood_still = path, owner, stood_still
        self._boot, self._shift = boot_id(), namespace_shift()
        self._saved = saved = _load(path, owner, self._shift)
        self.last_ran = saved.clock + saved.stood_still  # within a second, if rounds were open
        now = time.monotonic()
        is_same_boot = saved.boot == self._boot
        self._was_current = is_same_boot and saved.is_current
        self.clock = ReplicaClock(saved.offset - self._shift if is_same_boot else -math.inf)
        self.clock.at_least(saved.clock, now)
        self._own_calendar = time.time() + saved.lead - now  # these two are less the monotonic clock
        self._peers_calendar = math.inf
        self._logged, self._has_open_rounds = 0.0, False  # as of the last entry applied
        self._told_still = saved.stood_still  # the state's own sum is too low until it has applied its log
        self._looks = Beats()
        if not is_same_boot:
            if saved.lead < math.inf:
                log.info("after a reboot or a move, the shard's clock goes on from its last known reading")
            self._saved = self._reading()
            _store(path, owner, self._saved)

    def estimate(self, now: float) -> ClockEstimate:
        clock = self.clock.read(now)
        calendar = clock + self._all_outages if self._is_current else self._own_calendar + now
        is_in_step = self.clock.has_had_leader and now - self.clock.heard_at < IN_TOUCH_S
        return ClockEstimate(clock, calendar, is_in_step)

    def hear(self, estimate: ClockEstimate, now: float) -> None:
        if estimate.is_in_step or not self._is_current:
            self.clock.at_least(estimate.clock, now)
        if not self._is_current:
            self._peers_calendar = min(self._peers_calendar, estimate.calendar - now)
            self._looks.wake()

    def hear_leader(self, term: int, clock: float, stood_still: float, now: float) -> None:
        self.clock.heard(term, clock, now)
        self._told_still = stood_still

    def note_entry(self, clock: float, has_open_rounds: bool) -> None:
        """The log holds a reading too."""
        self._logged, self._has_open_rounds = clock, has_open_rounds

    def outage(self, now: float) -> float:
        """How long the clock stood still, by every replica that was heard, beyond what the log has."""
        if self._is_current:
            return 0.0
        calendar = min(self._own_calendar, self._peers_calendar) + now
        seconds = calendar - self.clock.read(now) - self._stood_still()
        return seconds if LEAST_OUTAGE_S < seconds < math.inf else 0.0

    async def run(self) -> None:
        while True:
            await self._looks.next(LOOK_S if self._saved.is_current else FIRST_LOOK_S)
            if self._is_worth_saving(reading := self._reading()):
                _warn_of_a_moved_wall_clock(self._saved.lead - reading.lead)
                self._saved = reading
                await asyncio.to_thread(_store, self._path, self._owner, reading)

    @property
    def _is_current(self) -> bool:
        """Whether the clock is known to have missed no time."""
        return self._was_current or self.clock.has_had_leader

    @property
    def _all_outages(self) -> float:
        return max(self._stood_still(), self._told_still)

    def _reading(self) -> Saved:
        """Until the clock is current, the calendar is not known, so the wall clock's last lead is kept."""
        clock = self.clock.read(time.monotonic())
        lead = clock + self._all_outages - time.time() if self._is_current else self._saved.lead
        still = self._all_outages if self._is_current else self._told_still
        return Saved(self._boot, clock, self.clock.offset + self._shift, lead, self._is_current, still)

    def _is_worth_saving(self, reading: Saved) -> bool:
        last = self._saved
        return (
            reading.is_current != last.is_current
            or not math.isclose(reading.offset, last.offset, rel_tol=0, abs_tol=SLACK_S)
            or not math.isclose(reading.lead, last.lead, rel_tol=0, abs_tol=SLACK_S)
            or reading.clock - last.clock >= SAVE_S
            or (self._has_open_rounds and reading.clock - max(last.clock, self._logged) >= LOOK_S / 2)
        )


def _warn_of_a_moved_wall_clock(moved_s: float) -> None:
    if WRONG_S < abs(moved_s) < math.inf:
        log.warning(
            "this machine's wall clock has moved %.0f s %s against the shard's clock; "
            "nothing expires by it, but check it",
            abs(moved_s),
            "ahead" if moved_s > 0 else "back",
        )


def _store(path: Path, owner: str, saved: Saved) -> None:
    fields = " ".join(map(str, (owner, *saved)))
    with contextlib.suppress(OSError):  # an older reading is safe, and the next is soon due
        write_file(path, f"{VERSION} {fields} {fields}\n")


def _load(path: Path, owner: str, shift: float) -> Saved:
    with contextlib.suppress(OSError, ValueError):
        version, *words = path.read_text().split()
        fields, again = words[: len(words) // 2], words[len(words) // 2 :]
        match version, fields:
            case "1", [lead] if fields == again:
                return Saved(lead=float(lead))
            case "2", [boot, clock, offset, lead] if fields == again:  # its namespace is not known
                return Saved("" if shift else boot, float(clock), float(offset), float(lead), True)
            case "3", [boot, clock, offset, lead, is_current] if fields == again:
                return Saved(boot, float(clock), float(offset), float(lead), is_current == "True")
            case "4", [named, boot, clock, offset, lead, is_current, still] if fields == again:
                if named != owner:
                    raise ForeignDataError(
                        f"{path} belongs to another cluster or shard ({named}, not {owner}); "
                        "put back this node's own data"
                    )
                return Saved(
                    boot, float(clock), float(offset), float(lead), is_current == "True", float(still)
                )
    return Saved()


async def check_clock(replica: Replica, clock: ReplicaClock, is_doubted: asyncio.Event) -> None:
    """Either a follower's clock is ahead or its leader's readings are slow. A round trip can tell."""
    while True:
        await is_doubted.wait()
        before, asked_at, offset = replica.host.status(), time.monotonic(), clock.offset
        if link := replica.mesh.links.get((replica.group, before.leader or "")):
            with contextlib.suppress(TallyhouseError):
                reading = await link.call(ReadClock(), float)
                if replica.host.status().term == before.term:
                    clock.at_most(reading, asked_at)
        if clock.offset >= offset:  # it is the readings
            await asyncio.sleep(CHECK_CLOCK_S)
        is_doubted.clear()
