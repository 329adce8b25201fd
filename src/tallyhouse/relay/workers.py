"""A relay's own workers: who they are, whether they live, and the tasks that they have in hand.

A worker is *greeted* once it has had its first WELCOME, and *welcomed* while it is greeted and the relay has
an active link. Only a welcomed worker's rows go up, and only it gets tasks.

Invariant: for each worker, `_tasks` holds exactly what the worker itself would send on a new connection,
which is a HELD for each running task and each result that has no outcome. So when the link changes, the relay
joins and sends that inventory on the worker's behalf, and the worker's connection and counts carry on.
"""

import itertools
import math
from array import array
from collections import Counter
from collections.abc import Sequence

import numpy as np
from msgspec.msgpack import Decoder, encode

from tallyhouse import limits
from tallyhouse.errors import Overloaded, ProtocolError, TallyhouseError, Unavailable
from tallyhouse.gateway import _intake
from tallyhouse.liveness.detector import Detector
from tallyhouse.relay._tasks import Tasks
from tallyhouse.relay.bulky import Bulky
from tallyhouse.timers import GATEWAY_BEAT_S
from tallyhouse.wire import relay as link
from tallyhouse.wire import worker as wire
from tallyhouse.wire.columns import true_at
from tallyhouse.wire.frames import HEADER, PROTOCOL, check_protocol, decode, frame, joined
from tallyhouse.wire.numbers import Numbers
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.transport.streams import Streams

DUE_S = GATEWAY_BEAT_S - 0.15  # after its last frame, a worker gets another at the relay's next look
HELLO_S = 5.0
SILENT_S = 15.0  # after which a connection is closed
STALL_S = 0.25  # a gap in the relay's own looking
CROWD_LEAST = 3  # no network lies between a relay and its workers, so a few silences confirm each other
PARTIAL_BYTES = 64 * limits.MIB  # of all workers' frames that are cut short

WORKER = np.dtype(
    [
        ("written", "f8"),  # when it was last sent a frame
        ("kept_bytes", "i8"),
        ("given", "u2"),  # tasks, modulo 65,536, counting those that it came with
        ("done_at_join", "u2"),  # a gateway counts a worker's finished tasks from its JOIN
        ("greeted", "?"),
        ("welcomed", "?"),
        ("filled", "u1"),  # outcomes in its box
    ],
    align=True,
)

_EVERYONE = memoryview(b"\1" * (limits.RELAY_WORKERS + 1))
_HURRY = frame(wire.HURRY)
_hello = Decoder(wire.Hello)
_welcome = Decoder(wire.Welcome)
_values = Decoder(tuple[bytes, list[bytes]]).decode


