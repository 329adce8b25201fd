"""How the parts of a drill hand each other their records, since they share no disk.

A connection carries one parcel of data, signed with the profile's token over the receiver's nonce.
The receiver answers with its wall clock, which is also how the parts agree on the time.
"""

import asyncio
import contextlib
import hmac
import os
import struct
import time
from collections.abc import Callable
from enum import IntEnum

from tallyhouse.errors import Conflict, Unauthorized, Unavailable

Address = tuple[str, int]
HEAD = struct.Struct("<IIQ")  # kind, the sender's part, and the payload's bytes
TIME = struct.Struct("<d")
NONCE_BYTES = 16
MAC_BYTES = 32
PARCEL_BYTES = 4 << 30
GREETING_S = 10.0
PARCEL_S = 300.0
RETRY_S = 0.5
PINGS = 7


class Kind(IntEnum):
    PING = 0
    TASKS = 1
    LOGS = 2
    FINDINGS = 3


def _sign(key: bytes, *pieces: bytes | memoryview) -> bytes:
    mac = hmac.new(key, digestmod="sha256")
    for piece in pieces:
        mac.update(piece)
    return mac.digest()


class Inbox:
    """An auditor's listening end. A parcel that arrives twice is stored twice, in the same place."""

    def __init__(self, key: bytes, parts: int, store: Callable[[Kind, int, bytes], None]) -> None:
        self._key, self._parts, self._store = key, parts, store
        self._senders: dict[Kind, set[int]] = {kind: set() for kind in Kind}
        self._arrived = asyncio.Event()

    async def listen(self, address: Address) -> asyncio.Server:
        try:
            return await asyncio.start_server(self._serve, *address, backlog=4096, limit=1 << 20)
        except OSError as error:
            raise Conflict(f"cannot listen on {address[0]}:{address[1]}: {error.strerror}") from None

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        nonce = os.urandom(NONCE_BYTES)
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(GREETING_S):
                writer.write(nonce)
                head = await reader.readexactly(HEAD.size)
                if not hmac.compare_digest(
                    await reader.readexactly(MAC_BYTES), _sign(self._key, nonce, head)
                ):
                    writer.write(TIME.pack(0))
                    return
            kind, part, size = HEAD.unpack(head)
            if kind not in self._senders or part >= self._parts or size > PARCEL_BYTES:
                return
            async with asyncio.timeout(PARCEL_S):
                payload = await reader.readexactly(size)
                if not hmac.compare_digest(
                    await reader.readexactly(MAC_BYTES), _sign(self._key, nonce, head, payload)
                ):
                    return
            if kind != Kind.PING:
                await asyncio.to_thread(self._store, Kind(kind), part, payload)
                self._senders[Kind(kind)].add(part)
                self._arrived.set()
            writer.write(TIME.pack(time.time()))

    async def gather(self, kind: Kind, senders: range, patience_s: float) -> None:
        """Wait for a parcel from each sender. It gives up when none has come for `patience_s`."""
        while missing := sorted(set(senders) - self._senders[kind]):
            self._arrived.clear()
            try:
                await asyncio.wait_for(self._arrived.wait(), patience_s)
            except TimeoutError:
                some = ", ".join(map(str, missing[:10]))
                raise Unavailable(
                    f"{len(missing)} parts sent no {kind.name.lower()}, among them {some}"
                ) from None


class Courier:
    def __init__(self, key: bytes, part: int) -> None:
        self._key, self._part = key, part

    async def send(
        self, address: Address, kind: Kind, payload: bytes | memoryview, patience_s: float
    ) -> tuple[float, float]:
        """Deliver a parcel. Returns how far the receiver's clock is ahead, and that figure's error."""
        give_up = time.monotonic() + patience_s
        while True:
            try:
                async with asyncio.timeout(PARCEL_S):
                    return await self._send(address, kind, payload)
            except (OSError, EOFError) as error:
                if time.monotonic() > give_up:
                    raise Unavailable(
                        f"cannot reach the auditor at {address[0]}:{address[1]}: {error}"
                    ) from None
                await asyncio.sleep(RETRY_S)

    async def _send(self, address: Address, kind: Kind, payload: bytes | memoryview) -> tuple[float, float]:
        reader, writer = await asyncio.wait_for(asyncio.open_connection(*address), GREETING_S)
        with contextlib.closing(writer):
            nonce, head = await reader.readexactly(NONCE_BYTES), HEAD.pack(kind, self._part, len(payload))
            seal, sent = _sign(self._key, nonce, head, payload), time.time()
            writer.write(head + _sign(self._key, nonce, head))
            for at in range(0, len(payload), 1 << 20):
                writer.write(payload[at : at + (1 << 20)])
                await writer.drain()
            writer.write(seal)
            (theirs,) = TIME.unpack(await reader.readexactly(TIME.size))
            if not theirs:
                raise Unauthorized(
                    f"the auditor at {address[0]}:{address[1]} was given another profile, scenario, "
                    "--relay, start time or number of parts"
                )
            half_trip_s = (time.time() - sent) / 2
            return theirs - sent - half_trip_s, half_trip_s

    async def compare_clocks(self, address: Address, patience_s: float) -> tuple[float, float]:
        """As `send` returns, from the quickest of a few round trips."""
        trips = [await self.send(address, Kind.PING, b"", patience_s) for _ in range(PINGS)]
        return min(trips, key=lambda trip: trip[1])
