"""Across a restart, a shard's clock runs on by this machine's wall clock until a leader is heard."""

import asyncio
import contextlib
import time
from pathlib import Path

from tallyhouse.config.files import write_file
from tallyhouse.model.clock import ShardClock

LOOK_S = 1.0
SLACK_S = 0.01  # the file is written again only when the two clocks have parted by this much


class Anchor:
    """Its file has a format version, then the shard's clock less the wall clock, twice so damage shows."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lead = -time.time()
        with contextlib.suppress(OSError, ValueError):
            version, lead, again = path.read_text().split()
            if version == "1" and lead == again:
                self._lead = float(lead)
        self.clock = ShardClock(time.time() + self._lead - time.monotonic())

    async def run(self) -> None:
        while True:
            await asyncio.sleep(LOOK_S)
            lead = self.clock.read(time.monotonic()) - time.time()
            if abs(lead - self._lead) > SLACK_S or not self._path.exists():
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(write_file, self._path, f"1 {lead!r} {lead!r}\n")
                    self._lead = lead
