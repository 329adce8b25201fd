"""Keeps what tasks have saved and spent until the cluster has synced it. It does no I/O.

A note may arrive any number of times, and by any connection:

- A save has a rising serial, and only a seat's latest is kept. It leaves with the worker's next frame, so a
  task may save as often as it likes.
- Spend is sent as the totals of an account: see accounts.py.

So the answer to a note also settles the confirmations of all that it replaced.

Results travel behind saves, so only a **window** of those is on its way: what the cluster has lately been
confirming in a moment. A save with no answer may still be on a slow link, where a copy would only add to the
queue. So it is sent again once a **probe** that followed it has been answered, which a gateway does at once.
That answer frees the window too, so a probe follows each full one. Saves then reach the gateway as fast as
the link allows, however slow the shard is. The gateway keeps each seat's latest, and outlives the worker.
"""

import itertools
from collections import deque
from dataclasses import dataclass
from math import inf
from typing import Any

import msgspec

from tallyhouse import limits
from tallyhouse.model.notes import Amounts
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import frame
from tallyhouse.worker.accounts import RESEND_S, Accounts
from tallyhouse.worker.confirmations import Answer, Awaited, Confirmation
from tallyhouse.worker.results import NO_WORD, pack_row

WINDOW_BYTES = 256 << 10, 4 * limits.MIB  # the least and the most
WINDOW_S = 0.3
LULL_S = 2.0  # between bursts of saves, through which the window keeps its size
PAGE_BYTES = 128  # that a save counts as, besides its state
KEPT_PROBES = 256
FRAME_NOTES = 256
NO_TICKET = bytes(wire.TICKET_BYTES)  # of a probe

_pack = msgspec.msgpack.Encoder().encode


@dataclass(slots=True)
class _Page:
    ticket: bytes
    note: wire.Note
    at: float  # since when its seat has had a save to send, and then when it was sent
    has_arrived: bool = False  # at the gateway, as a probe has shown

    @property
    def size(self) -> int:
        return len(self.note.save or b"") + PAGE_BYTES


