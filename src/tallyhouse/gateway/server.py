"""A gateway's process: its worker sockets and its links to replicas, around the pure core."""

import asyncio
import itertools
import logging
import math
import os
import random
from collections.abc import Callable
from functools import cache
from time import monotonic, process_time
from typing import Any, cast

import numpy as np

from tallyhouse.cluster.mesh import PROBE_S, Mesh
from tallyhouse.cluster.tasks import linger, next_beat, running
from tallyhouse.config.node import NodeConfig
from tallyhouse.config.tokens import id_of
from tallyhouse.errors import TallyhouseError
from tallyhouse.gateway.core import Gateway
from tallyhouse.gateway.crowding import MORE_GATEWAYS, Crowding
from tallyhouse.gateway.presence.rebalancer import EMPTY_S
from tallyhouse.gateway.results import ResultQueue
from tallyhouse.liveness.listing import LATE_S
from tallyhouse.model.outcome import Code
from tallyhouse.model.view import CATALOG, WORKER_PORT, View
from tallyhouse.periods import EARLY_S, next_multiple
from tallyhouse.stalls import STALL_S
from tallyhouse.timers import GATEWAY_SILENT_S
from tallyhouse.wire.calls import Recall
from tallyhouse.wire.census import CENSUS_S
from tallyhouse.wire.mesh import IDLE_BEAT_S, Slow, Update, WorkerCounts
from tallyhouse.wire.transport.link import Link
from tallyhouse.wire.transport.sockets import Sockets, listen_tcp

BUSY_READS = 16  # in one step, after which there are sure to be more
ADRIFT_LOOKS = 4  # in a row with no leader, after which workers are sent elsewhere
HANDSHAKE_SLICE_S = 0.002  # between turns of the loop, in which updates are read
RECALL_S = 5.0  # for a follower's answer

log = logging.getLogger(__name__)


@cache
def _warn_once(limit: str) -> None:
    log.warning(
        "the gateway turns workers away: it is near its limit on %s; add gateways, or raise that", limit
    )


