"""One replica of a group. Messages, time and finished disk jobs go in; sends and disk jobs come out.

This is Raft, changed so that a disk may forget. __init__.py has the rules and the argument for them.
A member holds a `Leader` or a `Follower` for the current term, and `Election` runs the votes in between.

- A replica whose disk is not proven to be current takes a new **identity** before it sends anything.
- A **seat** here is a node's place in the membership, and has nothing to do with a round's seats. Only the
  identity that holds a seat counts toward a quorum.
- A **pre-vote** changes no term.
- No message leaves while a change of term, vote or identity has yet to be synced (`_take_output`).
"""

import math
from collections.abc import Mapping, Sequence
from random import Random

from tallyhouse.consensus.ballot import EPOCH_SHIFT, epoch
from tallyhouse.consensus.disk import Job, Load, Output, Read, Result, Save, Scrub, Snapshot, Stored, Write
from tallyhouse.consensus.election import Election
from tallyhouse.consensus.follower import Follower
from tallyhouse.consensus.latency import Latency
from tallyhouse.consensus.leader import CAUGHT_UP_ENTRIES, Leader
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.machine import Machine
from tallyhouse.consensus.membership import VACANT, Membership
from tallyhouse.consensus.messages import (
    Append,
    Appended,
    Chunk,
    ChunkReceived,
    Entry,
    Force,
    Holds,
    Message,
    Order,
    Position,
    TakeOver,
    Vote,
    VoteRequest,
)
from tallyhouse.consensus.placement import Placement
from tallyhouse.consensus.purge import Purge
from tallyhouse.consensus.service import MemberStatus, Role, Service
from tallyhouse.consensus.transfer import Incoming
from tallyhouse.consensus.tuning import Tuning
from tallyhouse.consensus.witnesses import Audit
from tallyhouse.consensus.writer import Writer
from tallyhouse.stalls import STALL_S, Stalls

IDENTITY_BITS = 62
MAX_HELD_MESSAGES = 64
REVIEW_S = 0.2  # at most, between a follower's steps that are not routine
BEHIND_S = 2.0  # a follower that lacks what was committed this long ago is catching up


