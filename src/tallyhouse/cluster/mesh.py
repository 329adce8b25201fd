"""Keeps links to replicas, follows the catalog's view, and knows who leads each group."""

import asyncio
import contextlib
import logging
import math
import socket
import ssl
from collections.abc import Callable
from time import monotonic, time
from types import NoneType
from typing import Any, NamedTuple, TypeVar

from msgspec import Raw
from msgspec.structs import replace

from tallyhouse.catalog.commands import NoteTokens, NoteUse
from tallyhouse.cluster.recoveries import KnownRecoveries
from tallyhouse.cluster.tasks import Beats
from tallyhouse.cluster.token_use import TokenUse
from tallyhouse.config.node import NodeConfig
from tallyhouse.config.tokens import Token
from tallyhouse.consensus.ballot import epoch
from tallyhouse.errors import ProtocolError, TallyhouseError, Unavailable
from tallyhouse.formats.numbers import outdated
from tallyhouse.model.view import CATALOG, REPLICA_PORT, View, endpoint
from tallyhouse.periods import EARLY_S, next_multiple
from tallyhouse.stalls import Stalls
from tallyhouse.wire.api import ReadView, RevokeToken, TokenInfo
from tallyhouse.wire.mesh import (
    ECHO_S,
    IDLE_BEAT_S,
    IDLE_SILENT_S,
    LEAD_BEAT_S,
    LEAD_SILENT_S,
    LONGEST_POLL_S,
    Deaf,
    Lead,
    NewView,
    Probe,
    Revoked,
    Update,
    ViaFollower,
    WorkerCounts,
)
from tallyhouse.wire.recoveries import Recoveries, Recovery
from tallyhouse.wire.transport.link import Greeting, Handler, Link, dial, reason_for
from tallyhouse.wire.transport.preamble import MAGIC

REDIAL_S = 0.1
COMPLAINT_GAP_S = 60.0
STUCK_S = 0.3  # a dial that has taken this long starts afresh when its node proves to be up
PROBE_S = 1.0  # each end of a link between nodes that has nothing to say beats this often
DEAD_S = 4.0  # after this much silence a link is dialled afresh, rather than left to TCP's backoff
QUIET_S = 0.5  # and after this much if the kernel has resent in vain
MOST_RESENDS = 2  # so often, as its next try would be 0.8 s later
DEAF_S = 0.4  # and after this much from a leader, a gateway asks it to try other paths
UNLED_S = 0.3  # without a leader, before a client is told to try another node
ANSWER_S = 1.0
_ANY_VERSION = 1 << 62  # of a revocation from another epoch, which no view of this one undoes
_LOOK_S = {"front": LEAD_BEAT_S, "gateway": DEAF_S / 4, "replica": IDLE_BEAT_S}
_PREAMBLE_AS_FRAME = f"a frame of {int.from_bytes(MAGIC, 'little'):,} bytes"  # as protocols 1 and 2 read it

log = logging.getLogger(__name__)
T = TypeVar("T")

_Notice = Lead | Recoveries | NewView | Revoked | Update | WorkerCounts | Probe | ViaFollower


class _Aim(NamedTuple):
    addresses: list[str]
    born: int
    joined: int


