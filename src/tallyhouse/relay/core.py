"""A relay without its sockets: bytes and the time go in; bytes for workers and for gateways come out.

A wake-up costs more than the bytes that it moves, so the relay does not wake for each worker's frame. It
looks at all of its workers at once, as seldom as the work allows:

- While the shards tick, once a tick, timed so that the results reach the gateway just before it reports.
- Otherwise, after a fiftieth of the time since the last task, so that waiting adds at most 2% to a round.
- With no task in hand, ten times a second, which is enough to judge who is live.
- Never sooner than its link's spacing allows it to write, unless liveness needs a look.

What a gateway sends is passed on at once, since tasks' starts count from their arrival.
"""

import math
import struct
from collections.abc import Mapping, Sequence
from itertools import islice
from random import Random

from msgspec.msgpack import Decoder

from tallyhouse import errors
from tallyhouse.relay.links import Link, Links
from tallyhouse.relay.workers import Workers
from tallyhouse.wire import relay as wire
from tallyhouse.wire.frames import decode, frame
from tallyhouse.wire.mesh import TICK_S
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import MOVE, REJECT, WELCOME, Reject, Welcome

LOOK_S = 0.1  # the longest between two looks at the workers
LEAST_LOOK_S = 0.002
WAIT_SHARE = 0.02  # of the time since the last task
BUSY_REPORT_S = 0.1  # the longest between two STATEs, with work in hand,
IDLE_REPORT_S = 0.2  # with idle workers,
EMPTY_REPORT_S = wire.LONGEST_PROMISE_S  # and with none
DRIFT = 0.01  # how much faster than a gateway's this clock may run
LEAD_S = 0.0005, TICK_S / 2  # the least and most by which a look is early, for the relay's own lateness
UPKEEP_S = 1.0
STALL_S = 0.1  # woken this late, the relay doubts itself before it doubts a gateway
DRAIN_S = 2.0  # over which a stopping relay sends its workers to the nodes, to spread their handshakes
DRAIN_LEAST_PER_S = 100

_welcome = Decoder(Welcome)
_reject = Decoder(Reject)
_names = Decoder(list[str])