class Workers:
    def __init__(self) -> None:
        size = limits.RELAY_WORKERS + 1
        self.numbers = Numbers(size)
        self.hellos: dict[int, wire.Hello] = {}
        self.writes: list[Spans] = []  # in order; the owner takes them
        self.drops: list[int] = []  # connections to close once their writes are tried; likewise
        self.upward: list[bytes] = []  # frames for the active link; likewise
        self.told: list[tuple[int, bytes]] = []  # frames for workers, so that a crowd's go in one call
        self.bulky = Bulky()  # results that follow them, as the link has room
        self.shut = ""  # why no worker is let in
        self.is_linked = False  # to a gateway that is on time. If not, probes fail.
        self._has_link = False  # on time or not
        self.stirred_at = (
            -math.inf
        )  # when a worker last connected, was greeted or was cut short; more will follow
        self.kept_bytes = 0
        self.counters: Counter[str] = Counter()
        self.live = np.zeros(size, bool)
        self._rows = np.zeros(size, WORKER)
        self._greeted, self._welcomed = self._rows["greeted"], self._rows["welcomed"]
        self._given, self._done_at_join = self._rows["given"], self._rows["done_at_join"]
        self._ready = np.zeros(size, bool)  # it has answered its first welcome
        self._unready: set[int] = set()  # greeted, and has not
        self._done, self._draining = np.zeros(size, "u2"), np.zeros(size, bool)
        self._received = np.zeros(size, "u2")
        self._detector = Detector(size, STALL_S, CROWD_LEAST, has_network=False)
        flags = self._draining, self._ready, self.live
        self._tasks = Tasks(self._rows, self._done, self._received, *flags, self._detector.heard)
        self._streams = Streams(size, PARTIAL_BYTES)  # of every connection
        # A view lends its memory far more quickly than an array. Moving is a way of draining.
        parsed = self._done, self._received, self._draining, self._draining
        self._parsed = [each.data for each in parsed]
        self._between_frames = self._streams.between_frames.data
        self._serials: dict[int, bytes] = {}  # of each worker's JOIN on the active link
        self._backlogged: Sequence[int] = ()  # as last described
        self._serial = itertools.count()
        self._doubted_until = -math.inf
        self._looked = math.inf

    @property
    def connections(self) -> int:
        return len(self._streams)

    @property
    def current_at(self) -> float:
        """When its verdicts last rested on recent frames. After a stall, a frame may be from the dead."""
        return self._detector.current_at

    def connect(self, number: int, now: float) -> None:
        self._streams.open(number)
        self._detector.heard[number] = self.stirred_at = now

    def closed(self, number: int, now: float, last_words: bytes = b"", by_worker: bool = False) -> None:
        """Anything on the way can break a connection, so it shows an end only if closed `by_worker` itself.

        Even then the worker may have given up on a relay that stalled, or on its welcome.
        """
        if last_words:
            self._take(Spans.of([(number, last_words)]), self._between_frames, now)
        if number not in self._streams:
            return
        stalled = now < self._doubted_until or now - self._looked > STALL_S
        if number in self.hellos:
            self.counters["drained" if self._draining[number] else "lost"] += 1
        has_ended = by_worker and self._ready[number]
        self._forget(number, link.EXCUSED if stalled else link.ENDED if has_ended else link.CLOSED)

    def reject(self, number: int, error: TallyhouseError) -> None:
        reject = wire.Reject(error=type(error).__name__, message=str(error))
        self.counters["rejected"] += 1
        self._dismiss(number, frame(wire.REJECT, encode(reject)))

    def move(self, number: int, to_successor: bool = False) -> None:
        """Send a worker to the nodes. One whose connection merely ends dials this relay's address again."""
        self.counters["moved"] += 1
        self._dismiss(number, frame(wire.BEAT) if to_successor else frame(wire.MOVE, encode([])))

    def receive(self, reads: Spans, now: float) -> None:
        """All that had arrived by `now`, with each connection at most once. Also judges who is live."""
        if not self.hellos:
            self._detector.rest(now)
        heard, table = self._take(reads, self._between_frames, now)
        if table:
            rests = Spans(table, reads.data)
            whole = Spans.of([(number, self._split(number, data)) for number, data in rests])
            self._take(whole, _EVERYONE, now)
            sending = [number for number, _ in rests if self._greeted[number]]
            heard += array("q", sending).tobytes()  # part of a long frame is a sign of life too
            self.stirred_at = now if sending else self.stirred_at
        if self._unready:
            answered = self._unready.intersection(memoryview(heard).cast("q"))
            self._ready[list(answered)] = True
            self._unready -= answered
        top, detector = self.numbers.top, self._detector
        detector.hear(heard, now)
        if not (self._tasks.are_as_judged(top, now, detector.overdue_s) and detector.uphold(now)):
            self.live[:top] = detector.judge(self._ready[:top], self.live[:top], now)
        if now - self._looked > STALL_S:
            self._doubted_until = now + STALL_S
        self._looked = now

    def describe(self, backlogged: Sequence[int], now: float) -> tuple[bool, bytes]:
        """Each worker's WORKER_STATE, and before that whether a gateway would act on a change in them."""
        changed, self.kept_bytes, states = self._tasks.describe(self.numbers.top, now)
        if self.kept_bytes > limits.RELAY_KEPT_BYTES:
            largest = int(self._rows["kept_bytes"].argmax())
            self.reject(largest, Overloaded("the relay holds too many results that await outcomes"))
        if backlogged:
            marked = bytearray(states)
            for number in backlogged:
                marked[(number + 1) * link.WORKER_STATE.size - 1] |= link.BACKLOGGED
            states = bytes(marked)
        changed |= backlogged != self._backlogged
        self._backlogged = backlogged
        return changed, states

    def take_offers(self, payload: bytes, count: int, age_ms: int, now: float) -> None:
        if self.told:
            self.pass_on()
        self.writes.append(Spans(*self._tasks.take_offers(bytearray(payload), count, age_ms, now)))

    def take_answers(self, payload: bytes) -> None:
        table, data = self._tasks.take_answers(payload)
        if table:
            self.pass_on()
            self.writes.append(Spans(table, data))

    def tell(self, number: int, payload: bytes, now: float) -> None:
        """Pass on a gateway's frame for one worker, if that is still the worker that it was meant for."""
        serial, told = payload[: link.SERIAL.size], payload[link.SERIAL.size :]
        if self._serials.get(number) != serial:
            return
        _, kind, _ = HEADER.unpack_from(told)
        if kind == wire.REJECT:
            del self._serials[number]  # the gateway has let it go already
            self.counters["rejected"] += 1
            self.pass_on()
            self._dismiss(number, told)
            return
        if kind == wire.WELCOME and self._greeted[number]:
            told += _HURRY  # one may have gone to the last link
        elif kind == wire.WELCOME:
            self._greet(number, decode(_welcome, told[HEADER.size :]), now)
        self.told.append((number, told))

    def pass_on(self) -> None:
        """Call it after a run of `tell`, before anything else is written."""
        if self.told:
            self.writes.append(Spans.of(self.told))
            self.told = []

    def flush(self, prompt: bool, now: float) -> None:
        """Write to whoever is due a frame. Unless `prompt`, a busy worker's outcomes wait for tasks."""
        table, data = self._tasks.collect(self.numbers.top, prompt, now - DUE_S, now)
        if table:
            self.writes.append(Spans(table, data))

    def relink(self, has_link: bool, now: float) -> None:
        """The active link has changed. Whatever was meant for the last one is in `_tasks` too."""
        self.upward, self.bulky, self._has_link = [], Bulky(), has_link
        self._welcomed[:] = self._greeted & has_link
        if has_link:
            for number in self.hellos:
                self._join(number)
            self._send_rows(*self._tasks.inventory(now))

    def upkeep(self, now: float) -> None:
        top = self.numbers.top
        if np.count_nonzero(self.live[:top]) == len(self._streams):
            return
        silence = now - self._detector.heard[:top]
        for number in true_at(silence > np.where(self._greeted[:top], SILENT_S, HELLO_S)).tolist():
            if number in self._streams:
                self.reject(number, Unavailable("nothing was heard for too long"))

    def _take(self, reads: Spans, between_frames: memoryview, now: float) -> tuple[bytes, bytes]:
        """Take whole frames in bulk. Returns the numbers that were heard, and the spans that are left."""
        heard, sent, blobs, rests, faults = _intake.parse(
            reads.table, reads.data, between_frames, limits.WORKER_FRAME_BYTES, _values, *self._parsed
        )
        if len(reads.data) > limits.VALUE_BYTES:
            blobs = [blob[: limits.VALUE_BYTES + 1] for blob in blobs]  # enough for the shard to refuse it
        if sent:
            self.counters["rows"] += len(sent) // link.SENT.size
            self._send_rows(*self._tasks.take_rows(sent, blobs, now))
        for number, fault in faults.items():
            self.reject(number, ProtocolError(fault))
        return heard, rests

    def _send_rows(self, frames: bytes, bulky: list[tuple[int, bytes, bool]]) -> None:
        if frames:
            self.upward.append(frames)
        for result in bulky:
            self.bulky.add(*result)

    def _split(self, number: int, data: bytes) -> bytes:
        """The frames of a greeted worker that these bytes make whole."""
        try:
            frames = self._streams.split(number, data)
            while frames and not self._greeted[number] and number in self._streams:
                self._admit(number, *frames.pop(0))
        except TallyhouseError as error:
            self.reject(number, error)
        while oldest := self._streams.overflow:
            self.reject(oldest, Overloaded("the relay holds too many unfinished frames"))
        return joined(frames) if number in self._streams else b""

    def _admit(self, number: int, kind: int, count: int, payload: bytes) -> None:
        """The first frame: a HELLO, or a BEAT that asks whether the relay is serving."""
        if number in self.hellos:
            raise ProtocolError("a worker must wait for its welcome")
        if kind not in (wire.HELLO, wire.BEAT):
            raise ProtocolError(f"expected a worker's hello, not frame type {kind}; this is a relay")
        if self.shut or (kind == wire.BEAT and not self.is_linked):
            raise Unavailable(self.shut or "the relay has no working link")
        if kind == wire.BEAT:
            self._dismiss(number, frame(wire.BEAT))
            return
        check_protocol(payload, PROTOCOL)
        hello = decode(_hello, payload)
        if not 0 <= hello.busy <= limits.SLOTS:
            raise ProtocolError(f"busy must be from 0 to {limits.SLOTS:,}")
        self.hellos[number] = hello
        self._given[number] = self._received[number] = hello.busy
        self.counters["joined"] += 1
        if count and self._has_link:  # or a crowd would give up on a busy gateway, and dial the nodes
            self.writes.append(Spans.of([(number, frame(wire.BEAT))]))
        self._join(number)

    def _join(self, number: int) -> None:
        hello, done = self.hellos[number], self._done.item(number)
        running, self._done_at_join[number] = (self._given.item(number) - done) & 0xFFFF, done
        hello.busy = running if running <= limits.SLOTS else 0
        if self._ready.item(number):  # its inventory is then all that comes before the next STATE
            hello.held = None
        serial = self._serials[number] = link.SERIAL.pack(next(self._serial) & 0xFFFFFFFF)
        self.upward.append(frame(link.JOIN, serial + encode(hello), number))

    def _greet(self, number: int, welcome: wire.Welcome, now: float) -> None:
        self._streams.trust(number)
        self.hellos[number].identity = welcome.identity
        self._greeted[number] = self._welcomed[number] = True
        self._unready.add(number)
        self._rows["written"][number] = self._detector.heard[number] = self.stirred_at = now

    def _dismiss(self, number: int, last_words: bytes) -> None:
        if number in self._streams:
            self.writes.append(Spans.of([(number, last_words)]))
            self.drops.append(number)
            self._forget(number, link.EXCUSED)

    def _forget(self, number: int, why: bytes) -> None:
        if self._serials.pop(number, None):
            self.upward.append(frame(link.LEAVE, why, number))
        self._streams.close_all([number])
        self.bulky.discard(number)
        self.hellos.pop(number, None)
        self._tasks.clear(number)
        self._unready.discard(number)
