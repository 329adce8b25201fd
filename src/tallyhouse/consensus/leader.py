"""One term of leading: committing, proposing, changing the membership and handing over.

- An entry commits once a quorum of seated identities has synced it, or a later one, in this term.
  A follower may be the first to know: see holders.py.
- The service leads only after the term's first entry is applied, so it starts from all committed state.
- The service is asked for an entry only when its last one is applied, so one is in flight at a time.
  A majority first confirms the state that this left: see witnesses.py.
- The membership changes by one seat at a time, after the last change and the term's first entry commit.
- A successor is told to take over only when it has the whole log, and nothing is proposed meanwhile.
- A leader whose service may not serve only copies its log, and hands over to the first replica that may.
"""

import math
from collections import deque
from collections.abc import Callable
from operator import attrgetter

from tallyhouse.consensus.disk import Output
from tallyhouse.consensus.latency import Latency, exchange_s
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.machine import Machine
from tallyhouse.consensus.membership import Membership, next_membership
from tallyhouse.consensus.messages import Entry, Holds, TakeOver
from tallyhouse.consensus.placement import SHORT_OF_CPU, Placement
from tallyhouse.consensus.replication import Peer, Replication
from tallyhouse.consensus.reserves import Reserves
from tallyhouse.consensus.tuning import Tuning
from tallyhouse.consensus.witnesses import Audit, Witnesses
from tallyhouse.stalls import STALL_S

CAUGHT_UP_ENTRIES = 16
REVIEWS_KEPT = 64  # about 2.5 s of them

_match, _contact_at, _beat_at = attrgetter("match"), attrgetter("contact_at"), attrgetter("beat_at")


