"""The real relay, as one of many in a process, with the faults that a signal or a firewall would give it."""

import asyncio
from collections.abc import Callable
from functools import partial

from tallyhouse.config.profile import Profile
from tallyhouse.errors import TallyhouseError
from tallyhouse.relay.links import Link
from tallyhouse.relay.server import RelayServer, listen_for_workers


class HostedRelay(RelayServer):
    """Make it inside a running loop. `close` kills it."""

    def __init__(self, profile: Profile, listen: str) -> None:
        super().__init__(profile, listen_for_workers(listen))
        self._frozen = self._cut = False
        self._reachable = asyncio.Event()
        self._reachable.set()
        self._held_up: list[Callable[[], None]] = []  # what the links would have told it meanwhile

    @property
    def workers(self) -> int:
        return len(self.core.workers.hellos)

    def freeze(self) -> None:
        """It reads, writes and accepts nothing, and its sockets stay open."""
        self._change(frozen=True, cut=self._cut)

    def thaw(self) -> None:
        self._change(frozen=False, cut=self._cut)

    def cut(self) -> None:
        """Its links pass nothing either way, not even a close, and its dials hang."""
        self._change(frozen=self._frozen, cut=True)

    def heal(self) -> None:
        self._change(frozen=self._frozen, cut=False)

    def step(self) -> None:
        if not self._frozen:
            super().step()

    def follow(self) -> None:
        if not self._frozen:
            super().follow()

    def serve_links(self) -> None:
        if not self._cut:
            super().serve_links()

    async def open_link(self, link: Link, protocol: asyncio.Protocol) -> asyncio.Transport:
        await self._reachable.wait()
        return await super().open_link(link, protocol)

    def link_received(self, link: Link, data: bytes) -> None:
        if self._reachable.is_set():
            super().link_received(link, data)
        else:
            self._held_up.append(partial(self.link_received, link, data))

    def link_lost(self, link: Link, why: TallyhouseError) -> None:
        if self._reachable.is_set():
            super().link_lost(link, why)
        else:
            self._held_up.append(partial(self.link_lost, link, why))

    def _change(self, frozen: bool, cut: bool) -> None:
        self._frozen, self._cut = frozen, cut
        if frozen or cut:
            self._reachable.clear()
        else:
            self._reachable.set()
        self.step()
        held_up, self._held_up = self._held_up, []
        for event in held_up:
            event()
