"""What a worker's tasks have spent, until the cluster has counted it. It does no I/O.

Spend is sent as the totals of an **account**, one for each job, of which the shard adds what is new. Once the
totals are confirmed, the next spend opens another.

An amount joins an account only as it is sent. Until then it cannot have been counted, so it may wait for any
time: for a connection, for an account with room for its name, or for one that the shard answers.

A note also has **charges**, which say which seats the totals rose for. Each is in every note until one of
those is confirmed, and its serial lets the shard count it once.
"""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice
from math import inf
from typing import Any

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.model.notes import Amounts, added, total_of
from tallyhouse.wire.worker import ACCOUNT_S, NOTE_CHARGES, TICKET_SEAT, Charge, Note, Noted
from tallyhouse.worker.confirmations import Answer, Awaited, Confirmation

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
    sent: dict[int, int] = field(default_factory=dict)  # by unanswered serial: the last spend that it covers
    covers: int = 0


class Accounts:
    def __init__(self, serials: Iterator[int], refuse: Callable[[str], None]) -> None:
        self._serials, self._refuse = serials, refuse
        self._open: dict[bytes, _Account] = {}  # by job
        self._unsent: dict[bytes, tuple[bytes, Amounts]] = {}  # likewise, with a ticket
        self._seats: dict[tuple[bytes, str], dict[tuple[int, int], float]] = {}  # of those, by job and name
        self._spends = 0  # so far, which numbers them
        self._awaited: dict[bytes, Awaited] = {}  # by job

    def __bool__(self) -> bool:
        return bool(self._open or self._unsent)

    @property
    def has_unsent(self) -> bool:
        return bool(self._unsent)

    def spend(self, ticket: bytes, amounts: Amounts, confirmation: Confirmation[Any] | None) -> None:
        """With no amounts, it only asks whether the job has budget left once all before it is counted."""
        self._spends += 1
        _, unsent = self._unsent.setdefault(ticket[:4], (ticket, {}))
        known = {name: unsent[name] for name in amounts if name in unsent}
        if len(unsent) >= WAITING_NAMES and len(known) < len(amounts):
            self._refuse(why := f"a job's spend may have {limits.NOTE_NAMES} names")
            if confirmation:
                confirmation.settle(Answer(why))
            counted = self._open[ticket[:4]].note.spent if ticket[:4] in self._open else {}
            amounts = {name: amount for name, amount in amounts.items() if name in known or name in counted}
        unsent |= added(known, amounts)
        for name, amount in amounts.items():
            seats, seat = self._seats.setdefault((ticket[:4], name), {}), TICKET_SEAT.unpack_from(ticket)
            seats[seat] = total_of([seats.get(seat, 0), amount])
        if confirmation:
            self._awaited.setdefault(ticket[:4], Awaited()).add(self._spends, confirmation)

    def resend(self) -> None:
        for account in self._open.values():
            account.sent_at = -inf

    def confirm(self, answers: Mapping[int, Noted], now: float) -> None:
        for job, account in list(self._open.items()):
            for serial in sorted(account.sent.keys() & answers.keys()):
                noted = answers[serial]
                self._settle(job, account.sent[serial], Answer(noted.refusal, noted.has_budget))
                account.heard_at = now
                account.sent = {later: covers for later, covers in account.sent.items() if later > serial}
                account.note = replace(account.note, charges=_after(serial, account.note.charges))
            if account.note.serial in answers:
                self._close(job)

    def give_up(self, answer: Answer) -> None:
        for job in list(self._awaited):
            self._settle(job, inf, answer)

    def take(self, now: float, is_last: bool) -> list[tuple[bytes, Note]]:
        """The notes to send, each with a ticket."""
        for job in [job for job, account in self._open.items() if account.added_at < now - ACCOUNT_S]:
            self._refuse(why := "the cluster was out of reach for so long that some spend may not be counted")
            self._settle(job, self._open[job].covers, Answer(why))
            self._close(job)  # the shard may forget what it has counted of it
        for job in list(self._unsent):
            self._enter(job, now, is_last)
        going = [account for account in self._open.values() if account.sent_at < now - RESEND_S]
        for account in going:
            account.sent_at = now
            account.sent[account.note.serial] = account.covers
        return [(account.ticket, account.note) for account in going]

    def _enter(self, job: bytes, now: float, is_last: bool) -> None:
        """An account that cannot take it all takes none, or it might never be confirmed."""
        (ticket, unsent), account = self._unsent[job], self._open.get(job)
        totals = account.note.spent if account else {}
        new = islice((name for name in unsent if name not in totals), limits.NOTE_NAMES - len(totals))
        names = [*(name for name in totals if name in unsent), *new]
        if account and not is_last and (len(names) < len(unsent) or account.heard_at < now - OPEN_S):
            return
        charges = dict(account.note.charges) if account else {}
        if (room := NOTE_CHARGES - sum(map(len, charges.values()))) <= 0 and not is_last:
            return
        serial = next(self._serials)
        for name in names:
            seats = self._seats[job, name]
            parts = [(serial, *seat, seats.pop(seat)) for seat in list(islice(seats, room))]
            charges[name], room = charges.get(name, []) + parts, room - len(parts)
            if seats and not is_last:  # the rest wait for room
                totals = added(totals, {name: total_of(amount for *_, amount in parts)})
                unsent[name] = total_of(seats.values())
            else:
                totals = added(totals, {name: unsent.pop(name)})
                del self._seats[job, name]
        note = Note(
            serial, account=account.note.account if account else serial, spent=totals, charges=charges
        )
        account = self._open.setdefault(job, _Account(ticket, note, now, now))
        account.note, account.added_at, account.sent_at = note, now, -inf
        if not unsent:
            del self._unsent[job]
            account.covers = self._spends

    def _settle(self, job: bytes, up_to: float, answer: Answer) -> None:
        if awaited := self._awaited.get(job):
            awaited.settle(up_to, answer)
            if not awaited:
                del self._awaited[job]

    def _close(self, job: bytes) -> None:
        """Names that keep coming go first in the next, ahead of any number that came once."""
        totals = self._open.pop(job).note.spent
        if job in self._unsent:
            ticket, unsent = self._unsent[job]
            self._unsent[job] = ticket, {name: unsent[name] for name in totals if name in unsent} | unsent


def _after(serial: int, charges: dict[str, list[Charge]]) -> dict[str, list[Charge]]:
    later = {name: [each for each in parts if each[0] > serial] for name, parts in charges.items()}
    return {name: parts for name, parts in later.items() if parts}