class Leader:
    def __init__(
        self,
        term: int,
        won: Membership,
        placement: Placement,
        log: Log,
        machine: Machine,
        audit: Audit,
        output: Output,
        latency: Latency,
        tuning: Tuning,
        now: float,
    ) -> None:
        self.replication = Replication(term, log, machine, output, latency, tuning)
        self.witnesses = Witnesses(machine, audit, self.replication, tuning)
        self.serving = False  # the service has been told to lead
        self.contact_at = -math.inf  # when it last sent something that a quorum answered
        self.membership = won
        self._term = term
        self._placement = placement
        self._log = log
        self._machine = machine
        self._output = output
        self._latency = latency
        self._tuning = tuning
        self._reserves = Reserves(tuning)
        self._depose_at = now + latency.quorum_s
        self._stalled_at = -math.inf
        self._excused_until: float | None = None
        self._review_at = self._stirred_at = now
        self._proposed = 0
        self._large: bytes | None = None  # that entry, if it is large and is made from a confirmed state
        self._shown = 0  # the last of those that has had a step between its commit and its applying
        self._told = 0  # the last entry that it has said it holds
        self._commits: deque[tuple[float, int]] = deque(maxlen=REVIEWS_KEPT)  # when, and the commit then
        self._has_served = False
        self._disk_kept_up_at = now
        self._disk_goal = 0  # what some follower had synced by then
        self._successor: str | None = None
        self._successor_told = False
        self._transfer_ends_at = -math.inf
        self._heir, self._heir_until = placement.preferred, -math.inf
        if won.unanimous:  # a new group's first election goes to whichever replica was quickest
            self.name_heir(placement.preferred, now)
        self._set_peers()
        log.append(Entry(term, membership=won if won != log.membership else None))
        self._first = log.last

    @property
    def is_handing_over(self) -> bool:
        return self._successor_told

    @property
    def needs_new_term(self) -> bool:
        """Whether it could serve again after a dispute. A service leads only once in a term."""
        return self._has_served and not self.serving and self._may_start

    @property
    def unapplied(self) -> bytes | None:
        return self._large if self.serving and self._machine.applied < self._shown else None

    @property
    def _may_start(self) -> bool:
        machine = self._machine
        return machine.may_serve and machine.applied >= self._first and not self.witnesses.is_awaited

    @property
    def is_waiting(self) -> bool:
        """Whether a step would commit nothing, send nothing and confirm nothing that cannot wait."""
        log, replication = self._log, self.replication
        if self._committable() > log.commit or self.witnesses.is_awaited or self._has_news:
            return False
        if self._successor or self.membership.unanimous or self._placement.retiring:
            return False
        for peer in replication.peers.values():
            if peer.sent != log.last or peer.diverged or peer.corrupt_at:
                return False
        if log.commit < log.last and replication.asked_at <= self.contact_at:
            return True
        return self._quorum_value(_contact_at, math.inf) <= self.contact_at

    def name_heir(self, heir: str, now: float) -> None:
        self._heir, self._heir_until, self._review_at = heir, now + self._tuning.heir_s, now

    def excuse_stall(self, now: float) -> None:
        self._stalled_at = self._disk_kept_up_at = now

    def has_quorum(self, now: float, extra_s: float) -> bool:
        """It counts itself only while its disk keeps up, or it could lead for ever and commit nothing."""
        grace_s = min(extra_s, self._tuning.most_grace_s)
        if now >= self._depose_at + grace_s:
            heard_at = self._quorum_value(lambda peer: peer.heard_at, self._disk_kept_up_at)
            self._depose_at = heard_at + self._latency.quorum_s + self.replication.slack_s
            if self._is_sole_hope(heard_at):
                grace_s += self._tuning.sole_grace_s
        if now < self._depose_at + grace_s:
            self._excused_until = None
            return True
        # Replies may be waiting unread. Once is enough, or a starved leader never steps down.
        if self._excused_until is None:
            self._excused_until = self._stalled_at + STALL_S
        return now < self._excused_until

    def jammed(self, is_jammed: bool, now: float) -> list[str]:
        """The nodes whose writes fail, its own if `is_jammed`, when the others make no quorum."""
        peers, is_live = self.replication.peers, self.replication.is_live
        nodes = [self._placement.me] * is_jammed + [node for node, peer in peers.items() if peer.is_jammed]
        if (
            nodes
            and self._quorum_value(lambda peer: is_live(peer, now) and not peer.is_jammed, not is_jammed) <= 0
        ):
            return sorted(nodes)
        return []

    def step(self, now: float) -> None:
        self._commit(now)
        self._apply(now)
        if self.serving and (self.witnesses.is_disputed or not self._machine.may_serve):
            self.serving = False
            self._machine.service.follow(now)
        if is_new := not self._has_served and self._may_start:
            self.serving = self._has_served = True
            self._machine.service.lead(self._term, now, self._machine.fed_term)
        if now >= self._review_at or self.membership.unanimous or self._placement.retiring:
            self._review(now)
        if self._successor:
            self._transfer(self._successor, now)
        if now >= self._reserves.call_at or self._successor:
            self._reserves.call_up()
        # A new leader's first proposal is slow, and those who wait for it must first hear that it leads.
        if not is_new and self._may_propose() and (data := self._machine.service.propose(now)) is not None:
            self._log.append(Entry(self._term, data))
            self._proposed = self._log.last
            is_large = len(data) >= self._tuning.large_bytes and self._machine.is_confirmed
            self._large = data if is_large else None
            self._reserves.proposed(
                self._proposed, self._log.size_bytes(self._proposed - 1, self._proposed), now
            )
        self.contact_at = max(self.contact_at, self._quorum_value(_contact_at, now))
        self._rest_or_wake(now)
        self.replication.send(now - self.contact_at, now)
        if self._has_news:
            self._tell_followers()

    @property
    def _has_news(self) -> bool:
        """Whether it has synced an entry of its term that the followers cannot know to have committed."""
        return self._log.synced > max(self._log.commit, self._told, self._first - 1)

    def _tell_followers(self) -> None:
        log, membership = self._log, self.membership
        self._told = log.synced
        if self._machine.digest() is None:  # nothing waits for them to apply it
            return
        holds = Holds(self._term, membership.seats[self._placement.me], log.synced)
        is_enough = membership.quorum == 2 and log.membership_index <= log.synced
        for node, peer in self.replication.peers.items():
            if node in membership.seats and not peer.is_reserve and (is_enough or self.replication.tell):
                self._output.sends.append((node, holds))
                peer.sure_of = log.synced * is_enough

    def _apply(self, now: float) -> None:
        machine, voters, quorum = self._machine, self._voters(), self.membership.quorum
        is_own = machine.applied < self._proposed <= self._log.commit
        is_awaited = is_own and self.witnesses.await_entry(self._proposed, voters, quorum, now)
        if is_own and self._large and self._shown < self._proposed:
            self._shown = self._proposed
        elif not is_awaited:
            machine.apply(now)
            self._reserves.applied(now)
            if machine.applied >= self._first:
                self.witnesses.compare(voters, quorum, now)

    def wake_at(self) -> float:
        beat_at = min([self._reserves.call_at, *map(_beat_at, self.replication.peers.values())])
        if self.replication.slack_s or not self._may_propose():
            return beat_at
        return min(beat_at, self._machine.service.wake_at())

    def _is_sole_hope(self, heard_at: float) -> bool:
        """Whether it waits for a starved follower, and the followers that are left could elect nobody."""
        tuning, starved, left = self._tuning, 0, 0
        for node, peer in self.replication.peers.items():
            if node in self.membership.seats and not peer.has_reset:
                is_slow = (
                    peer.shortage == SHORT_OF_CPU or peer.stalled_at > heard_at - tuning.backoff_within_s
                )
                is_left = peer.heard_at > heard_at - (tuning.sole_grace_s if is_slow else tuning.quorum_s)
                starved, left = starved + (is_slow and is_left), left + is_left
        return starved > 0 and left < self.membership.quorum

    def _rest_or_wake(self, now: float) -> None:
        if self._machine.applied < self._log.last or self._successor or self._placement.retiring:
            self._stirred_at = now
        is_still = now - self._stirred_at >= self._tuning.rest_after_s
        slack_s = self._machine.service.slack_s(now) if is_still and self.serving else 0.0
        if slack_s != self.replication.slack_s:
            self.replication.set_slack(slack_s, now)
            self._depose_at = max(self._depose_at, now + self._latency.quorum_s)

    def _may_propose(self) -> bool:
        is_ready = self._machine.applied >= self._proposed and not self.witnesses.is_awaited
        return self.serving and is_ready and not self._successor

    def _voters(self) -> list[Peer]:
        holds = self.membership.holds
        return [peer for node, peer in self.replication.peers.items() if holds(node, peer.identity)]

    def _quorum_value(self, value: Callable[[Peer], float], own: float) -> float:
        """The highest value that a quorum of seated identities has reached."""
        values, quorum = [own, *map(value, self._voters())], self.membership.quorum
        return sorted(values)[-quorum] if len(values) >= quorum else -math.inf

    def _committable(self) -> float:
        """A follower may apply an entry, which proves it committed, before a quorum's replies are here."""
        return max(self._quorum_value(_match, self._log.synced), self.replication.applied_elsewhere)

    def _commit(self, now: float) -> None:
        if (log := self._log).commit < log.last:
            index = self._committable()
            if index > log.commit and index >= self._first:  # copies never commit an earlier term's entry
                log.commit = int(index)
                voters, is_own = self._voters(), log.synced >= index
                self._reserves.committed(log.commit, voters, self.membership.quorum - is_own, now)
                trip_s, sync_s = 0.0, self._latency.slowest_sync_s * is_own
                for peer in voters:
                    if peer.match >= index:
                        trip_s, sync_s = max(trip_s, peer.trip_s), max(sync_s, peer.slowest_sync_s)
                self._latency.committed(trip_s, sync_s)

    def _set_peers(self) -> None:
        nodes = dict.fromkeys([*self.membership.seats, *self._placement.nodes])
        self.replication.set_peers([node for node in nodes if node != self._placement.me])

    def _review(self, now: float) -> None:
        """The slow decisions, which need not be weighed for every entry."""
        self._review_at = now + self._tuning.beat_s
        self._set_peers()
        peers, log = self.replication.peers, self._log
        live = {node: peer for node, peer in peers.items() if self.replication.is_live(peer, now)}
        self._measure(live)
        self._commits.append((now, log.commit))
        near = max(self._first, log.commit - CAUGHT_UP_ENTRIES)
        ready = [node for node, peer in live.items() if peer.fit and peer.match >= near]
        if log.synced >= self._disk_goal:
            self._disk_kept_up_at = now
            self._disk_goal = max((peer.match for peer in live.values()), default=0)
        if self._successor or log.commit < max(self._first, log.membership_index):
            return
        if not self._change_membership(live, now) and now >= self._transfer_ends_at + self._tuning.transfer_s:
            self._choose_successor([n for n in ready if self.membership.holds(n, peers[n].identity)], now)

    def _measure(self, live: dict[str, Peer]) -> None:
        latency, others = self._latency, self.membership.quorum - 1
        voters = [peer for node, peer in live.items() if self.membership.holds(node, peer.identity)]
        if len(voters) >= others:
            latency.trip_s = sorted([0.0, *(peer.trip_s for peer in voters)])[others]
            latency.sync_s = sorted([latency.own_sync_s, *(peer.sync_s for peer in voters)])[others]
        is_worth_it = latency.trip_s >= self._tuning.far_s and self._machine.digest() is not None
        self.replication.tell = tuple(n for n in self.membership.seats if n in live) if is_worth_it else ()

    def _keeps_up(self, peer: Peer, now: float) -> bool:
        """One that is far or slow always lacks what the others have committed while its reply was coming."""
        since = now - exchange_s(peer.trip_s, peer.sync_s)
        commit = next((commit for at, commit in self._commits if at >= since), self._log.commit)
        return peer.match >= max(self._first, commit - CAUGHT_UP_ENTRIES)

    def _change_membership(self, live: dict[str, Peer], now: float) -> bool:
        me = self._placement.me
        ready = [node for node, peer in live.items() if peer.fit and self._keeps_up(peer, now)]
        identities = {node: peer.identity for node, peer in live.items()} | {me: self.membership.seats[me]}
        change = next_membership(self.membership, self._placement.nodes, identities, ready)
        if not change or me not in change.seats:  # a leader's own seat is left for its successor to remove
            return False
        self.membership = change
        self._reserves.call_up()
        self._log.append(Entry(self._term, membership=change))
        self._set_peers()
        return True

    def _choose_successor(self, ready: list[str], now: float) -> None:
        placement, peers = self._placement, self.replication.peers
        quickest_s = min((peers[node].sync_s for node in ready), default=0.0)
        disk_is_behind = now - self._disk_kept_up_at > self._latency.stall_s(quickest_s)
        if placement.me not in placement.nodes:
            ready = [node for node in ready if node in placement.nodes]
        elif self._machine.may_serve and not (placement.retiring or disk_is_behind):
            if self.witnesses.is_disputed:  # a successor would settle that by a count
                return
            least = min((peers[n].shortage for n in ready), default=0)
            ready = [n for n in ready if peers[n].shortage == least and least < max(placement.shortage, 1)]
            if not placement.shortage:
                ready = [n for n in ready if n == self._heir and now < self._heir_until]
        if ready:
            self._successor = max(ready, key=lambda node: (peers[node].heard_at, -placement.rank(node)))
            self._successor_told, self._heir_until = False, -math.inf
            self._transfer_ends_at = now + self._tuning.transfer_s + self.replication.starved_s
            self._transfer_ends_at += self._exchange_s(peers[self._successor])

    def _exchange_s(self, successor: Peer) -> float:
        return max(self._latency.exchange_s, exchange_s(successor.trip_s, successor.sync_s))

    def _transfer(self, successor: str, now: float) -> None:
        peer = self.replication.peers[successor]
        is_applied = self._machine.applied == self._log.last or self._machine.corrupt_at
        if now >= self._transfer_ends_at:
            self._successor = None
        elif not self._successor_told and is_applied and peer.match == self._log.last:
            self._successor_told = True
            ballot_at = now + self._exchange_s(peer) + self._tuning.beat_s
            self._transfer_ends_at = max(self._transfer_ends_at, ballot_at)
            self._output.sends.append((successor, TakeOver(self._term)))
