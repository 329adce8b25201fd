"""Carries a shard's clock across restarts, without ever setting it by a wall clock.

Everything expires by the shard's clock, so it must never count more time than has really passed. A replica
that starts takes the highest of these readings, none of which can be ahead:

- the last one that it stored, in the log or in this module's file;
- the stored one run on by the monotonic clock, if the machine has not rebooted since;
- any peer's, until there is a leader.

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

from tallyhouse.cluster.tasks import next_beat
from tallyhouse.config.files import write_file
from tallyhouse.model.clock import ShardClock
from tallyhouse.wire.clock import ClockEstimate

VERSION = "2"
LOOK_S = 1.0
FIRST_LOOK_S = 0.02  # until this boot has a reading, without which a restart would stop the clock
SAVE_S = 10.0  # the most of an idle shard's time that goes uncounted when every machine reboots
SLACK_S = 0.01  # the file is written sooner when the clocks have parted by this much
WRONG_S = 2.0  # a wall clock that moves by more is logged
LEAST_OUTAGE_S = 0.25  # less is the delay of an estimate on its way

log = logging.getLogger(__name__)


class Saved(NamedTuple):
    """The file has a format version and then these fields, twice so that damage shows."""

    boot: str = ""
    clock: float = 0.0
    offset: float = 0.0  # the shard's clock less the monotonic clock of that boot
    lead: float = math.inf  # the calendar less the wall clock


def boot_id() -> str:
    """Monotonic clocks can be compared only while this stays the same."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


class Anchor:
    def __init__(self, path: Path, stood_still: Callable[[], float]) -> None:
        self._path, self._stood_still, self._boot = path, stood_still, boot_id()
        self._saved = saved = _load(path)
        now = time.monotonic()
        self._same_boot = saved.boot == self._boot
        self.clock = ShardClock(saved.offset if self._same_boot else saved.clock - now)
        self._own_calendar = time.time() + saved.lead - now  # these two are less the monotonic clock
        self._peers_calendar = math.inf
        if not self._same_boot and saved.lead < math.inf:
            log.info("after a reboot or a move, the shard's clock goes on from its last known reading")

    def estimate(self, now: float) -> ClockEstimate:
        clock = self.clock.read(now)
        calendar = clock + self._stood_still() if self._is_current else self._own_calendar + now
        return ClockEstimate(clock, calendar)

    def hear(self, estimate: ClockEstimate, now: float) -> None:
        if not self._is_current:
            self.clock.at_least(estimate.clock, now)
            self._peers_calendar = min(self._peers_calendar, estimate.calendar - now)

    def outage(self, now: float) -> float:
        """How long the clock stood still, by every replica that was heard, beyond what the log has."""
        if self._is_current:
            return 0.0
        calendar = min(self._own_calendar, self._peers_calendar) + now
        seconds = calendar - self.clock.read(now) - self._stood_still()
        return seconds if LEAST_OUTAGE_S < seconds < math.inf else 0.0

    async def run(self) -> None:
        while True:
            await next_beat(LOOK_S if self._saved.boot == self._boot else FIRST_LOOK_S)
            if self._is_current:
                await self._save_if_due()

    @property
    def _is_current(self) -> bool:
        """Whether the clock is known to have missed no time."""
        return self._same_boot or self.clock.has_had_leader

    async def _save_if_due(self) -> None:
        clock, last = self.clock.read(time.monotonic()), self._saved
        saved = Saved(self._boot, clock, self.clock.offset, clock + self._stood_still() - time.time())
        parted_s = max(abs(saved.offset - last.offset), abs(saved.lead - last.lead))
        if saved.boot == last.boot and parted_s <= SLACK_S and clock - last.clock < SAVE_S:
            return
        if WRONG_S < abs(moved_s := last.lead - saved.lead) < math.inf:
            log.warning(
                "this machine's wall clock has moved %.0f s %s against the shard's clock; "
                "nothing expires by it, but check it",
                abs(moved_s),
                "ahead" if moved_s > 0 else "back",
            )
        self._saved, fields = saved, " ".join(map(str, saved))
        with contextlib.suppress(OSError):  # an older reading is safe, and the next is soon due
            await asyncio.to_thread(write_file, self._path, f"{VERSION} {fields} {fields}\n")


def _load(path: Path) -> Saved:
    with contextlib.suppress(OSError, ValueError):
        version, *words = path.read_text().split()
        fields, again = words[: len(words) // 2], words[len(words) // 2 :]
        match version, fields:
            case "1", [lead] if fields == again:
                return Saved(lead=float(lead))
            case "2", [boot, clock, offset, lead] if fields == again:
                return Saved(boot, float(clock), float(offset), float(lead))
    return Saved()
