"""The drill's time: seconds from the start of the timed part."""

import asyncio
import time
from typing import NamedTuple


class Clock(NamedTuple):
    zero: float  # on this machine's monotonic clock

    def now(self) -> float:
        return time.monotonic() - self.zero

    def unix(self, moment: float) -> float:
        return time.time() + moment - self.now()

    async def until(self, moment: float) -> None:
        while (left := moment - self.now()) > 0:  # a loop's timers may round down
            await asyncio.sleep(max(left, 0.001))
