"""One worker's life on the hub's thread: the core, given sockets, timers and runners."""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from math import inf
from random import Random
from time import monotonic
from typing import Any, NamedTuple

from msgspec.msgpack import encode

from tallyhouse.config.profile import ProfileSource, load_profile
from tallyhouse.errors import TallyhouseError, Unauthorized, Unavailable
from tallyhouse.model.outcome import FIRST_CODE, LAST_FAILURE, Code
from tallyhouse.timers import BEAT_S, MOST_PAUSE_S
from tallyhouse.wire.objects import has_references
from tallyhouse.wire.transport.tcp import is_undelivered
from tallyhouse.wire.transport.tray import Tray, offer_tray
from tallyhouse.wire.worker import Hello, Welcome
from tallyhouse.worker.carrier import Carrier, Saves
from tallyhouse.worker.confirmations import LEFT, Confirmation
from tallyhouse.worker.connecting import Connector
from tallyhouse.worker.core import NO_NOTES, WorkerCore
from tallyhouse.worker.dialer import PROBE, RELAY, Dial, Dialer, Lost, Moved, NoWelcome, untrusted
from tallyhouse.worker.drain import Drain
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.listeners import check_listener
from tallyhouse.worker.race import first_answered, race
from tallyhouse.worker.redaction import add_secret
from tallyhouse.worker.slots import Runners, Slots
from tallyhouse.worker.stored import Credentials
from tallyhouse.worker.task import LocalHost, Task, TaskNote

BEHIND_S = 1.0  # for which saves may wait for their turns without a warning
CLOSE_S = 0.2
LEAST_CLOSE_S = 0.02  # of that, which no wait for notes may take
COMPLAINT_GAP_S = 10.0
PROBE_POLL_S = 1.0


class Connection(asyncio.Protocol):
    def __init__(self, on_data: Callable[[bytes], None]) -> None:
        self.data_received = on_data  # type: ignore[method-assign, assignment]
        self.closed = asyncio.Event()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()


class Opened(NamedTuple):
    connection: Connection
    transport: asyncio.Transport
    give_up_at: float  # on its Welcome
    sock: socket.socket
    dial: Dial

    def abort(self) -> None:
        self.transport.abort()