class Relay:
    """The owner calls `step` at `wake_at`, or sooner if `listening` and a worker has sent something.

    After that or any other call, it takes what `workers`, `links` and each link have for it.
    """

    def __init__(self, nodes: Mapping[str, str], hello: wire.LinkHello, rng: Random, now: float) -> None:
        self.workers = Workers()
        self.links = Links(nodes, hello, rng, now)
        self.wake_at = now
        self.listening = False
        self.draining = self._has_successor = False
        self._carrier: Link | None = None  # the link that the workers were last joined to
        self._looked = self._kept = now
        self._links_at = now  # until then the links need no step
        self._tasked = -math.inf
        self._tick = math.nan  # a moment at which results would be just in time for a tick
        self._gather_s = self._lateness_s = 0.0
        self._drain_per_s = self._drain_owed = 0.0
        self._has_news = False  # of workers' states, that no STATE has told
        self._quiet = True  # the last look found nothing

    def receive(self, link: Link, data: bytes, now: float) -> None:
        """Bytes from a gateway."""
        workers, is_active = self.workers, link is self.links.active
        self.links.hear(link, now)
        try:
            for place, (kind, count, payload) in enumerate(frames := link.splitter.feed(data)):
                if kind == wire.PULSE:
                    self._take_pulse(link, count / 1000, payload, now)
                elif kind == wire.ANSWERS and is_active:
                    workers.take_answers(payload)
                elif kind == wire.OFFERS and is_active:
                    self._tasked = now
                    workers.take_offers(payload, count, _age_ms(link, frames, place, now), now)
                else:
                    self._links_at = now
                    self._obey(link, kind, count, payload, now)
        except errors.TallyhouseError as error:
            self.links.fail(link, error, now)
        except (ValueError, struct.error) as error:
            self.links.fail(link, errors.ProtocolError(f"the node sent a bad frame: {error}"), now)
        if workers.told:
            workers.pass_on()
        if workers.bulky.is_waiting:
            self._send_bulky()
        if self._gather_s < wire.BUSY_GATHER_S:  # or else outcomes can wait for the next look
            workers.flush(True, now)
        usual_s = TICK_S if link.owes_reply else link.spacing_s + self._gather_s
        if link is not self.links.active or self.wake_at - now > usual_s:
            self._plan(now)

    def lose(self, link: Link, why: errors.TallyhouseError, now: float) -> None:
        """It could not be opened, or has closed."""
        self.links.fail(link, why, now)
        self._plan(now)

    def drain(self, has_successor: bool = False) -> None:
        """Send the workers to the nodes, or to the next relay. It is over when `workers.hellos` is empty."""
        self.draining, self._has_successor = True, has_successor
        self.workers.shut = "the relay is shutting down"
        self._drain_per_s = max(DRAIN_LEAST_PER_S, len(self.workers.hellos) / DRAIN_S)

    def step(self, reads: Spans | None, now: float, backlogged: Sequence[int] = ()) -> None:
        """`reads` is all that workers had sent by `now`, or None if the link has no room and none were read.

        With None the relay vouches for nobody, so the gateway finds it lagging and takes seats as unknown.
        `backlogged` are the workers whose sockets have not taken all that was written to them.
        """
        workers, links = self.workers, self.links
        late_s = now - max(self.wake_at, self._looked)
        if late_s > STALL_S:
            links.excuse(now)
        self._lateness_s = max(min(late_s, LEAD_S[1]), 0.9 * self._lateness_s)
        is_upkeep_due = now - self._kept >= UPKEEP_S
        if now >= self._links_at or is_upkeep_due:
            links.step(now)
        if (active := links.active) is not self._carrier:
            self._carrier, self._tick = active, math.nan
            workers.relink(active is not None, now)
        workers.is_linked = active is not None and now < active.heard + active.within + STALL_S
        if reads is not None:
            workers.receive(reads, now)
            if is_upkeep_due:
                self._kept = now
                workers.upkeep(now)
        if self.draining:
            self._send_some_away(now)
        self._report(reads is not None, backlogged, now)
        if workers.bulky.is_waiting:
            self._send_bulky()
        workers.flush(self._gather_s < wire.BUSY_GATHER_S, now)
        self._looked, self._quiet = now, reads is not None and not reads.table
        self._plan(now)

    def _obey(self, link: Link, kind: int, count: int, payload: bytes, now: float) -> None:
        if kind == WELCOME:
            self.links.welcomed(link, decode(_welcome, payload), now)
        elif kind == REJECT:
            reject = decode(_reject, payload)
            raise errors.by_name(reject.error)(reject.message)
        elif kind == MOVE and link is self.links.standby:
            self.links.move_standby(decode(_names, payload), now)
        elif kind == wire.DEPOSED:
            self.links.note_deposed(decode(_names, payload), link, now)
        elif link is not self.links.active:
            return
        elif kind == wire.TELL:
            self.workers.tell(count, payload, now)
        elif kind == MOVE:
            self.links.move(decode(_names, payload), now)
        else:
            raise errors.ProtocolError(f"unknown frame type {kind}")

    def _take_pulse(self, link: Link, spacing_s: float, payload: bytes, now: float) -> None:
        clock, tick, gather_s, link.within, taken_bytes = wire.PULSE_BODY.unpack(payload)
        if not (math.isfinite(clock) and 0 <= gather_s <= 1 and 0 <= link.within <= wire.LONGEST_PROMISE_S):
            raise errors.ProtocolError("a pulse's times are out of range")
        # The pulse that was held up least gives the largest offset.
        link.offset = max(clock - now, link.offset - DRIFT * (now - link.pulsed))
        link.pulsed, link.spacing_s = now, min(spacing_s, wire.MOST_SPACING_S)
        if link is self.links.active:
            if spacing_s >= wire.REPLY_SPACING_S and self.workers.kept_bytes:
                link.owes_reply, link.free_at = True, min(link.free_at, now)
                link.spacing_s += TICK_S
            self._gather_s = gather_s
            self.workers.bulky.taken_bytes = taken_bytes if link is self._carrier else 0
            self._tick = tick - link.offset if abs(tick - link.offset - now) < 1 else math.nan

    def _send_some_away(self, now: float) -> None:
        self._drain_owed += self._drain_per_s * (now - self._looked)
        for number in list(self.workers.hellos)[: int(self._drain_owed)]:
            self.workers.move(number, self._has_successor)
        self._drain_owed %= 1

    def _report(self, current: bool, backlogged: Sequence[int], now: float) -> None:
        workers, active, standby = self.workers, self.links.active, self.links.standby
        changed, states = workers.describe(backlogged, now)
        self._has_news |= changed
        if active is None:
            workers.upward = []
        else:
            within = max(self._report_within(), active.spacing_s + LOOK_S / 2)
            is_due = now - active.reported > min(within, active.promised_s) - LOOK_S / 2
            # Bulky results go as their window allows, and must not overtake what their workers sent before.
            is_free = now >= active.free_at - TICK_S / 4 or workers.bulky.is_waiting
            if is_due or active.owes_reply or (is_free and (workers.upward or self._has_news)):
                active.outbox += workers.upward
                workers.upward = []
                active.spend(now)
                if current:
                    self._has_news = False
                    self._send_state(active, states, within, now)
        if standby and standby.node and now - standby.reported > EMPTY_REPORT_S:
            self._send_state(standby, b"", EMPTY_REPORT_S, now)

    def _send_bulky(self) -> None:
        if self._carrier:
            self._carrier.outbox += self.workers.bulky.take_frames()

    def _report_within(self) -> float:
        if self.workers.kept_bytes:
            return BUSY_REPORT_S
        return IDLE_REPORT_S if self.workers.hellos else EMPTY_REPORT_S

    def _send_state(self, link: Link, states: bytes, within: float, now: float) -> None:
        if link.offset == -math.inf:
            return
        link.reported, link.promised_s = now, within
        stamp = self.workers.current_at + link.offset
        head = wire.STATE_HEAD.pack(stamp, within, bool(states and self.workers.kept_bytes))
        link.outbox.append(frame(wire.STATE, head + states, len(states) // wire.WORKER_STATE.size))

    def _plan(self, now: float) -> None:
        workers, active = self.workers, self.links.active
        busy = workers.kept_bytes or self._tasked >= self._looked
        wait_s = max(self._gather_s, WAIT_SHARE * (now - self._tasked)) if busy else LOOK_S
        wait_s = max(LEAST_LOOK_S, min(wait_s, LOOK_S, self._looked - workers.stirred_at))
        free_at = min(active.free_at if active else -math.inf, self._looked + LOOK_S)
        self.listening = False
        if self.draining:
            look_at = self._looked + LEAST_LOOK_S
        elif not workers.connections and not workers.upward and workers.stirred_at < self._looked:
            self.listening, look_at = True, self._looked + EMPTY_REPORT_S
        elif workers.upward and free_at <= self._looked:
            look_at = self._looked + LEAST_LOOK_S
        elif wait_s >= self._gather_s > 0 and math.isfinite(self._tick):
            about = max(self._looked + wait_s, free_at + self._gather_s / 4)
            look_at = self._before_tick(about)
        elif self._quiet and wait_s < LOOK_S / 2 and free_at <= self._looked:
            self.listening, look_at = True, self._looked + LOOK_S
        else:
            look_at = max(self._looked + (LEAST_LOOK_S if workers.upward else wait_s), free_at)
        self._links_at = self.links.wake_at
        self.wake_at = look_at if look_at < self._links_at else min(look_at, max(now, self._links_at))

    def _before_tick(self, about: float) -> float:
        """The moment nearest to `about` at which a look is just in time for a tick."""
        phase = self._tick - LEAD_S[0] - self._lateness_s
        return phase + round((about - phase) / self._gather_s) * self._gather_s


def _age_ms(link: Link, frames: list[tuple[int, int, bytes]], place: int, now: float) -> int:
    """How much longer than the quickest that frame took to come, going by the PULSE that ends its write."""
    for kind, _, payload in islice(frames, place, None):
        if kind == wire.PULSE:
            offset = link.offset - DRIFT * (now - link.pulsed)
            age_s = now + offset - wire.PULSE_BODY.unpack(payload)[0]
            return int(min(age_s, 1.0) * 1000) if age_s > 0 else 0
    return 0
