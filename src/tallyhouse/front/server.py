"""The front's listener: clients' links, their heartbeats, and the bounds on what they may hold."""

import logging
from collections.abc import Awaitable, Iterable
from time import monotonic
from typing import Any

from tallyhouse import limits
from tallyhouse.cluster.recoveries import signed, verified
from tallyhouse.cluster.tasks import Beats, next_beat
from tallyhouse.config.tokens import Token
from tallyhouse.errors import Unauthorized, Unavailable
from tallyhouse.front.api import Front
from tallyhouse.front.shares import Holdings
from tallyhouse.model.job import JobInfo
from tallyhouse.model.view import View
from tallyhouse.wire.api import (
    BUSY_BEAT_S,
    IDLE_BEAT_S,
    ApiCall,
    DescribeCluster,
    Forward,
    NewLeader,
    Stalling,
)
from tallyhouse.wire.calls import DescribeJob, ReadSeals, Seals
from tallyhouse.wire.frames import decode
from tallyhouse.wire.recoveries import Proofs
from tallyhouse.wire.transport.link import Handler, Link, decoder

LINKS = 10_000
UNREAD_BYTES = 256 * limits.MIB  # replies that wait for all clients together
UNREAD_S = 30.0  # how long one client's replies may wait without shrinking
UPLOAD_GAP_S = 0.5  # between the parts of a call that is still taken to be on its way
# A shard's replies are passed on as bytes. These may hold strict structs, so an older client's are rewritten.
_REPLIES: dict[type, type] = {DescribeJob: JobInfo, ReadSeals: Seals}

log = logging.getLogger(__name__)


class Clients(Handler):
    calls, notices = ApiCall, Proofs
    frame_bytes = limits.CALL_BYTES

    def __init__(self, front: Front) -> None:
        self._front = front
        self._links: dict[Link, Token] = {}
        self._held = Holdings()
        self._busy: set[Link] = set()
        self._following: set[Link] = set()
        self._idle = Beats()
        self._unread: dict[Link, tuple[int, float]] = {}  # bytes, and when they last shrank

    def admit(self, link: Link) -> None:
        token = self._front.authorize(link.greeting.token, to_recover=True)
        name = self._front.config.name
        if link.greeting.to not in ("", name):
            raise Unavailable(f"this is node {name}, not {link.greeting.to:.80}")
        if not self._held.has_room(token, 1, LINKS):
            raise Unavailable(f"node {name} has its limit of {LINKS:,} clients")

    def opened(self, link: Link) -> None:
        token = self._links[link] = self._front.authorize(link.greeting.token, to_recover=True)
        self._held.add(token, 1)

    def closed(self, link: Link) -> None:
        if token := self._links.pop(link, None):
            self._held.add(token, -1)
        self._following.discard(link)

    def receiving(self, link: Link) -> None:
        self._busy.add(link)
        self._idle.wake()

    def answer(self, link: Link, call: ApiCall) -> Awaitable[Any]:
        self.receiving(link)
        if isinstance(call, DescribeCluster) and call.follow:
            self._following.add(link)
            self.tell_of_recoveries([link])
        reply = self._front.answer(link.greeting.token, call)
        if link.is_older and isinstance(call, Forward) and (kind := _REPLIES.get(type(call.call))):
            return _decoded(reply, kind)
        return reply

    def notice(self, link: Link, message: Proofs) -> None:
        config = self._front.config
        self._front.mesh.hear_of(verified(message.signed, config.secret, config.cluster))

    def tell_of_recoveries(self, links: Iterable[Link] = ()) -> None:
        """By default, all clients. They hear of an epoch before they have any reply from it."""
        config = self._front.config
        if proofs := signed(self._front.mesh.recoveries.all, config.secret, config.cluster):
            for link in links or self._following:
                link.send(Proofs(proofs))

    def tell_of_leader(self, new: Link, former: Link) -> None:
        """The former one has not said that it no longer leads, so its node may be frozen or cut off."""
        notice = NewLeader(new.greeting.group, new.greeting.to, former.greeting.to)
        for link in self._following:
            link.send(notice)

    def token_ids(self) -> set[str]:
        return {token.id for token in self._links.values()}

    def cut_revoked(self, view: View) -> None:
        for link in list(self._links):
            try:
                self._front.config.authorize(link.greeting.token, view, to_recover=True)
            except Unauthorized as error:
                link.close(error)

    async def run(self) -> None:
        swept = monotonic()
        try:
            while True:
                if not self._busy and not self._unread:
                    await self._idle.next(IDLE_BEAT_S)
                await next_beat(BUSY_BEAT_S)
                now, links = monotonic(), self._busy
                self._busy = {link for link in links if _is_busy(link, now)}
                if now - swept >= IDLE_BEAT_S - BUSY_BEAT_S:
                    swept, links = now, set(self._links)
                self._cut_stuck(links, now)
                asked_s = self._front.mesh.asked_s
                for link in links:  # even one that just took its calls away, or it would doubt us for long
                    if link not in self._unread:
                        self._beat(link, asked_s, now)
        finally:
            for link in list(self._links):
                link.close(Unavailable(f"node {self._front.config.name} is stopping"))

    def _beat(self, link: Link, asked_s: float, now: float) -> None:
        if asked_s and link in self._following:
            link.send(Stalling(asked_s))
        elif now - link.sent > BUSY_BEAT_S / 2:
            link.beat()

    def _cut_stuck(self, links: set[Link], now: float) -> None:
        before, self._unread = self._unread, {}
        for link in links | before.keys():
            if link.open and (size := link.backlog):
                last, since = before.get(link, (0, now))
                self._unread[link] = size, now if size < last else since
        total = sum(size for size, _ in self._unread.values())
        for link, (size, since) in sorted(self._unread.items(), key=lambda item: item[1][1]):
            if total > UNREAD_BYTES or now - since > UNREAD_S:
                total -= size
                log.warning("cut off a client for not reading", extra={"bytes": size})
                link.close(Unavailable(f"cut off for not reading: {size:,} bytes of replies were waiting"))


async def _decoded(reply: Awaitable[Any], kind: Any) -> Any:
    return decode(decoder(kind), await reply)


def _is_busy(link: Link, now: float) -> bool:
    """A client takes silence for a fault, so it also hears beats while a large call goes up a slow way."""
    return link.open and (link.answering > 0 or (link.is_receiving and now - link.heard < UPLOAD_GAP_S))