class Session:
    def __init__(
        self,
        hub: Hub,
        source: ProfileSource,
        relay: str | None,
        hello: Hello,
        runners: Runners,
        host: LocalHost,
        report: Callable[[list[Task]], None],
    ) -> None:
        self._hub = hub
        self._loop = hub.io.loop
        self._source = source
        self._profile = load_profile(source)
        self._relay = relay
        self._runners = runners
        self._host = host
        self._report = report
        self._dialer = Dialer(self._profile.nodes, Random(), monotonic(), relay)
        self._connector = Connector(self._loop, self._dialer)
        self._core = WorkerCore(hello, self._welcomed)
        self._slots = Slots(self._loop, self._core, runners, Carrier(hub), host, self._follow, self._complain)
        self._saves = Saves(hub, self._core, host, self._tell_and_follow)
        self._transport: asyncio.Transport | None = None
        self._left_open: asyncio.Transport | None = None  # see `_move`
        self._tray: Tray | None = None
        self._connection = Connection(self._receive)
        self._timer: asyncio.Handle | None = None
        self._timer_at = inf
        self._checked_at = -inf
        self._leaving = asyncio.Event()
        self._left = False
        self._drain = Drain(hub, self._core, self._slots, runners, self._ended, self._follow, self._move)
        self._complained_at: dict[object, float] = {}

    async def run(self) -> None:
        """Serve until the drain is over. Raises if the cluster refuses this worker for good."""
        self._hub.members.add(self)
        self._host.listen(partial(self._hub.io.call, self._take_note))
        connecting = self._loop.create_task(self._stay_connected())
        connecting.add_done_callback(lambda _: self.drain(0, 0))
        returning = self._loop.create_task(self._return_to_relay())
        try:
            await self._leaving.wait()
            await self._wind_down()
            if connecting.done():
                connecting.result()
        finally:
            connecting.cancel()
            returning.cancel()
            if self._left_open:
                self._left_open.abort()
            self._hub.members.discard(self)
            self._host.listener = None
            if self._core.notes is not None:
                self._core.notes.give_up(LEFT)

    def drain(self, work_s: float, most_s: float) -> None:
        """Tasks may run on for `work_s`, and clean up until `most_s` from now."""
        now = monotonic()
        self._drain.limit(now + work_s, now + most_s)
        self._dialer.hurry_at = min(self._dialer.hurry_at, now + work_s - MOST_PAUSE_S)
        self._leaving.set()
        self._host.draining = True
        for runner in self._runners.values():
            runner.drain()
        self._core.drain(now)
        self._follow()

    def running(self) -> list[Task]:
        return [task for task in self._core.tasks.values() if not task.row]

    def expire(self) -> None:
        if self._core.running and (old := self._core.expire(monotonic())):
            self._ended(old)
            self._follow()

    async def _wind_down(self) -> None:
        await self._drain.run()
        closed_by = monotonic() + CLOSE_S
        await self._drain.part(CLOSE_S - LEAST_CLOSE_S, self._send_all)
        self._left, self._host.listener = True, None
        if unanswered := len(self._core.tasks):
            self._hub.warn(
                "worker %r is leaving with %d results unanswered", self._core.hello.name, unanswered
            )
        if self._transport is not None and not self._transport.is_closing():
            self._send_all()
            self._transport.close()
            self._transport = None
            with suppress(TimeoutError):
                async with asyncio.timeout(max(LEAST_CLOSE_S, closed_by - monotonic())):
                    await self._connection.closed.wait()

    def _send_all(self) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._write(self._transport, self._core.flush(monotonic(), is_last=True))

    def _move(self) -> None:
        """Dial another node. This connection stays open, since a slow node may yet read its last notes."""
        transport, welcome = self._transport, self._core.welcome
        if transport and not transport.is_closing() and welcome and len(welcome.nodes) > 1:
            self._send_all()
            transport.pause_reading()
            self._left_open, self._transport, self._core.hangup = transport, None, Moved([])
            self._connection.closed.set()

    def _take_note(self, note: TaskNote, confirmation: Confirmation[Any] | None) -> None:
        if confirmation and self not in self._hub.members:
            confirmation.settle(LEFT)
        is_stored = note.state is not None and has_references(note.state)
        self._core.note(note, monotonic(), confirmation, is_stored)
        if is_stored and note.state and self._core.notes:
            self._saves.add(note.ticket, self._core.notes.last_save(note.ticket), note.state)
        if self._core.welcome and not self._core.welcome.notes:
            self._complain("notes", NO_NOTES)
        elif self._core.welcome and self._core.notes and self._core.notes.behind_s(monotonic()) > BEHIND_S:
            self._complain("saves", "has saves that are over a second behind; save less, or less often")
        self._tell_and_follow()

    def _tell_and_follow(self) -> None:
        self._tell_refusals()
        self._follow()

    def _tell_refusals(self) -> None:
        while self._core.notes is not None and self._core.notes.refusals:
            self._complain(
                "refused note", f"has lost a task's save or spend: {self._core.notes.refusals.pop()}"
            )

    async def _stay_connected(self) -> None:
        for runner in self._runners.values():
            await runner.ready()
        dial = self._dialer.dial
        while True:
            await asyncio.sleep(max(0.0, dial.at - monotonic()))
            why = await self._visit(dial)
            if self._left:
                return
            if not isinstance(why, Moved):
                self._complain_of_dial(dial, why)
            self._reread_profile()
            if self._profile.token != self._core.hello.token:
                why = self._change_token(why)
            dial = self._dialer.failed(why, monotonic())

    async def _return_to_relay(self) -> None:
        """While the worker is on a node in place of its relay, ask the relay whether it is serving again."""
        while relay := self._dialer.relay:
            await asyncio.sleep(PROBE_POLL_S)
            if monotonic() >= self._dialer.probe_at and not self._core.draining:
                reply = await self._probe(relay)
                if self._dialer.probed(reply, monotonic()):
                    self._core.return_to_relay(monotonic())
                    self._follow()

    async def _probe(self, relay: Dial) -> bytes:
        replies: asyncio.Queue[bytes] = asyncio.Queue()
        with suppress(OSError, NoWelcome), ExitStack() as cleanup:
            transport = (await self._open(relay, replies.put_nowait)).transport
            cleanup.callback(transport.abort)
            if not transport.is_closing():
                transport.write(PROBE)
            return await asyncio.wait_for(replies.get(), relay.patience_s)
        return b""

    def _reread_profile(self) -> None:
        """When all nodes have moved, or have a new CA, or refuse the token, only a new profile file helps."""
        with suppress(TallyhouseError):
            self._profile = load_profile(self._source)
            self._dialer.profile = self._profile.nodes

    def _change_token(self, why: TallyhouseError) -> TallyhouseError:
        """Returns why the last connection ended, which is no longer a final refusal."""
        add_secret(self._profile.token)
        self._core.hello.token = self._profile.token
        self._dialer.forget_refusals()
        return Unavailable(str(why)) if isinstance(why, Unauthorized) else why

    async def _visit(self, dial: Dial) -> TallyhouseError:
        """Use one connection for as long as it lasts, and say why it ended."""
        try:
            self._connection, transport, give_up_at, sock, answered = await self._reach(dial)
        except ssl.SSLCertVerificationError as error:
            return untrusted(dial.node, error.verify_message)
        except OSError as error:
            return Unavailable(str(error) or "no answer")
        except NoWelcome as error:
            return error
        if answered is not dial:
            self._dialer.overtaken_by(answered)
        try:
            if not self._connection.closed.is_set():
                self._transport = transport
                self._tray, unsent = offer_tray(sock, self._core.connect(give_up_at, monotonic()))
                self._write(transport, unsent)
                self._follow()
            await self._connection.closed.wait()
        finally:
            self._transport = self._tray = None
            if transport is not self._left_open:
                transport.abort()
        return self._core.disconnect()

    async def _reach(self, dial: Dial) -> Opened:
        """Connections can race only if a node shows that it runs before the hello."""
        if not ((dial.race_gap_s or dial.rivals) and (self._dialer.has_echoes or self._tls_for(dial))):
            return await self._open(dial, self._receive)
        attempt = partial(self._open, on_data=self._receive, is_raced=True)
        if dial.race_gap_s:
            return await race(partial(attempt, dial), dial.race_gap_s, Opened.abort)
        return await first_answered(
            [(0.0, partial(attempt, dial)), *((each.at, partial(attempt, each)) for each in dial.rivals)],
            lambda error: not (dial.outlasts_refusal or isinstance(error, TimeoutError | NoWelcome)),
            Opened.abort,
        )

    async def _open(self, dial: Dial, on_data: Callable[[bytes], None], is_raced: bool = False) -> Opened:
        tls, connection = self._tls_for(dial), Connection(on_data)
        sock, patience_s = await self._connector.open(dial, tls)
        give_up_at = monotonic() + patience_s
        if dial.node == RELAY and not tls:
            check_listener(sock, dial.host)
        try:
            async with asyncio.timeout(patience_s):
                if is_raced and not tls:
                    await _await_echo(self._loop, sock)
                transport, _ = await self._loop.create_connection(
                    lambda: connection, sock=sock, ssl=tls, server_hostname=dial.host if tls else None
                )
        except TimeoutError:
            raise NoWelcome from None
        return Opened(connection, transport, give_up_at, sock, dial)

    def _tls_for(self, dial: Dial) -> ssl.SSLContext | None:
        if self._relay and dial.node == RELAY:
            return self._profile.relay_tls(self._relay)
        if not self._profile.may_dial(f"[{dial.host}]:{dial.port}"):
            raise PermissionError(f"{dial.host} is another machine, and the profile does not set `tls`")
        return self._profile.tls()

    def _welcomed(self, welcome: Welcome) -> None:
        self._dialer.welcomed(welcome)
        self._host.credentials = encode(Credentials(self._profile, self._dialer.addresses, welcome.identity))
        self._host.has_store = welcome.store
        through = " through its relay" if self._dialer.dial.node == RELAY else ""
        name = self._core.hello.name
        self._hub.log(logging.INFO, "worker %r is connected to node %r%s", name, welcome.node, through)

    def _receive(self, data: bytes) -> None:
        if self._transport is None:
            return
        now = self._drain.stirred_at = monotonic()
        started, ended = self._core.receive(data, now)
        for task in started:
            self._slots.add(task)
        if ended:
            self._ended(ended)
        self._tell_refusals()
        self._follow()

    def _ended(self, tasks: list[Task]) -> None:
        for task in tasks:
            if not task.row:
                self._slots.stop(task)
            elif FIRST_CODE <= task.outcome <= LAST_FAILURE and task.outcome != Code.ABSTAINED:
                reason = Code(task.outcome).reason
                advice = "`tallyhouse explain JOB ROUND` has the details"
                self._complain(reason, f"failed round {task.round} of job {task.job!r}: {reason}; {advice}")
        self._report(tasks)

    def _follow(self) -> None:
        """Do as the core now wants: hang up, or wake sooner."""
        if self._transport is None:
            return
        if self._core.hangup:
            self._transport.abort()
            self._transport = None
        elif self._core.wake_at < self._timer_at:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_at = self._core.wake_at
            self._timer = self._loop.call_later(self._timer_at - monotonic(), self._wake)

    def _wake(self) -> None:
        self._timer, self._timer_at = None, inf
        if self._transport is not None and not self._transport.is_closing():
            now = monotonic()
            self._write(self._transport, self._core.flush(now))
            if now >= self._checked_at + BEAT_S / 2:
                self._check_delivery(self._transport, now)
            self._follow()

    def _write(self, transport: asyncio.Transport, data: bytes) -> None:
        """One that is leaving gives up its tray, so that the relay hears why before the socket closes."""
        if self._core.draining or self._core.hangup:
            self._tray = None
        if not (self._tray and self._tray.put(data)):
            transport.write(data)

    def _check_delivery(self, transport: asyncio.Transport, now: float) -> None:
        self._checked_at = now
        if self._dialer.dial.port and is_undelivered(transport):
            self._core.hangup = self._core.hangup or Lost("the node is not getting this worker's bytes")

    def _complain_of_dial(self, dial: Dial, why: TallyhouseError) -> None:
        if dial.node == RELAY:
            where = f"{dial.host}:{dial.port}" if dial.port else dial.host
            self._complain("relay", f"cannot use its relay at {where!r}, so it dials the nodes: {why}")
        else:
            self._complain("dial", f"is trying another node after {dial.node!r}: {why}")

    def _complain(self, topic: str, text: str) -> None:
        if monotonic() - self._complained_at.get(topic, -inf) > COMPLAINT_GAP_S:
            self._complained_at[topic] = monotonic()
            self._hub.warn("worker %r %s", self._core.hello.name, text)


async def _await_echo(loop: asyncio.AbstractEventLoop, sock: socket.socket) -> None:
    """With no TLS handshake, this shows that the node runs. A second hello would displace the first."""
    with ExitStack() as unless_echoed:
        unless_echoed.enter_context(sock)
        await loop.sock_sendall(sock, PROBE)
        if await loop.sock_recv(sock, len(PROBE)) != PROBE:
            raise ConnectionError("the node did not echo this worker's probe")
        unless_echoed.pop_all()
