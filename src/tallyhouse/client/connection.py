"""Gets a call answered by whichever node can answer it.

Every call is safe to repeat (see wire/api.py), so this may send one to several nodes in turn. A call moves
when its node refuses it as `Unavailable`, or falls silent while another node is still heard. A node beats
while it works on a call, so a slow call is not a silent one. Only the caller's deadline ends the attempts.

Moving a call adds load, so the patience for a silence doubles at each move, and grows for all calls when
a node that was given up turns out to have been only slow.
"""

import asyncio
import contextlib
import math
import random
from collections import Counter
from collections.abc import Callable
from functools import cached_property
from time import monotonic
from typing import Any, NamedTuple

from tallyhouse import rerun
from tallyhouse.config.profile import Profile
from tallyhouse.errors import Invalid, NotFound, TallyhouseError, Unavailable
from tallyhouse.model.view import BALANCER_TRIES, FRONT_PORT, balancer_of, endpoint, still_listed
from tallyhouse.transfers.store import Nodes
from tallyhouse.wire.api import (
    BUSY_BEAT_S,
    IDLE_BEAT_S,
    SILENT_S,
    UNSEEN,
    ClusterInfo,
    DescribeCluster,
    Forward,
    NewLeader,
    OpenJob,
    Stalling,
)
from tallyhouse.wire.calls import Call
from tallyhouse.wire.recoveries import MOST_PROOFS, Proofs
from tallyhouse.wire.transport.link import Greeting, Handler, Link, dial
from tallyhouse.wire.transport.proxy import Proxy, proxy_for

LINKS = 3  # one in use, and the rest on standby
TICK_S = 0.02
REDIAL_S = 0.1
DEAD_S = 5.0  # after this much silence a link is dialled afresh, rather than left to TCP's backoff
CUT_S = 0.5  # and after this much if the kernel has resent in vain
MOST_RESENDS = 2  # so often
LEARN_S = 1.0
DEPOSED_SILENT_S = 2 * BUSY_BEAT_S  # the patience with a node that has lost a shard by its silence
HELD_S = 1.0  # a front that beat for this long after a call came was not too busy for it
MOST_LENIENCE_S = 0.6  # of extra patience, after fronts that were given up turned out to be only slow
LENIENCE_FADE = 0.1  # seconds lost each second
COMPANY_S = 0.2
STALL_S = 1.0  # for longer than this without a tick, the program was suspended or its loop was blocked.
STALL_COST_S = 0.25  # Only so much of that time counts against a deadline.
PROMPT_RETRIES = 3
PAUSE_S = (0.01, 0.05)
_READS = (
    "Read",
    "Describe",
    "Find",
    "Count",
    "List",
    "All",
)  # how the names begin of calls that change nothing

_held: list[object] = []  # tasks that wait for ever, whose `finally` the collector would run


class Deadline:
    """When to give up on an operation of one or more calls, and what last went wrong."""

    def __init__(self, timeout: float | None, what: str, clock: Callable[[], float]) -> None:
        self.timeout = math.inf if timeout is None else timeout
        self.cause = self._stated = ""
        self._at = clock() + self.timeout
        self._what, self._clock = what, clock

    @property
    def remaining(self) -> float:
        return self._at - self._clock()

    @property
    def wait_s(self) -> float | None:
        """After which it must be looked at again."""
        return None if self.timeout == math.inf else self.remaining

    def limit(self) -> asyncio.Timeout:
        return asyncio.timeout(self.wait_s)

    def excuse(self, seconds: float) -> None:
        """For time that went on the caller's own work, such as an upload."""
        self._at += seconds

    def note(self, cause: str, is_stated: bool = False) -> None:
        """What a node has stated is worth more than a silence or a lost link, which are only added to it."""
        if is_stated or not self.cause:
            self._stated = cause if is_stated else ""
        self.cause = cause if is_stated or not self._stated else f"{self._stated}; then {cause}"

    def error(self) -> TimeoutError:
        return TimeoutError(f"{self._what} within {self.timeout:g} s" + (self.cause and f": {self.cause}"))


class _Attempt(NamedTuple):
    sent: float
    patience_s: float


class _Peer:
    """An open link to one node's front, and the calls in flight on it."""

    def __init__(self, node: str, link: Link, handshake_s: float) -> None:
        self.node = node
        self.link = link
        self.info: ClusterInfo | None = None  # as the node that was reached gave it
        self.silent_s = SILENT_S + handshake_s / 2  # a handshake takes two or three round trips
        self.attempts: dict[asyncio.Timeout, _Attempt] = {}
        self.left = 0.0  # when a call last gave up on it
        self.deposed_at = -math.inf  # when another node said that it had lost a shard
        self.silent_since: float | None = None  # when it was last heard before that, until it is heard again

    @property
    def suspect(self) -> bool:
        return self.link.heard < self.left

    async def time_a_call(self) -> None:
        """The handshake may have waited for a node that was frozen or starting, and so overstate the way."""
        began = monotonic()
        with contextlib.suppress(TallyhouseError):
            self.info = await self.link.call(DescribeCluster(follow=True), ClusterInfo)
            self.silent_s = min(self.silent_s, SILENT_S + monotonic() - began)