class Notebook:
    def __init__(self) -> None:
        self.refusals: list[str] = []  # the owner takes them
        self.is_held_back = False  # some note waits for an answer to others
        self._new_bytes = 0  # of saves, since the last frames
        self._serials = itertools.count(1)
        self._accounts = Accounts(self._serials, self.refusals.append)
        self._owed: dict[bytes, range] = {}  # by ticket, the span of its saves' serials that has no answer
        self._awaited: dict[bytes, Awaited] = {}  # by ticket
        self._unsent: dict[bytes, _Page] = {}  # likewise
        self._sent: dict[int, _Page] = {}  # by serial, the earliest first
        self._confirmed: deque[tuple[float, int]] = deque()  # when, and how many bytes
        self._probed_at = -inf  # when the last probe left that is no longer awaited
        self._probes: deque[tuple[int, float]] = deque(maxlen=KEPT_PROBES)  # serials, and when they left

    def __bool__(self) -> bool:
        return bool(self._owed or self._accounts)

    @property
    def is_due(self) -> bool:
        """Whether so much is saved that the link must not stand idle until the next heartbeat."""
        return self._new_bytes >= WINDOW_BYTES[0] and not self.is_held_back

    def last_save(self, ticket: bytes) -> int:
        """Its serial, or 0 if it has been answered."""
        return self._owed[ticket][-1] if ticket in self._owed else 0

    def has_save(self, ticket: bytes, up_to: float = inf) -> bool:
        """That has no answer, and neither has a later one."""
        return ticket in self._owed and self._owed[ticket].start <= up_to

    def behind_s(self, now: float) -> float:
        """For how long a save has been waiting for room in the window."""
        return now - next(iter(self._unsent.values())).at if self._unsent and self.is_held_back else 0.0

    def save(
        self, ticket: bytes, state: bytes, now: float, confirmation: Confirmation[Any] | None = None
    ) -> None:
        self._add_page(ticket, self.expect(ticket, confirmation), state, now)

    def expect(self, ticket: bytes, confirmation: Confirmation[Any] | None) -> int:
        """Take a save's place in the order, while its state is being uploaded."""
        serial = next(self._serials)
        if confirmation:
            self._awaited.setdefault(ticket, Awaited()).add(serial, confirmation)
        self._owed[ticket] = range(self._owed[ticket].start if ticket in self._owed else serial, serial + 1)
        return serial

    def end_upload(self, ticket: bytes, serial: int, outcome: bytes | Answer, now: float) -> None:
        """With its state, or else a refusal. A later save that has gone ahead answers for it."""
        pages = [
            page
            for page in (*self._sent.values(), self._unsent.get(ticket))
            if page and page.ticket == ticket
        ]
        if not self.has_save(ticket, up_to=serial) or any(page.note.serial > serial for page in pages):
            return
        if isinstance(outcome, bytes):
            self._add_page(ticket, serial, outcome, now)
            return
        self.refusals.append(outcome.refusal)
        self._unsent.pop(ticket, None)
        for page in pages:
            self._sent.pop(page.note.serial, None)
        if awaited := self._awaited.get(ticket):
            awaited.settle(serial, outcome)
        self._clear(ticket, serial)

    def _clear(self, ticket: bytes, up_to: int) -> None:
        if rest := range(up_to + 1, self._owed.pop(ticket).stop):
            self._owed[ticket] = rest
        else:
            self._awaited.pop(ticket, None)

    def _add_page(self, ticket: bytes, serial: int, state: bytes, now: float) -> None:
        since = self._unsent[ticket].at if ticket in self._unsent else now
        self._unsent[ticket] = _Page(ticket, wire.Note(serial, save=state), since)
        self._new_bytes += len(state) if since == now else 0

    def spend(self, ticket: bytes, amounts: Amounts, confirmation: Confirmation[Any] | None = None) -> None:
        self._accounts.spend(ticket, amounts, confirmation)

    def give_up(self, answer: Answer) -> None:
        """Settle every confirmation so. The notes themselves are kept."""
        self._accounts.give_up(answer)
        while self._awaited:
            self._awaited.popitem()[1].settle(inf, answer)

    def resend(self) -> None:
        """For a new connection, or a relay's new link."""
        self._take_back(list(self._sent.values()))
        self._confirmed.clear()
        self._probed_at = self._probes[-1][1] if self._probes else -inf
        self._accounts.resend()

    def confirm(self, noted: list[wire.Noted], now: float) -> None:
        answers = {each.serial: each for each in noted}
        probed_at = max((at for serial, at in self._probes if serial in answers), default=-inf)
        for serial, _ in self._probes:
            answers.pop(serial, None)
        self.refusals += [each.refusal for each in answers.values() if each.refusal]
        self._accounts.confirm(answers, now)
        pages = [self._sent.pop(serial) for serial in sorted(answers) if serial in self._sent]
        for page in pages:
            if awaited := self._awaited.get(page.ticket):
                awaited.settle(page.note.serial, Answer(answers[page.note.serial].refusal))
        latest = {page.ticket: page.note.serial for page in pages}
        for ticket, serial in latest.items():
            self._clear(ticket, serial)
        self._sent = {n: page for n, page in self._sent.items() if n > latest.get(page.ticket, 0)}
        self._probed_at = max(self._probed_at, probed_at)
        arrived = list(itertools.takewhile(lambda page: page.at <= probed_at, self._sent.values()))
        if size := sum(page.size for page in pages + arrived if not page.has_arrived):
            self._confirmed.append((now, size))
        for page in arrived:
            page.has_arrived = True
        self._take_back([page for page in arrived if page.at < now - RESEND_S or not self._is_latest(page)])

    def take_frames(self, done: int, now: float, is_last: bool = False) -> bytes:
        """The last frames have all that is left, since a gateway keeps a note after its worker has gone."""
        notes, self._new_bytes = self._accounts.take(now, is_last), 0
        on_their_way = sum(page.size for page in self._sent.values() if not page.has_arrived)
        room = inf if is_last else self._window(now) - on_their_way
        while self._unsent and room > 0:
            page = self._unsent.pop(next(iter(self._unsent)))
            page.at, page.has_arrived, self._sent[page.note.serial] = now, False, page
            notes.append((page.ticket, page.note))
            room -= page.size
        self.is_held_back = bool(self._unsent) or self._accounts.has_unsent
        if self._is_probe_due(now):
            self._probes.append((serial := next(self._serials), now))
            notes.append((NO_TICKET, wire.Note(serial)))
        return _frames(notes, done)

    def _is_probe_due(self, now: float) -> bool:
        if not self._sent:
            return False
        sent_at, asked_at = next(iter(self._sent.values())).at, self._probes[-1][1] if self._probes else -inf
        needs_room = bool(self._unsent) and asked_at == self._probed_at
        return needs_room or max(sent_at, asked_at) < now - RESEND_S

    def _window(self, now: float) -> int:
        last = self._confirmed[-1][0] if self._confirmed else now
        while self._confirmed and self._confirmed[0][0] < max(last - WINDOW_S, now - LULL_S):
            self._confirmed.popleft()
        least, most = WINDOW_BYTES
        return min(most, max(least, sum(size for _, size in self._confirmed)))

    def _is_latest(self, page: _Page) -> bool:
        return self.last_save(page.ticket) == page.note.serial

    def _take_back(self, pages: list[_Page]) -> None:
        """They are no longer on their way."""
        for page in pages:
            del self._sent[page.note.serial]
        if again := {page.ticket: page for page in pages if self._is_latest(page)}:
            self._unsent = again | self._unsent


def _frames(notes: list[tuple[bytes, wire.Note]], done: int) -> bytes:
    """Each is short, since a gateway reads no note until its frame is whole."""
    frames, rows, blobs, size = [], [], [], 0
    for count, (ticket, note) in enumerate(notes, 1):
        rows.append(pack_row(ticket, wire.NOTE, NO_WORD))
        blobs.append(_pack(note))
        size += len(blobs[-1])
        if size > limits.STATE_BYTES // 2 or len(rows) == FRAME_NOTES or count == len(notes):
            frames.append(frame(wire.VALUES, _pack([b"".join(rows), blobs]), done))
            rows, blobs, size = [], [], 0
    return b"".join(frames)
