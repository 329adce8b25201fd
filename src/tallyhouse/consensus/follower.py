"""One term of following a leader: taking its entries and its snapshot."""

import math

from tallyhouse.consensus.ballot import epoch
from tallyhouse.consensus.holders import Holders
from tallyhouse.consensus.latency import Latency
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.machine import Machine
from tallyhouse.consensus.messages import Append, Appended, Chunk, ChunkReceived, Holds, Position
from tallyhouse.consensus.transfer import Incoming
from tallyhouse.consensus.tuning import Tuning
from tallyhouse.consensus.witnesses import Audit


class HistoryConflictError(Exception):
    """A leader contradicts a committed entry. The replica stops, because it may hold the only copy."""


class Follower:
    def __init__(
        self,
        leader: str,
        term: int,
        log: Log,
        machine: Machine,
        audit: Audit,
        unfinished: Incoming | None,
        tuning: Tuning,
    ) -> None:
        self.leader = leader
        self.heard_at = self.overdue_at = -math.inf
        self.entries_at = -math.inf  # when the last came
        self.slack_s = self.starved_s = 0.0  # as the leader last gave them
        self.diverged = False
        self.owes_digest = False  # see witnesses.py
        self.replies_first = False  # in this step, so that its leader learns of a commit before it applies
        self.may_wait = False  # to sync: see reserves.py
        self.incoming: Incoming | None = None
        self.unfinished = unfinished  # the latest transfer of any term, while a snapshot may be needed
        self.holders = Holders(term, log)
        self._tell: tuple[str, ...] = ()
        self._term = term
        self._log = log
        self._machine, self._audit, self._tuning = machine, audit, tuning
        self._agreed: tuple[int, int] | None = None  # an index, and a majority's digest there
        self._verified = 0  # the log is known to be the leader's up to here
        self._reported = 0
        self._goal = math.inf  # the leader's commit, when it was first known to be the current leader
        self._aim: tuple[int, float] | None = None  # a commit of the leader's to apply, and when it was heard
        self._sent_at = self._came_at = -math.inf  # of the last Append, on the leader's clock and on ours
        self._reply_due = False
        self._rewind_to: int | None = None

    @property
    def caught_up(self) -> bool:
        """Whether it holds all that had been committed when this process started."""
        log = self._log
        return log.commit >= max(self._goal, log.membership_index) and log.term(log.commit) == self._term

    def level_at(self, applied: int) -> float:
        """The last time as of which it has newly applied all that the leader had committed."""
        if not self._aim or self.diverged or min(applied, self._verified) < self._aim[0]:
            return -math.inf
        (_, heard_at), self._aim = self._aim, None
        return heard_at

    def append(self, message: Append, uptime_s: float) -> None:
        self._aim = self._aim or (message.commit, self.heard_at)
        log = self._log
        if message.contact_age < uptime_s:
            self._goal = min(self._goal, message.commit)
        self._sent_at, self.slack_s, self.starved_s = message.sent_at, message.slack_s, message.starved_s
        self._came_at, self._tell = self.heard_at, message.tell
        self._rewind_to, self.may_wait = None, message.may_wait
        self._reply_due |= not message.entries  # entries are answered when they are synced
        if self.diverged:
            return
        self.owes_digest = message.wants_digest or self.replies_first
        if message.wants_audit and not self._machine.backlog:
            self._audit.ask()
        if message.agreed is not None:
            self._agreed = message.commit, message.agreed
        if log.has(message.prev_index, message.prev_term):
            self._extend(message)
        elif message.prev_index < log.base and not self._after_force():
            self._verify(log.commit)
        elif message.prev_index <= log.commit:
            self._contradicted(message.prev_index)
        else:
            self._rewind_to = log.last if message.prev_index > log.last else log.commit
            self._reply_due = True

    def news(self, me: str, identity: int) -> list[tuple[str, Holds]]:
        """For the other followers, if it has synced more since its last reply."""
        if not self._tell or self._match <= self._reported:
            return []
        return [(node, Holds(self._term, identity, self._match)) for node in self._tell if node != me]

    def witness(self, me: str, identity: int, now: float) -> bool:
        """Applies what the leader waits to hear of, and heeds the majority. Returns whether it did either."""
        log, self.replies_first = self._log, False
        if (
            self._match > log.commit
            and (commit := self.holders.committed(me, identity, self._match)) > log.commit
        ):
            log.commit, self.owes_digest = commit, True
            size_bytes = log.size_bytes(self._machine.applied, commit)
            if self._reported < commit and size_bytes >= self._tuning.large_bytes:
                self.replies_first = True
                return False
        machine, has_applied = self._machine, self.owes_digest and self._machine.backlog > 0
        if has_applied:
            machine.apply(now)
            self._reply_due = True
        self.owes_digest &= machine.backlog > 0
        if self._agreed and self._agreed[0] == machine.applied <= self._verified:
            (_, agreed), self._agreed = self._agreed, None
            if machine.digest() not in (None, agreed):
                machine.overrule("its leader's")
                return True
            is_news, machine.agreed = machine.agreed != agreed, agreed
            return has_applied or (is_news and machine.applied == self._log.last)
        return has_applied

    def chunk(self, message: Chunk) -> ChunkReceived | None:
        position = message.position
        is_needed = self.diverged or 0 < self._machine.corrupt_at <= position.index
        if not is_needed and self._log.has(position.index, position.term):
            self._verify(position.index)
            return None
        if not is_needed and position.index <= self._log.commit:
            return None
        if not self.incoming or self.incoming.key < (message.term, message.transfer):
            self.incoming = self.unfinished = Incoming(message, self.unfinished)
        if self.incoming.key != (message.term, message.transfer):
            return None
        return self.incoming.add(message)

    def installed(self, position: Position) -> None:
        self.diverged = False
        if self.incoming and self.incoming.position == position:  # and not an earlier leader's
            self._verify(position.index)

    def _verify(self, index: int) -> None:
        self._verified = max(self._verified, index)
        coming = self.incoming.position.index if self.incoming else math.inf
        if coming <= self._verified and not 0 < self._machine.corrupt_at <= coming:
            self.incoming = None
        self.unfinished = self.incoming

    @property
    def owes_reply(self) -> bool:
        return self._reply_due or self._match > self._reported

    @property
    def _match(self) -> int:
        return 0 if self.diverged else min(self._verified, self._log.synced)

    def reply(
        self, identity: int, fit: bool, shortage: int, is_jammed: bool, latency: Latency, now: float
    ) -> Appended:
        match = self._match
        rewind_to, self._rewind_to = self._rewind_to, None
        self._reported, self._reply_due = match, False
        machine = self._machine
        is_of_this_log = machine.applied <= self._verified
        digest = machine.digest() if is_of_this_log else None
        state = machine.corrupt_at, machine.applied, digest, self._audit.bears_out(digest)
        return Appended(
            self._term,
            identity,
            match,
            self._sent_at,
            fit,
            rewind_to,
            self.diverged,
            shortage,
            is_jammed,
            *state,
            now - self._came_at,
            latency.own_sync_s,
            latency.slowest_sync_s,
        )

    def _extend(self, message: Append) -> None:
        log, index = self._log, message.prev_index
        for entry in message.entries:
            index += 1
            if log.has(index, entry.term):
                continue
            if index <= log.commit:
                self._contradicted(index)
                return
            if index <= log.last:
                log.truncate(index - 1)
            log.append(entry)
        self._verify(index)
        log.commit = max(log.commit, min(message.commit, self._verified))

    def _after_force(self) -> bool:
        return epoch(self._term) > epoch(self._log.last_term)

    def _contradicted(self, index: int) -> None:
        if not self._after_force():
            raise HistoryConflictError(
                f"leader {self.leader} contradicts committed entry {index}: "
                "a majority of this group's disks must have been rolled back"
            )
        self.diverged = self._reply_due = True
        self._verified = self._reported = 0