class Connection(Handler):
    """Keeps links to a few nodes, in random order. A node that fails a call goes to the back.

    A call for a shard goes first to its leader's node. That saves a hop, and no other node's loss delays it.
    Behind a load balancer, each link has a name of its own for the one address, and reaches any node.
    """

    notices = NewLeader | Stalling | Proofs

    def __init__(
        self, profile: Profile, node: str | None, timeout: float | None, store_above: int | None = None
    ) -> None:
        if node is not None and node not in profile.nodes:
            raise NotFound(f"the profile has no node {node!r}; it has {', '.join(profile.nodes)}")
        self.timeout, self.store_above = timeout, store_above
        self.pinned = node is not None
        self._addresses = dict(profile.nodes) if node is None else {node: profile.nodes[node]}
        self._given = set(self._addresses)
        self._may_be_balanced = node is None and len(profile.nodes) == 1
        self._is_balanced: bool | None = None if self._may_be_balanced else False  # None until a node says
        self._twins: Counter[str] = Counter()  # dials in a row that reached a node which had a link already
        self._order = random.sample(list(self._addresses), len(self._addresses))
        self._profile, self._tls = profile, profile.tls()
        self._peers: dict[str, _Peer] = {}
        self._dialers: dict[str, asyncio.Task[None]] = {}
        self._failures: dict[str, TallyhouseError] = {}  # why each node's last dial failed
        self._leaders: dict[int, str] = {}  # by shard
        self._proofs: list[bytes] = []  # of forced recoveries, so that no node serves it what one abandoned
        self._changed = asyncio.Event()
        self._company = asyncio.Event()
        self._company.set()
        self._closed, self._loop = False, asyncio.get_running_loop()
        self._lenience_s = 0.0
        self._looked_at, self._stalled_s = monotonic(), 0.0
        self._redial()
        self._tasks = [asyncio.create_task(self._watch()), asyncio.create_task(self._learn())]

    async def close(self) -> None:
        self._closed = True
        self._changed.set()
        tasks = [*self._tasks, *self._dialers.values()]
        for task in tasks:
            task.cancel()
        if self._loop is asyncio.get_running_loop():
            await asyncio.wait(tasks)

    @cached_property
    def nodes(self) -> Nodes:
        """For calls about the store, from any thread."""
        return Nodes.of(self._profile, lambda: self._addresses)

    def deadline(self, timeout: float | None, what: str = "the cluster did not answer") -> Deadline:
        return Deadline(timeout, what, self._clock)

    def _clock(self) -> float:
        """It stands still while this program cannot read its replies, as after Ctrl-Z."""
        now = monotonic()
        if now - self._looked_at > STALL_S:
            self._stalled_s += now - self._looked_at - STALL_COST_S
        self._looked_at = now
        return now - self._stalled_s

    async def call(
        self, call: Call | Callable[[], Call], reply: Any, deadline: Deadline | None = None
    ) -> Any:
        """The reply, from the first node that has one. A function makes the call afresh for each attempt."""
        deadline = deadline or self.deadline(self.timeout)
        failures = silences = 0
        if self._loop is not asyncio.get_running_loop():
            raise Invalid("an async client belongs to the event loop in which it connected: connect again")
        if rerun.current:
            call = await _guarded(rerun.current, call)
        if self._tasks[0].cancelling() and not self._closed:
            return await self._call_at_exit(call, reply, deadline)
        while True:
            peer = self._at_leader(call) or self._best() or await self._wait_for_peer(deadline)
            sent = monotonic()
            try:
                async with deadline.limit() as limit:
                    # Patience doubles, so that fronts that are all slow cannot keep a call moving for ever.
                    peer.attempts[limit] = _Attempt(sent, peer.silent_s * 2**silences)
                    try:
                        return await peer.link.call(call() if callable(call) else call, reply)
                    finally:
                        peer.attempts.pop(limit, None)
            except Unavailable as error:
                deadline.note(f"node {peer.node}: {error}", is_stated=peer.link.open)
                self._demote(peer.node)
            except TimeoutError:
                if peer.suspect:
                    deadline.note(f"node {peer.node} went silent")
                    silences += 1
            if peer.link.heard - sent > HELD_S:
                failures = silences = 0
            failures += 1
            if failures > PROMPT_RETRIES:
                await asyncio.sleep(min(random.uniform(*PAUSE_S), deadline.remaining))
            if deadline.remaining <= 0:
                raise deadline.error()

    async def _call_at_exit(self, call: Call | Callable[[], Call], reply: Any, deadline: Deadline) -> Any:
        """As `asyncio.run` ends it cancels the tasks that hold the links, but a cleanup may need one."""
        spare = Connection(self._profile, self._order[0] if self.pinned else None, self.timeout)
        try:
            return await spare.call(call, reply, deadline)
        finally:
            await spare.close()

    async def company(self) -> None:
        """Wait for a moment that other unhurried calls wait for too, so that a node takes them together."""
        if self._company.is_set():
            self._company.clear()
            asyncio.get_running_loop().call_later(COMPANY_S, self._company.set)
        await self._company.wait()

    def notice(self, link: Link, message: NewLeader | Stalling | Proofs) -> None:
        if isinstance(message, Proofs):
            if news := [each for each in message.signed if each not in self._proofs]:
                self._proofs = (self._proofs + news)[-MOST_PROOFS:]
                for peer in self._open_peers():
                    peer.link.send(Proofs(news))
            return
        if isinstance(message, Stalling):
            self._lenience_s = max(self._lenience_s, min(MOST_LENIENCE_S, message.seconds))
            return
        if self._leaders:
            self._leaders[message.shard] = message.node
        for peer in self._peers.values():
            if peer.info and peer.info.node == message.former:
                peer.deposed_at = monotonic()

    def _open_peers(self) -> list[_Peer]:
        peers = sorted(self._peers.values(), key=lambda peer: (peer.suspect, self._order.index(peer.node)))
        return [peer for peer in peers if peer.link.open]

    def _best(self) -> _Peer | None:
        return next(iter(self._open_peers()), None)

    def _at_leader(self, call: object) -> _Peer | None:
        peer = self._peers.get(self._leaders.get(call.shard, "")) if isinstance(call, Forward) else None
        return peer if peer and peer.link.open and not peer.suspect else None

    async def _wait_for_peer(self, deadline: Deadline) -> _Peer:
        while (peer := self._best()) is None:
            self._check_welcome()
            if deadline.remaining <= 0:
                causes = [f"node {node}: {error}" for node, error in sorted(self._failures.items())]
                deadline.note("; ".join(causes[:LINKS]) or "no node finished the greeting")
                raise deadline.error()
            self._changed.clear()
            with contextlib.suppress(TimeoutError):
                async with deadline.limit():
                    await self._changed.wait()
        return peer

    def _check_welcome(self) -> None:
        """One refusal may come from another cluster's node at an old address, so it takes two."""
        if self._closed:
            raise Invalid("this client is closed")
        refusals = [error for error in self._failures.values() if not isinstance(error, Unavailable)]
        if len(refusals) >= min(2, len(self._order)):
            raise type(refusals[0])(*refusals[0].args)

    def _demote(self, node: str) -> None:
        self._leaders = {shard: leader for shard, leader in self._leaders.items() if leader != node}
        if node in self._order:
            self._order.remove(node)
            self._order.append(node)

    def _redial(self) -> None:
        wanted = self._order[:LINKS]
        for node in wanted:
            if node not in self._dialers:
                self._dialers[node] = asyncio.create_task(self._hold(node))
        for peer in self._peers.values():
            if peer.node not in wanted and not peer.attempts and len(self._open_peers()) > LINKS:
                peer.link.close()

    async def _hold(self, node: str) -> None:
        """Dial a node, and offer its link to calls for as long as it lasts."""
        began = monotonic()
        try:
            address = self._addresses[node]
            if not self._profile.may_dial(address):
                raise Unavailable(f"{address} is another machine, and the profile does not set `tls`")
            where = endpoint(address, FRONT_PORT)
            is_any = self._may_be_balanced and (self._is_balanced or node in self._profile.nodes)
            greeting = Greeting(token=self._profile.token, to="" if is_any else node)
            link = await dial(where, self._tls, greeting, self, None, self._proxy_for(where))
        except TallyhouseError as error:
            self._failures[node] = error
        else:
            self._failures.pop(node, None)
            if self._proofs:
                link.send(Proofs(self._proofs))
            peer = self._peers[node] = _Peer(node, link, monotonic() - began)
            self._changed.set()
            with contextlib.closing(link):
                await peer.time_a_call()
                if not self._is_twin(peer):
                    await asyncio.shield(link.ended)
            del self._peers[node]
        self._changed.set()
        self._demote(node)
        await asyncio.sleep(REDIAL_S * random.uniform(1, 3))
        del self._dialers[node]

    def _proxy_for(self, where: tuple[str, int]) -> Proxy | None:
        try:
            return proxy_for(*where) if self._tls else None
        except OSError as error:
            raise Invalid(str(error)) from None

    def _is_twin(self, peer: _Peer) -> bool:
        """Whether to try for another node. Links to one node would all fall silent together."""
        if not (self._is_balanced and peer.info):
            return False
        reached = {each.info.node for each in self._open_peers() if each.info and each is not peer}
        is_twin = peer.info.node in reached and not reached.issuperset(peer.info.nodes)
        tries = self._twins[peer.node]
        self._twins[peer.node] = tries + 1 if is_twin and tries < BALANCER_TRIES else 0
        return bool(self._twins[peer.node])

    async def _watch(self) -> None:
        ticked = awake = beaten = monotonic()
        while True:
            await asyncio.sleep(TICK_S)
            self._clock()
            now = monotonic()
            if now - ticked > SILENT_S / 2:
                awake = now  # after a stall of our own, silence proves nothing
            self._lenience_s = max(0.0, self._lenience_s - LENIENCE_FADE * (now - ticked))
            ticked = now
            for peer in self._open_peers():
                self._judge(peer, max(peer.link.heard, awake), now)
            if now - beaten > IDLE_BEAT_S:
                beaten = now
                for peer in self._peers.values():
                    peer.link.beat()
            self._redial()

    def _judge(self, peer: _Peer, heard: float, now: float) -> None:
        """Move the calls that have heard nothing for too long, if there is somewhere better to go."""
        if peer.silent_since is not None and not peer.suspect:
            if peer.link.heard - peer.silent_since < HELD_S:  # moving its calls only added to the load
                self._lenience_s = min(MOST_LENIENCE_S, self._lenience_s + SILENT_S)
            peer.silent_since = None
        if now - heard > DEAD_S or (
            now - heard > CUT_S and peer.attempts and peer.link.resends >= MOST_RESENDS
        ):
            peer.link.close()
            return
        spared_s = SILENT_S - DEPOSED_SILENT_S if peer.link.heard + BUSY_BEAT_S < peer.deposed_at else 0.0
        if now - heard > peer.silent_s + self._lenience_s - spared_s:
            overdue = [
                limit
                for limit, (sent, patience_s) in peer.attempts.items()
                if now - max(heard, sent) > patience_s - spared_s and not limit.expired()
            ]
            if overdue and now - peer.link.sent > CUT_S / 2:
                peer.link.beat()  # for the kernel to find out whether the way is cut
            if overdue:
                peer.left, peer.silent_since = now, peer.link.heard
                self._demote(peer.node)
            if not self._open_peers()[0].suspect:
                for limit in overdue:
                    limit.reschedule(0)

    async def _learn(self) -> None:
        """Follow the cluster's nodes. The profile's addresses win, as they may lead through a proxy."""
        while not self.pinned:
            with contextlib.suppress(TallyhouseError, TimeoutError):
                info: ClusterInfo = await self.call(DescribeCluster(), ClusterInfo)
                if self._is_balanced is None and (address := balancer_of(self._profile.nodes, info.nodes)):
                    self._order += [f"{self._order[0]} ({number})" for number in range(2, LINKS + 1)]
                    self._addresses, self._is_balanced = dict.fromkeys(self._order, address), True
                    return
                self._is_balanced = False
                self._leaders = info.leaders
                for node in info.nodes.keys() - self._addresses.keys():
                    self._order.insert(random.randint(0, len(self._order)), node)
                    self._addresses[node] = info.nodes[node].address
                if info.leaders:  # or else it may be a removed node, with a list from long ago
                    self._forget_others(info)
            await asyncio.sleep(LEARN_S)

    def _forget_others(self, info: ClusterInfo) -> None:
        """The nodes and addresses that it does not list."""
        self._given = set(still_listed(self._profile.nodes, info.former))
        for node in info.nodes.keys() - self._given:
            self._addresses[node] = info.nodes[node].address
        for node in self._addresses.keys() - info.nodes.keys() - self._dialers.keys() - self._given:
            self._order.remove(node)
            del self._addresses[node]
            self._failures.pop(node, None)


async def _guarded(state: rerun.Rerun, call: Call | Callable[[], Call]) -> Call | Callable[[], Call]:
    """The same call, if an isolated process may make it."""
    first = call() if callable(call) else call
    name = type(first.call if isinstance(first, Forward) else first).__name__
    only_attaches = isinstance(first, OpenJob) and first.seen == UNSEEN
    is_change = not name.startswith(_READS) and not only_attaches
    end = monotonic() + state.plan.set_up_s
    while is_change and state.is_ahead and monotonic() < end:  # it is refused only if it holds that up
        await asyncio.sleep(0.01)
    if not isinstance(first, DescribeCluster) and not state.may_call(name, is_change):
        _held.append(asyncio.current_task())
        while True:
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()
    unsent = [first]
    return (lambda: unsent.pop() if unsent else call()) if callable(call) else call