class Mesh(Handler):
    """The role picks the groups: a watcher attaches to the catalog, a replica to its own group too."""

    notices = _Notice

    def __init__(self, config: NodeConfig, role: str, index: int = 0) -> None:
        self.config = config
        self.view = config.view()  # with any later revocations that a shard's replica has told of
        self.links: dict[tuple[int, str], Link] = {}  # the open ones, by group and node
        self.obstacles: dict[str, str] = {}  # by node: what an operator must mend before a link can open
        self.stalls = Stalls()  # a gateway or a replica puts its core's here
        self.token_use = TokenUse(config.used)
        self.recoveries = KnownRecoveries(lambda: self.view)
        self.on_recoveries: Callable[[], None] = lambda: None
        self.on_view: Callable[[View], None] = lambda view: None
        self.on_notice: Callable[[int, Link, Any], None] = lambda group, link, notice: None
        self.on_opened: Callable[[int, Link], None] = lambda group, link: None
        self.on_closed: Callable[[int, Link], None] = lambda group, link: None
        self.on_succession: Callable[[Link, Link], None] = lambda new, former: None
        self._role, self._index = role, index
        self._dialers: dict[tuple[int, str], asyncio.Task[None]] = {}
        self._aims: dict[tuple[int, str], _Aim] = {}  # of each dialer
        self._reached_at: dict[str, str] = {}  # by node: the address at which it last answered
        self._own_born = {index: self.view.born.get(index, 0)} if role == "replica" else {}
        self._revoked: dict[str, int] = {}  # as in Revoked
        self._noted: set[Token] = set()  # those that the catalog has been told of, in this epoch
        self._unmerged: set[str] = set()  # revocations from another epoch, that the catalog may lack
        self._settling: asyncio.Task[None] | None = None
        self._noting: asyncio.Task[None] | None = None
        self._dialled_at: dict[tuple[int, str], float] = {}  # when the latest attempt began
        self._leaders: dict[int, tuple[int, Link]] = {}
        self._jams: dict[Link, str] = {}  # as each replica last said
        self._strains: dict[Link, float] = {}  # likewise
        self._complained_at: dict[str, float] = {}  # by node
        self._calls: dict[Link, set[asyncio.Timeout]] = {}
        self._resting: set[int] = set()  # the groups whose leaders last said so
        self._polling: set[Link] = set()  # those of leaders that have made this gateway a bystander
        self._looks = Beats()
        self._elected = asyncio.Event()
        self._relayed_at = -math.inf

    async def run(self) -> None:
        self._redial()
        probed = monotonic()
        try:
            while True:
                slack_s = self._slack_s()
                await self._looks.next(_LOOK_S.get(self._role, 0.0) + slack_s)
                now = monotonic()
                if self._role not in ("gateway", "replica"):
                    self.stalls.slack_s = slack_s
                    self.stalls.look(now)
                # Only a front has timeouts that a stall could use up.
                awake = self.stalls.stalled_at(now) if self._role == "front" else self.stalls.frozen_at(now)
                self._mind_leaders(awake, now)
                self._mind_cuts(now)
                if now >= next_multiple(PROBE_S, probed) - EARLY_S:
                    probed = now
                    self._probe(awake, now)
                    self._follow_watcher()
                    self._note_tokens(now)
                    self._settle_recoveries()
        finally:
            for task in filter(None, [*self._dialers.values(), self._noting, self._settling]):
                task.cancel()

    def learn(self, view: View) -> None:
        if self.recoveries.refuses(CATALOG, view.version):
            return
        if epoch(view.version) != epoch(self.view.version):
            older, newer = sorted([view, self.view], key=lambda each: each.version)
            self._keep_revoked(set(older.revoked).difference(newer.revoked))
        if view.version <= self.view.version:
            view = self.view
        later = {id for id, version in self._revoked.items() if version > view.version}
        if later := later.difference(view.revoked):
            view = replace(view, revoked=[*view.revoked, *sorted(later)])
        if view is not self.view:
            if epoch(view.version) != epoch(self.view.version):
                self._noted = set()
            self.view = view
            self._redial()
            for link in list(self.links.values()):
                if cause := outdated(link.greeting.to, link.peer, view.formats):
                    link.close(ProtocolError(cause))
            self.on_view(view)

    def hear_of(self, recoveries: list[Recovery]) -> None:
        if not self.recoveries.learn(recoveries):
            return
        for link in self.links.values():
            link.send(Recoveries(self.recoveries.all))
        for group, (term, link) in list(self._leaders.items()):
            if not self.recoveries.may_follow(group, term):
                self._depose(group, link)
        self.on_recoveries()

    def revocations(self) -> dict[str, int]:
        """As in Revoked."""
        return {id: max(self.view.version, self._revoked.get(id, 0)) for id in self.view.revoked}

    def born(self, group: int) -> int:
        """Which shard of that number it means. A replica stays with the one that its files belong to."""
        return self._own_born.get(group, self.view.born.get(group, 0))

    def address_of(self, node: str) -> str:
        addresses, reached_at = self.config.addresses_of(node, self.view), self._reached_at.get(node, "")
        return reached_at if reached_at in addresses else addresses[0]

    def epoch(self, group: int) -> int | None:
        """That of the group's leader, if it has been heard lately."""
        return epoch(self._leaders[group][0]) if self.leader(group) else None

    def hurry(self, node: str) -> None:
        """The node has just reached this process. An older dial may be waiting on what it was before."""
        for key in sorted(self._dialers.keys() - self.links.keys()):
            if key[1] == node and monotonic() - self._dialled_at.get(key, math.inf) > STUCK_S:
                self._dialers[key].cancel()
                self._dialled_at[key] = monotonic()
                self._dialers[key] = asyncio.create_task(self._keep(*key))

    def leader(self, group: int) -> Link | None:
        """The link to the group's leader, if it has been heard lately."""
        _, link = self._leaders.get(group, (0, None))
        return link if link and monotonic() - link.heard < self._silent_s(link) else None

    @property
    def asked_s(self) -> float:
        """How much longer others should wait for this process: it keeps stalling, or a shard is strained."""
        return max(
            [self.stalls.asked_s, *(self._strains.get(link, 0.0) for _, link in self._leaders.values())]
        )

    def is_led(self) -> bool:
        """Whether any group's leader is in touch, if only through a follower."""
        now, links = monotonic(), (link for _, link in self._leaders.values())
        is_heard = any(now - link.heard < self._silent_s(link) - self._leeway_s(link) for link in links)
        return is_heard or now - self._relayed_at < IDLE_SILENT_S

    async def call(self, group: int, call: Any, reply: Any = Raw, patience: float = 0.15) -> Any:
        """Ask the group's leader, once. Unavailable if none appears in time, or it is lost meanwhile."""
        try:
            if (link := self.leader(group)) is None:
                async with asyncio.timeout(patience):
                    while (link := self.leader(group)) is None:
                        self._elected.clear()
                        await self._elected.wait()
            calls = self._calls.setdefault(link, set())
            async with asyncio.timeout(None) as timeout:
                calls.add(timeout)
                try:
                    return await link.call(call, reply)
                finally:
                    calls.discard(timeout)
        except TimeoutError:
            what = "the catalog" if group == CATALOG else f"shard {group}"
            jams = (f": {jam}" for link, jam in self._jams.items() if jam and link.greeting.group == group)
            raise Unavailable(
                f"node {self.config.name} reaches no leader of {what}{next(jams, '')}"
            ) from None

    async def ask_catalog(self, call: Any, reply: type[T]) -> T:
        """A watcher is spared the leader's heartbeats, so this tries each of the catalog's replicas."""
        for link in [link for (group, _), link in self.links.items() if group == CATALOG]:
            with contextlib.suppress(Unavailable, TimeoutError):
                answer: T = await asyncio.wait_for(link.call(call, reply), ANSWER_S)
                return answer
        raise Unavailable("the catalog has no leader")

    def accept(self, link: Link) -> None:
        if cause := outdated(link.greeting.to, link.peer, self.view.formats):
            raise ProtocolError(cause)

    def opened(self, link: Link) -> None:
        self.links[link.greeting.group, link.greeting.to] = link
        if self.recoveries.all:
            link.send(Recoveries(self.recoveries.all))
        self.on_opened(link.greeting.group, link)

    def closed(self, link: Link) -> None:
        group = link.greeting.group
        del self.links[group, link.greeting.to]
        self._jams.pop(link, None)
        self._strains.pop(link, None)
        self._polling.discard(link)
        self._depose(group, link)
        self.on_closed(group, link)

    def notice(self, link: Link, message: _Notice) -> None:
        group = link.greeting.group
        if isinstance(message, Lead):
            self._jams[link], self._strains[link] = message.jam, message.strain_s
            if message.term and monotonic() - link.sent > ECHO_S:
                link.beat()
        if isinstance(message, NewView):
            self.learn(message.view)
        elif isinstance(message, Revoked):
            self._hear_revoked(message.tokens)
        elif isinstance(message, Recoveries):
            self.hear_of(message.known)
        elif isinstance(message, Probe):
            link.send(message)
            if message.heard:
                self._relayed_at = monotonic()
        elif not isinstance(message, Lead):
            if isinstance(message, Update):
                if not self.recoveries.may_follow(group, message.session[0]):
                    return
                (self._polling.add if message.stand_by else self._polling.discard)(link)
            self.on_notice(group, link, message)
        elif not (message.leading and self.recoveries.may_follow(group, message.term)):
            self._depose(group, link)
        else:
            term, old = self._leaders.get(group, (-1, link))
            if message.term >= term or self.leader(group) is None:
                if old is not link:
                    self._abandon(old)
                    self.on_succession(link, old)
                self._leaders[group] = message.term, link
                self._note_rest(group, message.resting)
                self._elected.set()

    def _hear_revoked(self, tokens: dict[str, int]) -> None:
        for id, version in tokens.items():
            if epoch(version) < epoch(self.view.version) or version == _ANY_VERSION:
                self._keep_revoked({id}.difference(self.view.revoked))
            elif not self.recoveries.refuses(CATALOG, version):
                self._revoked[id] = max(version, self._revoked.get(id, 0))
        self.learn(self.view)

    def _keep_revoked(self, ids: set[str]) -> None:
        """A recovery lost these. But a view on trial may be foreign, and a node may be all that is left."""
        for id in ids if self.config.requires_checksum else ():
            if not id.startswith("node-"):
                self._revoked[id] = _ANY_VERSION
                self._unmerged.add(id)

    def _settle_recoveries(self) -> None:
        is_due = self._unmerged or (self.recoveries.all and self.recoveries.uncleared)
        if (
            is_due
            and self._role in ("front", "watcher")
            and (self._settling is None or self._settling.done())
        ):
            self._settling = asyncio.create_task(self._ask_of_recoveries(self.recoveries.uncleared))

    async def _ask_of_recoveries(self, uncleared: list[Recovery]) -> None:
        """Has the catalog revoke what a recovery lost, and then say whether its own token is good."""
        with contextlib.suppress(TallyhouseError):
            for id in sorted(self._unmerged):
                await self.ask_catalog(RevokeToken(id=id), NoneType)
                self._unmerged.discard(id)
            view = await self.ask_catalog(ReadView(), View)
            good = [each for each in uncleared if each.author not in view.revoked]
            self.hear_of([replace(each, cleared_in=epoch(view.version)) for each in good])

    def _slack_s(self) -> float:
        """How much longer it can go between looks, as it can while every shard rests."""
        shards = range(CATALOG + 1, len(self.view.groups))
        if self._role not in _LOOK_S:
            return PROBE_S
        return IDLE_BEAT_S - _LOOK_S[self._role] if self._resting.issuperset(shards) else 0.0

    def _mind_leaders(self, awake: float, now: float) -> None:
        """Calls stay with a silent leader while they could only wait for another. It may just be slow."""
        for link in list(self._calls):
            if now - max(link.heard, awake) > self._silent_s(link) + UNLED_S:
                self._abandon(link)
        for _, link in self._leaders.values() if self._role == "gateway" else ():
            silent_s = now - max(link.heard, awake) - self._leeway_s(link)
            if link.greeting.group != CATALOG and silent_s > DEAF_S + self.stalls.extra_s:
                link.send(Deaf())

    def _mind_cuts(self, now: float) -> None:
        """A frozen peer's kernel acknowledges what it is sent, so only a cut link is dialled afresh."""
        unled = {group for group, _ in self.links if self._role != "replica" and not self.leader(group)}
        for (group, _), link in list(self.links.items()):
            if now - link.heard > QUIET_S and link.resends >= MOST_RESENDS:
                link.close()
            elif group in unled and now - max(link.heard, link.sent) > IDLE_BEAT_S:
                link.beat()  # for the kernel to find out with

    def _probe(self, awake: float, now: float) -> None:
        for link in list(self.links.values()):
            if now - link.sent > PROBE_S / 2:
                link.beat()
            if now - max(link.heard, awake) > DEAD_S:
                link.close()

    def _follow_watcher(self) -> None:
        """The catalog may have left all the nodes that this process knows. Then the watcher is told of it."""
        if any(group == CATALOG for group, _ in self._dialers.keys() - self.links.keys()):
            self.learn(self.config.view())

    def _note_tokens(self, now: float) -> None:
        """Tells the catalog which are in use. After a forced recovery, it may not even list them."""
        if self._noting is None or self._noting.done():
            unlisted = self.config.accepted - self._noted if epoch(self.view.version) else set()
            if (used := self.token_use.due(now)) or unlisted:
                self._noting = asyncio.create_task(self._send_tokens(unlisted, self._noted, used))

    async def _send_tokens(self, unlisted: set[Token], noted: set[Token], used: set[str]) -> None:
        infos = [TokenInfo(**token._asdict(), note="found in use after a recovery") for token in unlisted]
        with contextlib.suppress(TallyhouseError):
            if infos:
                await self.call(CATALOG, NoteTokens(tokens=infos))
                noted |= unlisted
            if used:
                await self.call(CATALOG, NoteUse(ids=sorted(used), time=time()))
                self.token_use.note_reported(used)

    def _note_rest(self, group: int, is_resting: bool) -> None:
        if is_resting:
            self._resting.add(group)
        elif group in self._resting:
            self._resting.remove(group)
            self._looks.wake()

    def _silent_s(self, link: Link) -> float:
        group = link.greeting.group
        idle = self._role == "gateway" or group == CATALOG or group in self._resting
        extra_s = max(self.stalls.extra_s, 0.0 if idle else self._strains.get(link, 0.0))
        return (IDLE_SILENT_S if idle else LEAD_SILENT_S) + extra_s + self._leeway_s(link)

    def _leeway_s(self, link: Link) -> float:
        return LONGEST_POLL_S if link in self._polling else 0.0

    def _depose(self, group: int, link: Link) -> None:
        self._abandon(link)
        if self._leaders.get(group, (0, None))[1] is link:
            del self._leaders[group]

    def _abandon(self, link: Link) -> None:
        for timeout in self._calls.pop(link, ()):
            timeout.reschedule(0)

    def _redial(self) -> None:
        every = range(len(self.view.groups))
        groups = {"watcher": [CATALOG], "replica": {CATALOG, self._index}}.get(self._role, every)
        wanted = {(group, node) for group in groups if group in every for node in self.view.holders(group)}
        if self._role == "replica":
            wanted.discard((self._index, self.config.name))
        aims = {key: self._aim_at(*key) for key in wanted}
        for key in sorted(key for key in self._dialers if self._aims[key] != aims.get(key)):
            self._dialers.pop(key).cancel()
        self._aims = aims
        self.obstacles = {node: why for node, why in self.obstacles.items() if node in self.view.nodes}
        for key in sorted(wanted - self._dialers.keys()):
            self._dialers[key] = asyncio.create_task(self._keep(*key))

    def _aim_at(self, group: int, node: str) -> _Aim:
        info = self.view.nodes.get(node)
        return _Aim(self.config.addresses_of(node, self.view), self.born(group), info.joined if info else 0)

    async def _keep(self, group: int, node: str) -> None:
        role = "watcher" if self._role == "replica" and group != self._index else self._role
        config, (addresses, born, joined) = self.config, self._aims[group, node]
        greeting = Greeting(
            token=config.node_token,
            role=role,
            node=config.name,
            index=self._index,
            to=node,
            group=group,
            born=born,
            joined=(config.settings.joined, joined),
        )
        untried: list[str] = []
        while True:
            untried = untried or sorted(addresses, key=lambda each: each != self._reached_at.get(node))
            address = untried.pop(0)
            self._dialled_at[group, node] = monotonic()
            try:
                link = await dial(endpoint(address, REPLICA_PORT), config.client_tls(), greeting, self, group)
                self.obstacles.pop(node, None)
                self._reached_at[node], untried = address, []
                with contextlib.closing(link):
                    await asyncio.shield(link.ended)
            except TallyhouseError as error:
                self._note_failure(node, error)
            await asyncio.sleep(REDIAL_S)

    def _note_failure(self, node: str, error: TallyhouseError) -> None:
        """A node that is merely down is no news, but a refusal, a bad certificate or a bad name is."""
        if _PREAMBLE_AS_FRAME in str(error):
            obstacle = f"incompatible versions: it runs an older release than node {self.config.name}"
        elif not isinstance(error, Unavailable):
            obstacle = f"it refuses node {self.config.name}: {error}"
        elif isinstance(error.__cause__, ssl.SSLError | socket.gaierror):
            obstacle = f"node {self.config.name} cannot link to it: {reason_for(error.__cause__)}"
        else:
            self.obstacles.pop(node, None)
            return
        self.obstacles[node] = obstacle
        if monotonic() - self._complained_at.get(node, -math.inf) > COMPLAINT_GAP_S:
            self._complained_at[node] = monotonic()
            log.warning("no link to node %s: %s", node, obstacle)
