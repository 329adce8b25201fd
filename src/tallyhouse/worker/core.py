"""One worker's side of the protocol, with no I/O: bytes and time in; bytes, tasks and outcomes out.

The host's loop, for each connection that `Dialer` chooses:

    write(core.connect(give_up_at))
    on bytes:                   started, ended = core.receive(data, now)
    when a task is done:        core.finish(task, results.of_value(value), now)
    once now >= core.wake_at:   write(core.flush(now))       # any call above may bring wake_at forward
    if core.hangup, or the socket fails:   close it; dialer.failed(core.disconnect(), now)
"""

import functools
import struct
from collections import deque
from collections.abc import Callable
from math import inf
from typing import Any

import msgspec

from tallyhouse import errors, limits, timers
from tallyhouse.model.outcome import FIRST_CODE, Code
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import HEADER, PACED_PROTOCOL, Splitter, decode, frame
from tallyhouse.worker import results
from tallyhouse.worker.confirmations import Answer, Confirmation
from tallyhouse.worker.dialer import RELAY, Broken, Lost, Moved, NoWelcome
from tallyhouse.worker.notebook import Notebook
from tallyhouse.worker.pacer import Pacer
from tallyhouse.worker.receipts import Receipts
from tallyhouse.worker.results import NO_WORD, Result, pack_row
from tallyhouse.worker.task import Task, TaskNote

STALL_S = 0.2  # woken this late, the worker doubts itself before it doubts the gateway
LATE_GAP_S = 0.02  # between two loads of late results
LATE_LOAD_BYTES = 32 << 10
PARTING_S = 0.2  # for the tasks that are on their way to a worker that is returning to its relay
FEW_TASKS = 4  # an idle worker with fewer than this, unanswered ones included, has no frames to save
SHARED_OFFERS_BYTES = 16 << 10
NO_NOTES = "cannot save state or count spend until its node and relay are upgraded"

_CANCELLED = int(Code.CANCELLED)
_beat = struct.Struct(HEADER.format + wire.RECEIVED.format[1:])
_PLAIN_BEAT = _beat.pack(wire.RECEIVED.size, wire.BEAT, 0, 0)[:6]
_offers = msgspec.msgpack.Decoder(list[wire.Offer])


class _AnyWelcome(wire.Welcome, kw_only=True):
    """As a node of any release may send it."""

    retrying: bool = False


_welcome = msgspec.msgpack.Decoder(_AnyWelcome)
_reject = msgspec.msgpack.Decoder(wire.Reject)
_names = msgspec.msgpack.Decoder(list[str])
_noted = msgspec.msgpack.Decoder(list[wire.Noted])
_outcomes = struct.Struct("<8s4sI").iter_unpack  # job and origin, seat, outcome


@functools.lru_cache(maxsize=128)
def _shared_offers(encoded: bytes) -> list[wire.Offer]:
    """The workers of one process get the same offers within moments, and decode them once."""
    return decode(_offers, encoded)


def is_plain_beat(data: bytes) -> bool:
    """Whether what `flush` returned is a heartbeat and nothing more."""
    return len(data) == _beat.size and data[:6] == _PLAIN_BEAT


