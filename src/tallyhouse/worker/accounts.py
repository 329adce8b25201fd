"""What a worker's tasks have spent, until the cluster has counted it. It does no I/O.

Spend is sent as the totals of an **account**, one for each job, of which the shard adds what is new. Once the
totals are confirmed, the next spend opens another.

An amount joins an account only as it is sent. Until then it cannot have been counted, so it may wait for any
time: for a connection, for an account with room for its name, or for one that the shard answers.
"""

from collections.abc import Callable, Iterator, Set
from dataclasses import dataclass, field
from itertools import islice
from math import inf

from tallyhouse import limits
from tallyhouse.model.notes import Amounts, added
from tallyhouse.wire.worker import ACCOUNT_S, Note

RESEND_S = 3.0  # a gateway keeps a note through a failover, and drops one only if it has no room
OPEN_S = 60.0  # with no answer, after which an account takes no more, as it may have to be given up
WAITING_NAMES = 10_000  # of one job


@dataclass(slots=True)
class _Account:
    ticket: bytes
    note: Note
    heard_at: float  # when it was opened, or the shard last confirmed any of it
    added_at: float
    sent_at: float = -inf
    sent: set[int] = field(default_factory=set)  # the serials under which it has gone since `heard_at`


class Accounts:
    def __init__(self, serials: Iterator[int], refuse: Callable[[str], None]) -> None:
        self._serials, self._refuse = serials, refuse
        self._open: dict[bytes, _Account] = {}  # by job
        self._unsent: dict[bytes, tuple[bytes, Amounts]] = {}  # likewise, with a ticket

    def __bool__(self) -> bool:
        return bool(self._open or self._unsent)

    @property
    def has_unsent(self) -> bool:
        return bool(self._unsent)

    def spend(self, ticket: bytes, amounts: Amounts) -> None:
        _, unsent = self._unsent.setdefault(ticket[:4], (ticket, {}))
        known = {name: unsent[name] for name in amounts if name in unsent}
        if len(unsent) >= WAITING_NAMES and len(known) < len(amounts):
            self._refuse(f"a job's spend may have {limits.NOTE_NAMES} names")
            counted = self._open[ticket[:4]].note.spent if ticket[:4] in self._open else {}
            amounts = {name: amount for name, amount in amounts.items() if name in known or name in counted}
        unsent |= added(known, amounts)

    def resend(self) -> None:
        for account in self._open.values():
            account.sent_at = -inf

    def confirm(self, serials: Set[int], now: float) -> None:
        for job, account in list(self._open.items()):
            if account.note.serial in serials:
                self._close(job)
            elif not account.sent.isdisjoint(serials):
                account.heard_at, account.sent = now, set()

    def take(self, now: float, is_last: bool) -> list[tuple[bytes, Note]]:
        """The notes to send, each with a ticket."""
        for job in [job for job, account in self._open.items() if account.added_at < now - ACCOUNT_S]:
            self._close(job)  # the shard may forget what it has counted of it
            self._refuse("the cluster was out of reach for so long that some spend may not be counted")
        for job in list(self._unsent):
            self._enter(job, now, is_last)
        going = [account for account in self._open.values() if account.sent_at < now - RESEND_S]
        for account in going:
            account.sent_at = now
            account.sent.add(account.note.serial)
        return [(account.ticket, account.note) for account in going]

    def _enter(self, job: bytes, now: float, is_last: bool) -> None:
        """An account that cannot take it all takes none, or it might never be confirmed."""
        (ticket, unsent), account = self._unsent[job], self._open.get(job)
        totals = account.note.spent if account else {}
        new = islice((name for name in unsent if name not in totals), limits.NOTE_NAMES - len(totals))
        names = [*(name for name in totals if name in unsent), *new]
        if account and not is_last and (len(names) < len(unsent) or account.heard_at < now - OPEN_S):
            return
        serial, totals = next(self._serials), added(totals, {name: unsent.pop(name) for name in names})
        note = Note(serial, account=account.note.account if account else serial, spent=totals)
        account = self._open.setdefault(job, _Account(ticket, note, now, now))
        account.note, account.added_at, account.sent_at = note, now, -inf
        if not unsent:
            del self._unsent[job]

    def _close(self, job: bytes) -> None:
        """Names that keep coming go first in the next, ahead of any number that came once."""
        totals = self._open.pop(job).note.spent
        if job in self._unsent:
            ticket, unsent = self._unsent[job]
            self._unsent[job] = ticket, {name: unsent[name] for name in totals if name in unsent} | unsent