class Member:
    """Call `step` after any input, unless it `is_waiting`, and again at `wake_at`. Report jobs to `finished`.

    `founders` starts a new group, and is honoured only on a disk that has never been used.
    """

    def __init__(
        self,
        me: str,
        group: int,
        nodes: Sequence[str],
        service: Service,
        stored: Stored,
        random: Random,
        now: float,
        founders: Sequence[str] = (),
        tuning: Tuning = Tuning(),  # noqa: B008 (frozen)
    ) -> None:
        self.wake_at = now
        self._tuning = tuning
        self._placement = Placement(me, group, [])
        self.set_nodes(nodes)
        self._output = Output()
        self._log = Log(stored.snapshot.position if stored.snapshot else Position())
        self.latency = Latency(tuning)
        self._writer = Writer(stored.state, self._log, self.latency, tuning)
        self._machine = Machine(service, self._log, tuning, random)
        self._audit, self.uncompared = Audit(self._machine, self._log), self._machine.uncompared
        self._purge = Purge(self._log, self._writer, tuning, random)
        self._election = Election(
            self._placement, self._log, self._writer, self._output, self.latency, tuning, random, now
        )
        self._leader: Leader | None = None
        self._follower: Follower | None = None
        self._unfinished: Incoming | None = None
        self._installing: Save | None = None
        self._damage = stored.damage
        self.stalls = Stalls()
        self.stalls.look(now)
        self._is_stirred = True  # by other news than entries, their replies and their writes,
        self._has_traffic = False  # and by those
        self._contact_at = self._level_at = -math.inf
        self._started_at = self._applied_at = self._reviewed_at = now
        self._load(stored, founders, random, now)

    def _load(self, stored: Stored, founders: Sequence[str], random: Random, now: float) -> None:
        log = self._log
        if stored.snapshot:
            self._machine.restore(stored.snapshot, now)
        for entry in stored.entries:
            log.append(entry)
        log.synced = log.last
        log.commit = max(log.commit, min(stored.commit, log.last))
        if not stored.proven:
            self._writer.change(identity=random.getrandbits(IDENTITY_BITS) + 1)
        if founders and not log.last and not stored.damage and not stored.state.identity:
            log.append(Entry(0, membership=Membership(dict.fromkeys(sorted(founders), VACANT))))
            self._writer.change(lost=False)

    def receive(self, node: str, message: Message, now: float) -> None:
        if isinstance(message, Append):
            self._election.hear(node, message.slack_s, now)
            if self._follower and message.term == self._term and message.slack_s == self._follower.slack_s:
                self._has_traffic = True
                self._from_leader(node, message, now)
                return
        if isinstance(message, Holds):
            if self._follower and message.term == self._term:
                self._has_traffic = True
                self._follower.holders.hear(node, message)
            return
        self._is_stirred |= not isinstance(message, Appended) or message.rewind_to is not None
        pre_vote = isinstance(message, VoteRequest) and message.pre_vote
        if message.term > self._term and not pre_vote and not isinstance(message, Force):
            self._writer.change(term=message.term, vote=0)
            self._abandon_term(now)
        if isinstance(message, VoteRequest):
            self._election.answer(node, message, self._has_leader(now), now)
        elif isinstance(message, Vote):
            self._election.count(node, message, now)
        elif isinstance(message, Force):
            self._force(message.order, now, first_hand=False)
        elif isinstance(message, Appended | ChunkReceived):
            self._from_follower(node, message, now)
        elif message.term == self._term:
            self._from_leader(node, message, now)
        else:  # tell a deposed leader so
            self._output.sends.append((node, Appended(self._term, self._identity, 0, -math.inf, fit=False)))

    def disconnected(self, node: str, now: float) -> None:
        """A reset is a hint only: the others still refuse a pre-vote while they hear the leader."""
        if self._follower and self._follower.leader == node:
            self._follower.heard_at = self._follower.overdue_at = -math.inf
            self._is_stirred = True
            self._election.hurry(node, now)
        elif self._leader and (peer := self._leader.replication.peers.get(node)):
            peer.fit, peer.has_reset = False, True

    def finished(self, job: Job, result: Result, now: float) -> None:
        error = result if isinstance(result, OSError) else None
        self._is_stirred |= not isinstance(job, Write) or not self._writer.is_steady or bool(error)
        if isinstance(job, Write):
            self._has_traffic = True
            self._writer.finished(job, error, now)
        elif isinstance(job, Scrub):
            self._machine.scrubbed(error, now)
            if error:
                self._writer.change()  # for the mark, or as the state may be in a damaged segment
        elif isinstance(job, Save):
            self._saved(job, result, now)
        elif job is self._audit.job:
            self._audit.finished(result)
        elif self._leader and isinstance(job, Read | Load):
            self._leader.replication.finished(job, result, now)

    def set_nodes(self, nodes: Sequence[str]) -> None:
        if not nodes:
            raise ValueError("a group needs at least one node")
        self._placement.nodes = list(nodes)

    def set_shortage(self, shortage: int) -> None:
        self._placement.shortage = shortage

    def set_slowness(self, slowness: Mapping[str, float]) -> None:
        self._placement.slowness = slowness

    def hold_back(self, is_held_back: bool) -> None:
        self._machine.hold_back(is_held_back)

    def fence(self, is_fenced: bool) -> None:
        self._machine.is_fenced, self._is_stirred = is_fenced, True

    def hear_of(self, later_epoch: int, now: float) -> None:
        """A recovery was forced. It is as if a message had come from there."""
        if later_epoch > epoch(self._term):
            self._writer.change(term=later_epoch << EPOCH_SHIFT, vote=0)
            self._abandon_term(now)
            self._is_stirred = True

    @property
    def forced(self) -> tuple[int, str] | None:
        """The last epoch that it began, and the token that ordered it."""
        return self._election.forced

    def purge(self, now: float) -> None:
        """Soon leave nothing on this disk but the state, and the entries that are yet to be applied."""
        self._purge.request(now)

    def hand_over(self) -> None:
        self._placement.retiring = True

    def pass_lead(self, heir: str, now: float) -> None:
        """Hand over to that node, if this one leads and that one is soon ready."""
        if self._leader:
            self._leader.name_heir(heir, now)

    def beat(self, now: float) -> None:
        """If it leads, beat at the next step, so that `confirmed_at` soon passes `now`."""
        if self._leader:
            self._leader.replication.beat(now)

    def force_recover(self, order: Order, now: float) -> None:
        """Go on from the best log within reach. It does nothing to a group that has a leader."""
        self._force(order, now, first_hand=True)

    def step(self, now: float) -> Output:
        if self.stalls.look(now):
            (self._leader or self._election).excuse_stall(now)
        self._share_patience()
        if self._follower:
            self._is_stirred |= self._follower.witness(self._placement.me, self._identity, now)
        is_routine = self._has_traffic and not self._is_stirred and now < self._reviewed_at + REVIEW_S
        self._is_stirred = self._has_traffic = False
        if is_routine := is_routine and self._hears_leader(now):
            self._reply(now)
            self._start_write(now)
        else:
            self._review(now)
        due_at = self._leader.wake_at() if self._leader else self._election.wake_at
        slack_s = self.stalls.slack_s = self.slack_s
        if self._follower and not slack_s and self._hears_leader(now):
            due_at = min(due_at, self._follower.overdue_at)
        if self._leader:
            behind = self._machine.backlog > 0 and not self._leader.witnesses.is_awaited
        else:
            behind = self._is_stirred or self._apply_due(now, sent=True)
        self.wake_at = now if behind else min(due_at, now + STALL_S * 0.6 + slack_s)
        return self._take_output(is_routine)

    def _review(self, now: float) -> None:
        self._reviewed_at = now
        asked_s = self._leader.replication.starved_s if self._leader else 0.0
        extra_s = max(self.stalls.extra_s, self._election.leeway_s(now), asked_s)
        if self._leader and not self._leader.has_quorum(now, extra_s):
            self._abandon_term(now)
        elif self._leader and self._leader.needs_new_term:
            self._abandon_term(now)
            self._election.stand(now)
        if not self._leader:
            self._follow(now)
        if self._leader:
            self._leader.step(now)
            self._contact_at = max(self._contact_at, self._leader.contact_at)
            self._level_at = now
        elif self._follower:
            self._level_at = max(self._level_at, self._follower.level_at(self._machine.applied))
        if self._writer.state.lost and self._is_repaired():
            self._writer.change(lost=False)
        self._start_jobs(now)

    def status(self, now: float) -> MemberStatus:
        role: Role = "candidate" if self._election.pre_vote or self._election.ballot else "follower"
        leader = self._follower.leader if self._follower and role == "follower" else None
        if self._leader:
            role, leader = "leader", self._placement.me
        damage = self._damage if self._writer.state.lost else ""
        damage = damage or (self._leader.witnesses.alarm if self._leader else "")
        return MemberStatus(
            role=role,
            leader=leader,
            term=self._term,
            voting=self._is_voting(),
            members=sorted(self._log.membership.seats) if self._log.membership else [],
            commit=self._log.commit,
            applied=self._machine.applied,
            waiting=self._waiting(leader, now),
            alarm=self._writer.alarm(now) or self._machine.corrupt_alarm or self._machine.error or damage,
            contact_age=now - self._contact_at,
            is_jammed=bool(self._writer.error),
            sync_s=self.latency.own_sync_s,
            round_trip_s=self.latency.trip_s,
        )

    def overdue_leader(self, now: float) -> str | None:
        """The leader whose beat is late, if the group is busy and nothing of late excuses that."""
        follower, election = self._follower, self._election
        if follower is None or not -math.inf < follower.overdue_at <= now:
            return None
        return None if follower.slack_s or election.extra_s or election.leeway_s(now) else follower.leader

    def jam(self, now: float) -> str:
        """Whose failed writes keep it from committing, or from being elected. Empty if nobody's do."""
        me, error = self._placement.me, self._writer.error
        if not self._leader:
            cure = "" if "; check" in error else "; check its disk"
            return error and f"node {me} {error}{cure}"
        nodes = self._leader.jammed(bool(error), now)
        return (
            f"the log cannot be written on {' or '.join(nodes)}; check the disk space, and /dev/shm"
            if nodes
            else ""
        )

    @property
    def is_waiting(self) -> bool:
        """Whether it leads, and no reply or write since its last step has left anything for the next.

        Of the three syncs of an entry, only the second commits it.
        """
        return self._leader is not None and not self._is_stirred and self._leader.is_waiting

    @property
    def confirmed_at(self) -> float:
        """While it leads: a time at which no later leader can have existed."""
        return self._leader.contact_at if self._leader else -math.inf

    @property
    def unapplied(self) -> bytes | None:
        """While it leads: its own large entry that has committed, if the state before it was confirmed."""
        return self._leader.unapplied if self._leader else None

    @property
    def slack_s(self) -> float:
        """More than 0 while the group rests."""
        if self._leader:
            return self._leader.replication.slack_s
        return self._follower.slack_s if self._follower else 0.0

    def term(self) -> int:
        """Any thread may ask."""
        return self._term

    @property
    def _term(self) -> int:
        return self._writer.state.term

    @property
    def _identity(self) -> int:
        return self._writer.state.identity

    def _share_patience(self) -> None:
        """Leading is the heavy work, so when cores are short only the leader may see itself stall."""
        own_s = self.stalls.extra_s
        self._election.extra_s = max(own_s, self._follower.starved_s if self._follower else 0.0)
        if self._leader:
            self._leader.replication.starved_s = max(self.stalls.asked_s, self._machine.service.strain_s())

    def _is_voting(self) -> bool:
        return self._election.membership.holds(self._placement.me, self._identity)

    def _is_repaired(self) -> bool:
        """Seated, or caught up past the point where the lost identity left its seat."""
        unseated = not self._election.membership.seats.get(self._placement.me)
        return self._is_voting() or bool(unseated and self._follower and self._follower.caught_up)

    def _has_leader(self, now: float) -> bool:
        heard_at = self._follower.heard_at if self._follower else -math.inf
        return self._leader is not None or now - heard_at < self._tuning.loyalty_s + self.slack_s

    def _hears_leader(self, now: float) -> bool:
        """Once a beat is overdue, a follower syncs and applies what it has put off, to be ready to lead."""
        return self._follower is not None and now < self._follower.overdue_at

    def _may_lead(self, now: float) -> bool:
        return not (self._placement.retiring or self._installing or self._writer.alarm(now))

    def _waiting(self, leader: str | None, now: float) -> str:
        if not leader:
            return self._election.obstacle or "waiting for an election"
        if self._writer.error:
            return self._writer.error
        if self._machine.corrupt_at:
            return "waiting for the state of a replica that can apply the log"
        if self._leader and self._machine.is_held_back:
            return "comparing its state with the other replicas' after an upgrade; start any that is down"
        if self._machine.is_fenced:
            return "stopped, as its recovery is refused"
        if not self._is_voting():
            return f"catching up from {leader} before it votes"
        return f"catching up from {leader}" if self._follower and now - self._level_at > BEHIND_S else ""

    def _force(self, order: Order, now: float, first_hand: bool) -> None:
        if not self._has_leader(now) and self._term <= order.term:
            self._election.force(order, now, first_hand)

    def _abandon_term(self, now: float) -> None:
        fell_silent = self._follower and self._tuning.loyalty_s < now - self._follower.heard_at < math.inf
        if fell_silent or (self._leader and not self._leader.is_handing_over):
            self._election.end_term(now)
            self._machine.settled_at = now + self._tuning.settle_s
        leader, self._leader, self._follower = self._leader, None, None
        if leader:
            self._log.hold()
            self._election.postpone(None, now)
            if leader.serving:
                self._machine.service.follow(now)
        self._election.pre_vote = self._election.ballot = None

    def _from_leader(self, node: str, message: Append | Chunk | TakeOver, now: float) -> None:
        follower = self._follower = self._follower or Follower(
            node, message.term, self._log, self._machine, self._audit, self._unfinished, self._tuning
        )
        follower.heard_at, follower.overdue_at = now, now + self._tuning.overdue_s
        self._election.postpone(node, now, message.slack_s if isinstance(message, Append) else 0.0)
        if isinstance(message, Append):
            self._contact_at = max(self._contact_at, now - message.contact_age)
            self.latency.trip_s, self.latency.sync_s = message.trip_s, message.sync_s
            follower.append(message, now - self._started_at)
            if now < follower.entries_at + self._tuning.paced_overdue_s:
                follower.overdue_at = now + self._tuning.paced_overdue_s
            if message.entries:
                follower.entries_at = now
        elif isinstance(message, Chunk):
            if reply := follower.chunk(message):
                self._output.sends.append((node, reply))
        elif self._may_lead(now):
            self._follower = None
            self._election.stand(now)
        self._unfinished = follower.unfinished

    def _from_follower(self, node: str, message: Appended | ChunkReceived, now: float) -> None:
        if not self._leader or message.term != self._term:
            return
        replication = self._leader.replication
        if peer := replication.peers.get(node):
            if isinstance(message, Appended):
                replication.appended(peer, message, now)
            else:
                replication.chunk_received(peer, message, now)

    def _reply(self, now: float) -> None:
        if (follower := self._follower) and follower.owes_reply:
            writer, is_near = self._writer, self._machine.backlog <= CAUGHT_UP_ENTRIES
            fit = is_near and self._may_lead(now) and self._machine.may_serve and not writer.state.lost
            self._output.sends += follower.news(self._placement.me, self._identity)
            shortage = self._placement.shortage
            reply = follower.reply(self._identity, fit, shortage, bool(writer.error), self.latency, now)
            self._output.sends.append((follower.leader, reply))

    def _follow(self, now: float) -> None:
        may_lead, term = self._may_lead(now), self._term
        self._reply(now)
        if self._apply_due(now):
            self._machine.apply(now)
            self._applied_at = now
        if not self._has_leader(now):
            self._election.reconsider(now)
        won = self._election.step(may_lead, now)
        if self._term != term:
            self._follower, self._machine.settled_at = None, now + self._tuning.settle_s
        if won:
            self._unfinished = None
            self.latency.trip_s = self._election.trip_s
            self._election.postpone(self._placement.me, now)
            parts = self._placement, self._log, self._machine, self._audit, self._output, self.latency
            self._leader = Leader(self._term, won, *parts, self._tuning, now)

    def _apply_due(self, now: float, sent: bool = False) -> bool:
        """A follower acknowledges first, and applies a few entries at a time, which keeps its caches warm."""
        backlog, log, tuning = self._machine.backlog, self._log, self._tuning
        if self._follower and self._follower.replies_first:
            return sent
        is_asked = self._follower is not None and self._follower.owes_digest
        if is_asked or not 0 < backlog < tuning.apply_entries or not self._hears_leader(now):
            return backlog > 0
        if log.size_bytes(self._machine.applied, log.commit) >= tuning.apply_bytes:
            return True
        replying = log.synced < log.last or (self._output.sends and not sent)
        return not replying and (now - self._applied_at >= tuning.apply_gap_s or self._is_reserve(now))

    def _is_reserve(self, now: float) -> bool:
        return self._follower is not None and self._follower.may_wait and self._hears_leader(now)

    def _start_write(self, now: float) -> None:
        if write := self._writer.next_write(self._machine.snapshot_index, self._is_reserve(now), now):
            self._output.jobs.append(write)

    def _start_jobs(self, now: float) -> None:
        machine = self._machine
        self._purge.step(machine.applied, now)
        self._start_write(now)
        if scrub := machine.next_scrub(now):
            self._output.jobs.append(scrub)
        if self._audit.is_running:
            self._output.jobs += filter(None, [self._audit.next_job()])
            return
        incoming = self._follower.incoming if self._follower else None
        save: Save | None
        if incoming and incoming.complete and machine.may_save(now):
            if not machine.use_up_log(incoming, now):
                self._is_stirred = True
                return
            save = self._installing = machine.installing(incoming)
        elif not (save := machine.next_save(self._purge.is_ready(machine.applied), now)):
            return
        machine.saving = True
        self._output.jobs.append(save)

    def _saved(self, job: Save, result: Result, now: float) -> None:
        installing, self._installing, self._machine.saving = self._installing, None, False
        if isinstance(result, OSError):
            self._machine.save_failed(result, now)
            return
        if installing:
            assert isinstance(result, Snapshot)
            self._install(result, now)
        if job.purge:
            self._purge.finished()
        self._machine.saved(job)

    def _install(self, snapshot: Snapshot, now: float) -> None:
        log, position, follower = self._log, snapshot.position, self._follower
        diverged = follower is not None and follower.diverged
        if diverged or (position.index > log.commit and not log.has(position.index, position.term)):
            if diverged or epoch(position.term) > epoch(log.last_term):
                self._machine.service.disown(epoch(log.last_term), epoch(position.term))
            log.reset(position)
            self._machine.restore(snapshot, now)
            self._writer.change()  # the mark must cover the snapshot before anyone is told of it
        elif self._machine.is_mended_by(position.index):  # it keeps the entries that it has acknowledged
            log.commit = max(log.commit, position.index)
            self._machine.restore(snapshot, now)
        if follower:
            follower.installed(position)

    def _take_output(self, is_routine: bool) -> Output:
        pending = self._output
        output = Output([], pending.jobs, is_routine)
        pending.jobs = []
        if self._writer.settled:
            output.sends, pending.sends = pending.sends, []
        else:
            del pending.sends[:-MAX_HELD_MESSAGES]
        return output