class WorkerCore:
    """Keeps each task from its offer to its outcome, across any number of connections."""

    __slots__ = (
        "_connected", "_controls", "_crowded", "_done", "_fresh", "_give_up_at", "_is_awaited", "_late",
        "_move_at", "_on_welcome", "_pacer", "_receipts", "_received", "_resting", "_retrying", "_seats",
        "_splitter", "_told", "draining", "first_sent", "hangup", "hello", "hurried", "lingering", "notes",
        "running", "tasks", "wake_at", "welcome",
    )  # fmt: skip

    def __init__(self, hello: wire.Hello, on_welcome: Callable[[wire.Welcome], None]) -> None:
        self.hello = hello
        # Running or unanswered, by job and origin, and also by seat in a round that allows several.
        self.tasks: dict[bytes, Task] = {}
        self._seats: dict[bytes, int] = {}  # how many it has of each such round
        self.running = 0  # but for those that rest
        self._resting: set[Task] = set()  # until they run again, without a slot
        self.lingering = 0  # slots held by the code of tasks that have ended
        self.draining = False
        self.notes: Notebook | None = None  # once some task has saved or spent
        self.first_sent: list[Task] = []  # the results that the last flush sent for the first time
        self.hurried = -inf  # tasks that had started by then get no lull
        self._on_welcome = on_welcome
        self._crowded = hello.slots * 3 // 4
        self._connected = -inf
        self._receipts = Receipts()
        self._reset()

    def _reset(self) -> None:
        self.welcome: wire.Welcome | None = None  # of this connection
        self.hangup: errors.TallyhouseError | None = None  # why the host must close this connection
        self.wake_at = self._give_up_at = self._move_at = inf
        self._is_awaited = False  # a relay has said that it has passed the hello on
        self._splitter = Splitter(limits.LINK_FRAME_BYTES)
        self._pacer: Pacer | None = None
        self._done = self._told = 0  # tasks finished or dropped, and how many of them the gateway knows of
        self._received = 0  # see wire.RECEIVED
        self._controls: list[bytes] = []  # HELD and RELEASED rows
        self._retrying: list[tuple[bytes, bytes, int]] = []  # tickets, errors, and saves to wait for
        self._fresh: list[Task] = []
        self._late: deque[Task] = deque()

    def connect(self, give_up_at: float, now: float = -inf) -> bytes:
        """The first bytes of a new connection, which must be welcomed by `give_up_at`."""
        self._reset()
        self.wake_at = self._give_up_at = give_up_at
        self.hello.busy = self._received = min(self.running + self.lingering, limits.SLOTS)
        self._connected = now
        self.hello.held = sum(task.deadline > now for task in self.tasks.values())  # or RELEASED, if one ends
        return frame(wire.HELLO, msgspec.msgpack.encode(self.hello), 1)  # a BEAT may come first

    def disconnect(self) -> errors.TallyhouseError:
        """Forget the connection, and say why it ended. Tasks run on, and results wait for the next."""
        why = self.hangup or Broken("the connection was lost")
        self._reset()
        return why

    def receive(self, data: bytes, now: float) -> tuple[list[Task], list[Task]]:
        """Tasks to run from their `starts`, and those that now have an `outcome`: stop any with no `row`."""
        started: list[Task] = []
        ended: list[Task] = []
        try:
            for kind, count, payload in self._splitter.feed(data):
                if kind == wire.TASKS:
                    self._take(count, payload, now, started)
                elif kind == wire.OUTCOMES:
                    self._settle(payload, now, ended)
                elif kind != wire.BEAT:
                    self._obey(kind, payload, now)
                elif self.welcome is None and not self._is_awaited:  # its relay is serving
                    self._is_awaited = True
                    self.wake_at = self._give_up_at = max(self._give_up_at, now + timers.FIRST_PATIENCE_S)
        except errors.TallyhouseError as error:
            self.hangup = error
        if self.welcome is not None:
            self._give_up_at = now + timers.GATEWAY_SILENT_S
        if self._pacer:
            self._pacer.note_download(len(data), now)
            if self._pacer.has_room:
                self._hurry(now)
        return started, ended

    def task_of(self, ticket: bytes) -> Task | None:
        """Its task of that seat, or else its only one of that round."""
        return self.tasks.get(ticket[:8]) or self.tasks.get(ticket[:12])

    def finish(self, task: Task, result: Result, now: float) -> None:
        """Record a task's one result. It is ignored if the task was stopped."""
        if task.row or task.outcome:
            return
        self.wake(task)
        kind, word, task.blob = result
        task.row = pack_row(task.ticket, kind, word)
        self.running -= 1
        self._done += 1
        if self.welcome is None:
            return
        in_time = (now - task.starts) * 1000 < task.offer.remaining_ms
        (self._fresh if in_time else self._late).append(task)
        if (
            self.draining
            or self.running + self._done - self._told >= self._crowded
            or (not self.running and len(self.tasks) < FEW_TASKS)
        ):
            self._hurry(now)
        elif (due := self.held_until(task, now)) < self.wake_at:
            self.wake_at = due

    def held_until(self, task: Task, finished: float) -> float:
        """How long a result may wait for another frame, unless the worker is `eager`."""
        offer, took_ms = task.offer, (finished - task.starts) * 1000
        if took_ms < offer.hold_ms:
            return task.starts + offer.hold_ms / 1000
        if took_ms < offer.remaining_ms and (took_ms < offer.lull_ms or task.starts <= self.hurried):
            return finished
        return inf

    @property
    def eager(self) -> bool:
        """Whether `finish` might hold nothing, between now and the next `receive` or `drain`."""
        busy = self.running + self._done - self._told
        return self.draining or busy >= self._crowded or len(self.tasks) < FEW_TASKS

    def flush(self, now: float, is_last: bool = False) -> bytes:
        """What to write now, which may end within a frame. Empty until the Welcome."""
        data = self._frames(now, is_last)
        return self._pacer.take(data, now, is_last or bool(self.hangup)) if self._pacer else data

    def _frames(self, now: float, is_last: bool) -> bytes:
        """Everything that waits to be sent, or else a heartbeat.

        A row that may send its seat to another worker waits for that seat's save, except in the last flush.
        """
        parting = b""
        if now > self.wake_at + STALL_S:
            self._give_up_at = max(self._give_up_at, now + STALL_S)
        elif now >= self._give_up_at and self.welcome is None:
            self.hangup = NoWelcome()
        elif now >= self._give_up_at and not self.hangup:
            self.hangup = Lost("the node went silent")
            # If the node can still hear us, it learns that no task on its way here has ended this worker.
            parting = frame(wire.DRAIN, wire.MOVING, self._done & 0xFFFF)
        if now >= self._move_at:
            self.hangup = Moved([RELAY])
        self.first_sent = []
        if self.welcome is None or self.hangup:
            self.wake_at = self._give_up_at
            return parting
        self._told = self._done
        done = self._done & 0xFFFF
        data = _beat.pack(wire.RECEIVED.size, wire.BEAT, done, self._received & 0xFFFF)
        notes = self.notes if self.notes and self.welcome.notes else None
        if notes:
            data += notes.take_frames(done, now, is_last or (self.draining and not self.tasks))
        awaited = None if is_last else notes
        if self._retrying:
            data += self._retrying_frames(done, awaited)
        if self._fresh or self._late or self._controls:
            numbers, values = self._result_frames(done, awaited)
            data = numbers + data + values  # a task that is declined must not first pass for one that is held
        wake_at = now + (LATE_GAP_S if self._late else timers.BEAT_S)
        self.wake_at = wake_at if wake_at < self._give_up_at else self._give_up_at
        if self._move_at < inf:
            self.wake_at = min(self.wake_at, self._move_at)
            return frame(wire.DRAIN, wire.MOVING, done) + data
        return frame(wire.DRAIN, b"", done) + data if self.draining else data

    def return_to_relay(self, now: float) -> None:
        """Ask for no more tasks on this connection, and hang up once those on their way have arrived."""
        self._move_at = min(self._move_at, now + PARTING_S)
        self._hurry(now)

    def drain(self, now: float) -> None:
        """Take no more tasks. The drain is over when `tasks` is empty and the last flush is written."""
        self.draining = True
        self._hurry(now)

    def release(self, task: Task, code: Code, now: float) -> None:
        """Give up the seat of a task that still runs. `code` becomes its outcome."""
        self.drop(task, code)
        self.hand_back(task, now)

    def hand_back(self, task: Task, now: float, never_began: bool = False) -> None:
        """The second half of `release`, after `drop`."""
        self._controls.append(wire.ROW.pack(task.ticket, wire.RELEASED, wire.DECLINED if never_began else 0))
        self._hurry(now)

    def note(
        self,
        note: TaskNote,
        now: float,
        confirmation: Confirmation[Any] | None = None,
        is_stored: bool = False,
    ) -> None:
        """Even of a task that has ended. A state that `is_stored` waits for `end_upload`."""
        notes = self.notes = Notebook() if self.notes is None else self.notes
        if is_stored:
            notes.expect(note.ticket, confirmation)
        elif note.state is not None:
            notes.save(note.ticket, note.state, now, confirmation)
        if note.amounts or (confirmation and note.state is None):
            if confirmation and note.state is not None:
                confirmation.parts += 1
            notes.spend(note.ticket, note.amounts, confirmation)
        if note.amounts and (task := self.task_of(note.ticket)):
            task.has_spent = True
        if note.state is None or note.amounts or note.number or self.draining or notes.is_due:
            self._hurry(now)
        self._refuse_notes_unless_taken()

    def end_upload(self, ticket: bytes, serial: int, outcome: bytes | Answer, now: float) -> None:
        assert self.notes is not None
        self.notes.end_upload(ticket, serial, outcome, now)
        self._hurry(now)

    def _refuse_notes_unless_taken(self) -> None:
        if self.notes and self.welcome and not self.welcome.notes:
            self.notes.give_up(Answer(f"the worker {NO_NOTES}"))

    def may_run_again(self, task: Task, now: float) -> bool:
        """After `rest`. One that has spent must first hear that it is counted, and that budget is left.

        Each call that finds the budget gone asks again, since it may be raised.
        """
        if task.has_spent:
            self._ask_for_permit(task, now)
        if task.permit is None:
            return True
        if not task.permit.done():
            return False
        task.lacks_budget = task.permit.answer.has_budget is False
        if task.lacks_budget:
            self._ask_for_permit(task, now)
            return False
        task.permit = None
        return True

    def _ask_for_permit(self, task: Task, now: float) -> None:
        task.has_spent, task.permit = False, Confirmation()
        self.note(TaskNote(task.ticket), now, task.permit)

    def rest(self, task: Task, error: bytes, now: float) -> None:
        """Free the slot of a task that keeps its seat, and will run again. The shard is told of it."""
        self._resting.add(task)
        self.running -= 1
        self._done += 1
        if task.has_spent:
            self._ask_for_permit(task, now)
        if self.welcome and self.welcome.retrying:
            self._retrying.append(
                (task.ticket, error, self.notes.last_save(task.ticket) if self.notes else 0)
            )
        self._hurry(now)

    def wake(self, task: Task) -> None:
        """If the task was resting, it needs a slot again."""
        if task in self._resting:
            self._resting.remove(task)
            self.running += 1
            self._done -= 1

    def keep_slot(self) -> None:
        """The task that just ended has code still running. Call this before the next flush."""
        self.lingering += 1
        self._done -= 1
        self._crowded -= 1

    def free_slot(self, now: float) -> None:
        """The code that `keep_slot` was called for has stopped."""
        self.lingering -= 1
        self._done += 1
        self._crowded += 1
        self._hurry(now)

    def expire(self, now: float) -> list[Task]:
        """Release the running tasks whose results would be too old. The host calls this when it likes."""
        old = [
            task
            for task in self.tasks.values()
            if not task.row and (now - task.starts) * 1000 > task.offer.expires_ms
        ]
        for task in old:
            self.release(task, Code.TOO_OLD, now)
        return old

    def _take(self, count: int, payload: bytes, now: float, started: list[Task]) -> None:
        start = count * wire.TICKET_BYTES
        if len(payload) - start <= SHARED_OFFERS_BYTES:
            offers = _shared_offers(payload[start:])
        else:
            offers = decode(_offers, memoryview(payload)[start:])
        if len(offers) != count or self.welcome is None:
            raise errors.ProtocolError("tasks came before the Welcome, or do not match their tickets")
        tasks = self.tasks
        self._received += count
        room = 0 if self.draining else wire.UNANSWERED_ROWS
        at = 0
        for offer in offers:
            ticket = payload[at : at + 22]
            at += 22
            key, task = ticket[:8], Task(ticket, offer, now + offer.start_ms / 1000)
            most, counted = offer.extra.seats if offer.extra else 1, self._receipts.count(task, now)
            if most > 1:
                key, counted = ticket[:12], counted + self._seats.get(key, 0)
            if key in tasks or len(tasks) >= room or counted >= most:
                self._decline(ticket, now)
            else:
                if most > 1:
                    self._seats[ticket[:8]] = self._seats.get(ticket[:8], 0) + 1
                tasks[key] = task
                started.append(task)
                self.running += 1
        if self._done != self._told and self.running + self._done - self._told >= self._crowded:
            self._hurry(now)

    def _decline(self, ticket: bytes, now: float) -> None:
        """Free the slot. The seat is given up too, unless it is the very one that this worker has."""
        self._done += 1
        held = self.task_of(ticket)
        if held is None or held.ticket[8:12] != ticket[8:12]:
            self._controls.append(wire.ROW.pack(ticket, wire.RELEASED, wire.DECLINED))
        self._hurry(now)

    def _settle(self, payload: bytes, now: float, ended: list[Task]) -> None:
        if len(payload) % 16:
            raise errors.ProtocolError("an OUTCOMES frame holds part of a row")
        tasks = self.tasks
        for key, seat, outcome in _outcomes(payload):
            task = tasks.get(key)
            if (task is None or task.ticket[8:12] != seat) and (task := tasks.get(key + seat)) is None:
                continue
            if task.row:
                if outcome != _CANCELLED:
                    self._forget(task, key)
                    task.outcome = outcome
                    ended.append(task)
                    if outcome < FIRST_CODE:
                        self._receipts.add(task, now)
            elif outcome == _CANCELLED:
                self.drop(task, outcome)
                ended.append(task)
                if not self.running or self.running + self._done - self._told >= self._crowded:
                    self._hurry(now)

    def drop(self, task: Task, outcome: int) -> None:
        self.wake(task)
        self._forget(task, task.ticket[:8])
        task.outcome = outcome
        self.running -= 1
        self._done += 1

    def _forget(self, task: Task, round_: bytes) -> None:
        if not self._seats or self.tasks.get(round_) is task:
            del self.tasks[round_]
            return
        del self.tasks[task.ticket[:12]]
        if left := self._seats.pop(round_) - 1:
            self._seats[round_] = left

    def _obey(self, kind: int, payload: bytes, now: float) -> None:
        if kind == wire.WELCOME:
            self._greet(decode(_welcome, payload), now)
        elif kind == wire.HURRY:
            self.hurried = now
            if self._fresh:
                self._hurry(now)
        elif kind == wire.NOTED and self.notes is not None:
            self.notes.confirm(decode(_noted, payload), now)
            if self.notes.is_held_back or self._retrying or any(map(results.is_error, self._fresh)):
                self._hurry(now)
        elif kind == wire.READ and self._pacer:
            self._pacer.hear_report(payload, now)
        elif kind == wire.MOVE:
            raise Moved(decode(_names, payload))
        elif kind == wire.REJECT:
            reject = decode(_reject, payload)
            raise errors.by_name(reject.error)(reject.message)
        else:
            raise errors.ProtocolError(f"unknown frame type {kind}")

    def _greet(self, welcome: wire.Welcome, now: float) -> None:
        if self.welcome is None:
            self.wake_at = now
            self._pacer = Pacer(now) if welcome.protocol >= PACED_PROTOCOL else None
            self._resume(now)
        self.welcome = welcome
        if self.notes:
            self.notes.resend()
            self._refuse_notes_unless_taken()
            self._hurry(now)
        if self.hello.identity:
            self._receipts.moved_at = now
        self.hello.identity = welcome.identity
        self._on_welcome(welcome)

    def _resume(self, now: float) -> None:
        """The inventory goes first, since a result may take long to follow."""
        if self.tasks:
            self.hurried = now  # a HURRY may have gone to the last connection
        for task in self.tasks.values():
            left_ms = max(0, int((task.deadline - now) * 1000))
            if not task.row or task.deadline > self._connected:
                self._controls.append(pack_row(task.ticket, wire.HELD, left_ms.to_bytes(8, "little")))
            if task.row:
                (self._fresh if left_ms else self._late).append(task)

    def _hurry(self, now: float) -> None:
        if self.welcome is not None and now < self.wake_at:
            self.wake_at = now

    def _retrying_frames(self, done: int, notes: Notebook | None) -> bytes:
        retrying, self._retrying, going = self._retrying, [], []
        for ticket, error, save in retrying:
            if notes and notes.has_save(ticket, up_to=save):
                self._retrying.append((ticket, error, save))
            else:
                going.append((pack_row(ticket, wire.RETRYING, NO_WORD), error))
        return results.retrying_frames(going, done)

    def _result_frames(self, done: int, notes: Notebook | None) -> tuple[bytes, bytes]:
        """Fresh results, then one load of late ones, so that a backlog never stands in the way."""
        going, self._fresh = self._fresh, []
        if notes and (
            held := {task for task in going if results.is_error(task) and notes.has_save(task.ticket)}
        ):
            self._fresh = [task for task in going if task in held]
            going = [task for task in going if task not in held]
        rows, self._controls = self._controls, []
        room = LATE_LOAD_BYTES
        while self._late and room > 0:
            going.append(self._late.popleft())
            room -= results.size_bytes(going[-1])
        blobs = []
        for task in going:
            if task.blob is None:
                rows.append(task.row)
            else:
                blobs.append(task)
            if not task.sent:
                task.sent = True
                self.first_sent.append(task)
        numbers = results.numbers_frames(rows, done) if rows else b""
        return numbers, results.values_frames(blobs, done) if blobs else b""