class Server:
    def __init__(self, config: NodeConfig, index: int, siblings: int | None = None) -> None:
        """`siblings` is how many gateways the node runs, if that is not yet all that it may."""
        self._config, self._siblings = config, siblings or config.gateways
        self._crowding = Crowding()
        self.mesh = Mesh(config, "gateway", index)
        self.mesh.on_view, self.mesh.on_notice, self.mesh.on_closed = self._view, self._notice, self._closed
        self.core = Gateway(config.name, config.secret, self._authorize, random.SystemRandom())
        connections, self.mesh.stalls = self.core.connections, self.core.stalls
        self.mesh.token_use.connected = lambda: map(id_of, connections.tokens())
        self.mesh.on_succession = lambda _, former: self.core.standbys.note_deposed(former.greeting.to)
        listener = listen_tcp(config.listen(WORKER_PORT), shared=True)
        self.sockets = Sockets(
            listener, config.server_tls, self.core.numbers, connections.connect, connections.close_all
        )
        connections.room.most["open files"] = self.sockets.room
        connections.room.on_refusal = _warn_once
        self.stopping = False
        self._links: dict[int, Link] = {}  # where each shard's session came from
        self._unled = 0  # looks in a row
        self._admitted_at = -math.inf  # when leaders were last told of a stall
        self._census_at = 0.0
        self._census_links: set[Link] = set()  # that had the last one
        self._turns = itertools.count()  # among a shard's followers
        self._wake = asyncio.Event()  # a step is wanted
        self._stir = asyncio.Event()  # its time may have come, or changed
        self._view(self.mesh.view)

    async def pump(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            if LATE_S < monotonic() - self._census_at < GATEWAY_SILENT_S:
                self._send_census()  # catching up takes long, and the count must not take us for frozen
            began, reads = self._step()
            if monotonic() >= self._census_at - EARLY_S:
                self._census_at = next_multiple(CENSUS_S, monotonic())
                self._send_census()
            self.sockets.shake_hands()
            if await self._sleep(self._rest_until, began):
                continue
            pause = self.core.next_step(began) - monotonic()
            await self._sleep(self.core.next_step, began)
            idle = min(self.core.wake_at, self._census_at) - monotonic()
            if self._wake.is_set() or reads > BUSY_READS or (idle <= 0 and pause >= 0.001):
                continue
            timer = loop.call_later(0.001 if self.sockets.busy else max(0.001, idle), self._wake.set)
            self.sockets.watch(self._wake.set)
            await self._wake.wait()
            self.sockets.watch(None)
            timer.cancel()

    def _rest_until(self, began: float) -> float | None:
        return None if self.sockets.busy else self.core.rest_until(began)

    async def _sleep(self, end_of: Callable[[float], float | None], began: float) -> bool:
        """Each update may move the end, or call the sleep off. Returns whether it reached the end.

        TLS handshakes get this time, since any in a step would hold up the results that it has read.
        """
        loop = asyncio.get_running_loop()
        while (end := end_of(began)) and end - monotonic() >= 0.001:
            if self.sockets.has_handshakes:
                self.sockets.shake_hands(min(end, monotonic() + HANDSHAKE_SLICE_S))
                await asyncio.sleep(0)
                continue
            self._stir.clear()
            timer = loop.call_later(end - monotonic(), self._stir.set)
            await self._stir.wait()
            timer.cancel()
        if end:
            await asyncio.sleep(0)
        return bool(end)

    def _ask_for_siblings(self) -> None:
        core = self.core
        workers = len(core.roster.hellos)
        cheap = len(core.relays.hellos) + (core.relays.carried if self._config.server_tls() else workers)
        if self._crowding.is_crowded(
            len(core.connections.streams) - cheap, workers, process_time(), monotonic()
        ):
            self._siblings = self._config.gateways
            os.kill(os.getppid(), MORE_GATEWAYS)

    async def mind_leaders(self) -> None:
        while True:
            before = monotonic()
            await next_beat(CENSUS_S)
            if self.mesh.stalls.frozen_at(monotonic()) < before:  # or the links have yet to be read
                self.open_or_close()
            if self._siblings < self._config.gateways:
                self._ask_for_siblings()

    async def recall(self) -> None:
        """Results too old for a shard's memory get their outcomes from its history."""
        while True:
            queues = [
                (shard, each.results)
                for shard, each in self.core.sessions.items()
                if each.results.has_retired
            ]
            await asyncio.gather(*(self._recall(shard, results) for shard, results in queues))
            await (asyncio.sleep(0.01) if queues else next_beat(IDLE_BEAT_S))

    def open_or_close(self) -> None:
        self.core.recovered = [group for group in range(len(self.mesh.view.groups)) if self.mesh.epoch(group)]
        self._unled = 0 if self.mesh.is_led() else self._unled + 1
        name, rebalancer = self._config.name, self.core.rebalancer
        node = self.mesh.view.nodes.get(name)
        if self.stopping or node is None or node.leaving:
            rebalancer.close_up(f"node {name} is shutting down", at_once=False)
        else:
            looks = ADRIFT_LOOKS + self.mesh.stalls.extra_s // CENSUS_S
            is_adrift = self._unled >= looks or bool(self._unled and self.core.connections.shut)
            rebalancer.close_up(f"node {name} reaches no leader" if is_adrift else "", at_once=True)

    def _step(self) -> tuple[float, int]:
        """Returns when it began, and how many connections it read."""
        core, sockets = self.core, self.sockets
        core.greet_crowds(monotonic())
        now = monotonic()
        self._wake.clear()
        self.mesh.stalls.look(now)
        core.relays.stalled_s = self.mesh.stalls.extra_s
        sockets.is_stalling = bool(core.relays.stalled_s)
        self._write()  # a refusal made between steps must not reach its number's next owner
        reads = sockets.read(now)
        core.queued_since = sockets.queued_since(now, core.awaited_s)
        core.unwelcomed = sockets.unwelcomed
        core.receive(reads, monotonic())
        for shard, report in core.step_lazily(now):
            self._links[shard].send(report)
        core.send(monotonic(), sockets.backlogged)
        self._admit_stall()
        self._write()
        self._admit_stall()
        core.stalls.slack_s = core.slack_s
        return now, len(reads)

    def _admit_stall(self) -> None:
        """Workers stay while they are written to, so leaders must not have heard from us much earlier."""
        if (stalled_at := self.core.stalls.stalled_at(monotonic())) > self._admitted_at + STALL_S:
            self._admitted_at = stalled_at
            for (group, _), link in self.mesh.links.items():
                if group != CATALOG:
                    link.send(Slow())

    def _send_census(self) -> None:
        """From the pump, since a timer of its own would wait several steps of a starved gateway."""
        census = self.core.census(monotonic())
        census.siblings, census.is_starved = self._siblings, self.mesh.stalls.is_starved
        links = [link for (group, _), link in self.mesh.links.items() if group == CATALOG]
        for link in links:
            link.send(census if link in self._census_links else self.core.census_taker.for_new_link(census))
        self._census_links = set(links)

    def _write(self) -> None:
        sockets = self.sockets
        writes, drops = self.core.take_writes()
        for spans in writes:
            sockets.write(spans)
        for connection in drops:
            sockets.close(connection)

    async def _recall(self, shard: int, results: ResultQueue) -> None:
        if (batch := results.take_retired()) and len(batch[0]):
            outcomes = np.full(len(batch[0]), Code.RETIRED, "<u4")
            recall = Recall(rows=batch[0].tobytes(), epoch=self.core.sessions[shard].epochs.latest)
            try:
                outcomes = np.frombuffer(await self._ask(shard, recall), "<u4")
            except (TallyhouseError, TimeoutError):
                await asyncio.sleep(0.1)
            results.answer(batch, outcomes)

    async def _ask(self, shard: int, recall: Recall) -> bytes:
        """Any replica has the history, so a gateway that is cut off from the leader asks another."""
        links = [link for (group, _), link in self.mesh.links.items() if group == shard]
        links = [link for link in links if link.heard > monotonic() - 2 * PROBE_S]
        if self.mesh.leader(shard) or not links:
            return cast(bytes, await self.mesh.call(shard, recall, bytes))
        async with asyncio.timeout(RECALL_S):
            return cast(bytes, await links[next(self._turns) % len(links)].call(recall, bytes))

    def _authorize(self, token: str) -> None:
        self._config.authorize(token, self.mesh.view, "worker")

    def _view(self, view: View) -> None:
        self.core.rebalancer.slowness = view.slowness
        self.core.connections.set_nodes(
            {name: node.address for name, node in view.nodes.items() if not node.leaving},
            view.replaced,
            bool(self._config.store(view)),
        )

    def _notice(self, group: int, link: Link, notice: Any) -> None:
        if isinstance(notice, Update):
            self.core.update(group, notice, monotonic())
            if self.core.sessions[group].id == notice.session:
                self._links[group] = link
            self._wake.set()
            self._stir.set()
        elif isinstance(notice, WorkerCounts):
            if self.core.is_steady(monotonic()):  # or this may have lain unread
                serving = dict.fromkeys(notice.nodes, monotonic() - GATEWAY_SILENT_S)
                self.core.hear_of(group, serving)
            self.core.rebalancer.balance(notice.nodes, notice.zones)
            self.core.standbys.note_nodes(notice.nodes, monotonic())
            self.core.standbys.even_out(notice.nodes, notice.relays, monotonic())

    def _closed(self, group: int, link: Link) -> None:
        if self._links.get(group) is link:
            self.core.lose(group)


async def main(config: NodeConfig, stop: asyncio.Event, index: int, siblings: int | None = None) -> None:
    server = Server(config, index, siblings)
    async with running(server.mesh.run(), server.pump(), server.mind_leaders(), server.recall()):
        await stop.wait()
        server.stopping = True
        server.sockets.stop_listening()
        server.open_or_close()
        core = server.core
        await linger(lambda: core.roster.hellos or core.leases.has_any_in_transit(monotonic()), 2 * EMPTY_S)
