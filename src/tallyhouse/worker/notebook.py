"""Keeps what tasks have saved and spent until the cluster has synced it. It does no I/O.

A note may arrive any number of times, and by any connection:

- A save has a rising serial, and only a seat's latest is kept. It leaves with the worker's next frame, so a
  task may save as often as it likes.
- Spend is sent as the totals of an **account**, one for each job, of which the shard adds what is new. Once
  the totals are confirmed, the next spend opens another account.
"""

import itertools
from dataclasses import dataclass, field
from math import inf

import msgspec

from tallyhouse import limits
from tallyhouse.model.notes import Amounts, added
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import frame
from tallyhouse.worker.results import NO_WORD, pack_row

RESEND_S = 3.0  # a gateway keeps a note through a failover, and drops one only if it has no room
WINDOW_BYTES = 256 << 10  # of saves on their way, so that results never wait long behind them
PAGE_BYTES = 128  # that a save counts as, besides its state
FRAME_ACCOUNTS = 256

_pack = msgspec.msgpack.Encoder().encode


@dataclass(slots=True)
class _Page:
    ticket: bytes
    note: wire.Note
    heard_at: float  # of an account: when it was opened, or the shard last confirmed any of it
    sent_at: float = -inf
    sent: set[int] = field(default_factory=set)  # the serials under which it has gone since

    @property
    def size(self) -> int:
        return len(self.note.save or b"") + PAGE_BYTES


class Notebook:
    def __init__(self) -> None:
        self.refusals: list[str] = []  # the owner takes them
        self.is_held_back = False  # some save waits for room in the window
        self._serials = itertools.count(1)
        self._unsent: dict[bytes, _Page] = {}  # saves, by ticket
        self._sent: dict[bytes, _Page] = {}  # likewise, the latest that each has on its way
        self._accounts: dict[bytes, _Page] = {}  # by job

    def __bool__(self) -> bool:
        return bool(self._unsent or self._sent or self._accounts)

    def has_save(self, ticket: bytes) -> bool:
        return ticket in self._unsent or ticket in self._sent

    def save(self, ticket: bytes, state: bytes, now: float) -> None:
        self._unsent[ticket] = _Page(ticket, wire.Note(next(self._serials), save=state), now)

    def spend(self, ticket: bytes, amounts: Amounts, now: float) -> None:
        self._close_old_accounts(now)
        serial, page = next(self._serials), self._accounts.get(ticket[:4])
        account, totals = (page.note.account, added(page.note.spent, amounts)) if page else (serial, amounts)
        if len(totals) > limits.NOTE_NAMES:
            self.refusals.append(f"a job's spend may have {limits.NOTE_NAMES} names")
            return
        note = wire.Note(serial, account=account, spent=totals)
        page = self._accounts.setdefault(ticket[:4], _Page(ticket, note, now))
        page.note, page.sent_at = note, -inf

    def resend(self) -> None:
        """For a new connection, or a relay's new link."""
        self._unsent, self._sent = self._sent | self._unsent, {}
        for page in self._accounts.values():
            page.sent_at = -inf

    def confirm(self, answers: list[tuple[int, str]], now: float) -> None:
        serials = dict(answers)
        self.refusals += filter(None, serials.values())
        self._sent = {ticket: page for ticket, page in self._sent.items() if page.note.serial not in serials}
        for job, page in list(self._accounts.items()):
            if page.note.serial in serials:
                del self._accounts[job]
            elif page.sent.intersection(serials):
                page.heard_at, page.sent = now, set()

    def take_frames(self, done: int, now: float) -> bytes:
        self._close_old_accounts(now)
        if any(page.sent_at < now - RESEND_S for page in self._sent.values()):
            self.resend()
        going = [page for page in self._accounts.values() if page.sent_at < now - RESEND_S]
        room, saves = WINDOW_BYTES - sum(page.size for page in self._sent.values()), []
        for page in self._unsent.values():
            if room <= 0:
                break
            saves.append(page)
            room -= page.size
        for page in saves:
            self._sent[page.ticket] = self._unsent.pop(page.ticket)
        self.is_held_back = bool(self._unsent)
        for page in going + saves:
            page.sent_at = now
            page.sent.add(page.note.serial)
        loads = [going[at : at + FRAME_ACCOUNTS] for at in range(0, len(going), FRAME_ACCOUNTS)]
        return b"".join(_frame(pages, done) for pages in (*loads, saves) if pages)

    def _close_old_accounts(self, now: float) -> None:
        """The shard may have forgotten what it had counted of them."""
        for job in [job for job, page in self._accounts.items() if page.heard_at < now - wire.ACCOUNT_S]:
            del self._accounts[job]
            self.refusals.append(
                "the cluster was out of reach for so long that some spend may not be counted"
            )


def _frame(pages: list[_Page], done: int) -> bytes:
    rows = b"".join(pack_row(page.ticket, wire.NOTE, NO_WORD) for page in pages)
    return frame(wire.VALUES, _pack([rows, [_pack(page.note) for page in pages]]), done)
