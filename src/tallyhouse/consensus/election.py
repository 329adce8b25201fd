"""When to stand for election, and whom to vote for.

Nobody opens a pre-vote while an answer to an earlier step may be on its way: to its own pre-vote, ballot or
vote, or to a pre-vote that it granted. Those waits follow the slowest replica that has taken part.
"""

import math
from collections.abc import Iterable
from random import Random

from msgspec.structs import replace

from tallyhouse.consensus.ballot import EPOCH_SHIFT, Ballot, epoch, own_epoch
from tallyhouse.consensus.consent import Consent
from tallyhouse.consensus.disk import Output
from tallyhouse.consensus.latency import LONGEST_TRIP_S, Latency, exchange_s
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.membership import VACANT, Membership
from tallyhouse.consensus.messages import Force, Order, Vote, VoteRequest
from tallyhouse.consensus.placement import Placement
from tallyhouse.consensus.tuning import Tuning
from tallyhouse.consensus.writer import Writer
from tallyhouse.stalls import STALL_S

RANKS = 3  # of those that stand one after another
FAILOVER_EXCHANGES = 6  # from a pre-vote until a reader has a seal


class Election:
    def __init__(
        self,
        placement: Placement,
        log: Log,
        writer: Writer,
        output: Output,
        latency: Latency,
        tuning: Tuning,
        random: Random,
        now: float,
    ) -> None:
        self.pre_vote: Ballot | None = None
        self.ballot: Ballot | None = None  # it stays open through later pre-votes, for votes from slow disks
        self.obstacle = ""
        self.forced: tuple[int, str] | None = None  # the last epoch that it began, and that order's author
        self.extra_s = 0.0  # of patience with a silent leader, while this process is itself starved
        self.consent = Consent(tuning)
        self._placement = placement
        self._log = log
        self._writer = writer
        self._output = output
        self._latency = latency
        self._trips_s: dict[str, float] = {}  # by node, as heard since there was last a leader
        self._syncs_s: dict[str, float] = {}  # likewise
        self._asked_at = -math.inf  # when its last pre-vote, ballot or vote left
        self._yields_until = -math.inf  # to a candidate whose pre-vote it granted
        self._spread = 1.0  # of the wait for answers, so that rivals fall out of step
        self._is_syncing = False
        self._has_retried = False  # since its ballot was refused
        self._heard_at: dict[str, float] = {}  # each leader, plus the slack that it asked for
        self._leeway = 0.0, now
        self._term_ended_at = -math.inf
        self._tuning = tuning
        self._random = random
        self._gave_way = False
        self._expects_nobody = False  # to answer its last pre-vote
        self._put_off: dict[str, tuple[VoteRequest, float]] = {}  # pre-votes refused out of loyalty, and when
        self._standing: object = None  # all that `_timeout_s` was drawn from
        self.postpone(None, now)

    @property
    def membership(self) -> Membership:
        """An empty disk knows none. It asks the wanted nodes, so that it can say why the group is stopped.

        So does one that has the only seat and may be old, as they may have been seated since its copy.
        """
        known, me = self._log.membership, self._placement.me
        if known and (known.seats.keys() != {me} or known.holds(me, self._writer.state.identity)):
            return known
        return Membership(dict.fromkeys(self._placement.nodes, VACANT) | (known.seats if known else {}))

    @property
    def wake_at(self) -> float:
        stand_at = max(self.stand_at, self._yields_until)
        if self._asked_at > -math.inf:
            retry_s = min(self._retry_s, self._tuning.lone_retry_s) if self._is_alone else self._retry_s
            stand_at = max(stand_at, self._asked_at + self._spread * retry_s)
        return stand_at + (0.0 if self._is_hurried else self.extra_s)

    @property
    def trip_s(self) -> float:
        return min(max([self._latency.trip_s, *self._trips_s.values()]), LONGEST_TRIP_S)

    @property
    def _exchange_s(self) -> float:
        return exchange_s(self.trip_s, max([self._latency.own_sync_s, *self._syncs_s.values()]))

    @property
    def _retry_s(self) -> float:
        """It leaves a rival time for a pre-vote of its own, or a deaf candidate would hold up all others."""
        return self._tuning.retry_s + self._exchange_s + self.trip_s

    @property
    def _is_alone(self) -> bool:
        """Its pre-vote only counts the silence of those that are gone, so no answer is on its way."""
        return self._expects_nobody and self.pre_vote is not None and len(self.pre_vote.votes) == 1

    def force(self, order: Order, now: float, first_hand: bool) -> None:
        self.consent.give(order, now, first_hand, self._retry_s + self.extra_s)

    def postpone(self, leader: str | None, now: float, slack_s: float = 0.0) -> None:
        """There is a leader, or there may be one in a moment."""
        self.pre_vote = self.ballot = None
        self._quiet_since = now
        self._excused = self._is_hurried = False
        standing = leader, self._placement.shortage, self._placement.slowness
        if standing != self._standing or not leader:  # a steady leader's every message comes through here
            self._standing = standing
            self._timeout_s = self._delay_s(self._tuning.election_s, self._tuning.election_rank_s, leader)
        self.stand_at = now + self._timeout_s + self.leeway_s(now) + slack_s
        if leader:
            self.obstacle = ""
            self.consent.end()
            self._asked_at = self._yields_until = -math.inf
            self._trips_s.clear()
            self._syncs_s.clear()

    def hear(self, leader: str, slack_s: float, now: float) -> None:
        """A leader, even one deposed meanwhile, has spoken. If it was only slow, the next may be too."""
        gap_s, self._heard_at[leader] = now - self._heard_at.get(leader, -math.inf), now + slack_s
        if self._tuning.election_s < gap_s < self._tuning.slow_leader_s:
            self._leeway = max(self.leeway_s(now), gap_s), now

    def end_term(self, now: float) -> None:
        """The leader has been lost, and did not hand over. One that is overloaded is soon lost again."""
        tuning = self._tuning
        if now - self._term_ended_at < tuning.backoff_within_s:
            self._leeway = min(self.leeway_s(now) + tuning.backoff_s, tuning.most_leeway_s), now
        self._term_ended_at = now

    def leeway_s(self, now: float) -> float:
        """Under overload, each election adds to the load that caused it.

        Distance and slow syncs take their share of the second that a failover has. A starved process
        measures its own waits as those, and needs its leeway most.
        """
        leeway_s, given_at = self._leeway
        taken_s = 0.0 if self.extra_s else FAILOVER_EXCHANGES * self._latency.exchange_s
        leeway_s = min(
            leeway_s - (now - given_at) * self._tuning.leeway_fade, self._tuning.most_leeway_s - taken_s
        )
        return max(0.0, leeway_s)

    def hurry(self, ruled_out: str, now: float) -> None:
        """Stand soon, because the leader's connection has reset or a candidate's log is too short."""
        delay_s = self._delay_s(self._tuning.reset_election_s, self._tuning.reset_rank_s, ruled_out)
        self.stand_at, self._is_hurried = min(self.stand_at, now + delay_s), True

    def excuse_stall(self, now: float) -> None:
        """The leader's beats may be waiting unread. Once is enough, or a starved process never stands."""
        if not self._excused:
            self._excused = True
            self.stand_at = max(self.stand_at, now + STALL_S)

    def answer(self, node: str, request: VoteRequest, loyal: bool, now: float) -> None:
        state = self._writer.state
        theirs, mine = (request.last_term, request.last_index), (self._log.last_term, self._log.last)
        if theirs > mine:  # as good as a refusal, and it gets through even if our requests do not
            self.consent.outranked(node)
        self._syncs_s[node] = request.sync_s
        if request.trip_s > self._latency.trip_s:
            self._trips_s.setdefault(node, request.trip_s)
        if request.pre_vote:
            granted = theirs >= mine and request.term >= state.term and not loyal
            if granted:
                self._yield_to(node, request, now)
                self._gave_way |= self._precedes(node, request.identity, theirs > mine)
            elif loyal:
                self._put_off[node] = request, now
            elif theirs < mine and not self.pre_vote and not self.ballot:
                self.hurry(node, now)
                if not state.vote:  # it refused that one's ballot too, which is now over
                    self._asked_at = -math.inf
        else:
            granted = theirs >= mine and request.term == state.term and state.vote in (0, request.identity)
            if granted:
                self._writer.change(vote=request.identity)
                self.postpone(None, now)
        self._output.sends.append((node, self._vote(request, granted)))

    def reconsider(self, now: float) -> None:
        """It no longer has a leader. A candidate that found that out a moment sooner need not ask again."""
        put_off, self._put_off = self._put_off, {}
        for node, (request, asked_at) in put_off.items():
            if now - asked_at < self._retry_s:
                self.answer(node, replace(request, sent_at=request.sent_at + now - asked_at), False, now)

    def count(self, node: str, vote: Vote, now: float) -> None:
        self.consent.heard(node)
        self._syncs_s[node] = vote.sync_s
        if vote.pre_vote and vote.candidate == self._writer.state.identity:  # which has had only this clock
            self._trips_s[node] = min(self._trips_s.get(node, math.inf), max(0.0, now - vote.asked_at))
        if ballot := self.pre_vote if vote.pre_vote else self.ballot:
            ballot.add(node, vote)

    def step(self, fit: bool, now: float) -> Membership | None:
        """Move the election on. Returns the membership to lead, once it is won."""
        was_syncing, self._is_syncing = self._is_syncing, not self._writer.settled
        if was_syncing or self._is_syncing:  # its ballot or vote leaves only after the sync
            self._asked_at = now
        if self._is_syncing:
            return None
        patient = now - self._quiet_since < self._tuning.patience_s + self._exchange_s
        if self.ballot and (won := self.ballot.winner(patient)):
            return won
        if self.ballot and self.ballot.is_refused and not self._has_retried:
            self._has_retried, self._asked_at, self.stand_at = True, -math.inf, now
        if now >= self.wake_at:
            self._time_out(fit, now)
        if fit and self.pre_vote and not self._gave_way:
            if self.pre_vote.winner(patient):
                self.stand(now)
            elif self.consent.allows(self.pre_vote, now):
                self.stand(now, forced=True)
        return None

    def stand(self, now: float, forced: bool = False) -> None:
        term, membership = self._writer.state.term + 1, self.membership
        roll = self.pre_vote.granted if self.pre_vote else {}
        if forced:
            least = max(self.consent.order.least_epoch, epoch(term) + 1)
            term = own_epoch(least, self._placement.rank(self._placement.me)) << EPOCH_SHIFT
            membership = Membership(dict.fromkeys(roll, VACANT))
            self.forced = epoch(term), self.consent.order.author
        self._writer.change(term=term, vote=self._writer.state.identity)
        self.pre_vote, self._is_hurried, self._has_retried = None, False, False
        self.ballot = self._open(
            membership, self._others(membership.seats), now, pre_vote=False, forced=forced
        )
        self.ballot.roll = roll
        self.stand_at = now + self._delay_s(self._tuning.election_s, self._tuning.election_rank_s, None)

    def _time_out(self, fit: bool, now: float) -> None:
        if self.pre_vote:
            self.obstacle = self.pre_vote.obstacle()
        self.pre_vote, self._gave_way, self._is_hurried = None, False, False
        self._asked_at, self._spread = now, self._random.uniform(1, 1.5)
        witnesses = self.consent.order.witnesses if self.consent.holds(now) else []
        others = self._others([*self.membership.seats, *witnesses])
        if self.consent.relays(now):
            force = Force(self._writer.state.term, self.consent.order)
            self._output.sends += [(node, force) for node in others]
        if self._placement.me not in self.membership.seats and not self.consent.holds(now):
            self.obstacle = "waiting for the leader to give this replica a seat"
        elif fit:
            self.pre_vote = self._open(self.membership, others, now, pre_vote=True, forced=False)
            self._expects_nobody = self.consent.expects_nobody(others, now)
            self.consent.asked(others)

    def _yield_to(self, node: str, request: VoteRequest, now: float) -> None:
        """Its own pre-vote would cross that candidate's ballot.

        It goes by the candidate's own figures, so that the wait ends well before that one's next pre-vote.
        """
        holds, wait_s = self.membership.holds, self._tuning.reset_rank_s
        if holds(node, request.identity) or not holds(self._placement.me, self._writer.state.identity):
            wait_s += exchange_s(request.trip_s, request.sync_s)
        self._yields_until = max(self._yields_until, now + wait_s)

    def _precedes(self, node: str, identity: int, is_ahead: bool) -> bool:
        """Of two that stand at once, one gives way or they split the vote. A seat goes first, then a log."""
        me, holds = self._placement.me, self.membership.holds
        theirs = not holds(node, identity), not is_ahead, node
        return theirs < (not holds(me, self._writer.state.identity), True, me)

    def _others(self, nodes: Iterable[str]) -> list[str]:
        return [node for node in dict.fromkeys(nodes) if node != self._placement.me]

    def _open(
        self, membership: Membership, asked: list[str], now: float, pre_vote: bool, forced: bool
    ) -> Ballot:
        me, state = self._placement.me, self._writer.state
        times = now, self.trip_s, self._latency.own_sync_s
        request = VoteRequest(
            state.term, state.identity, pre_vote, self._log.last, self._log.last_term, *times
        )
        self._output.sends += [(node, request) for node in asked]
        return Ballot(me, self._vote(request, granted=True), membership, forced, self._log.last_term)

    def _vote(self, request: VoteRequest, granted: bool) -> Vote:
        state = self._writer.state
        asked = request.pre_vote, request.term, request.identity
        times = request.sent_at, self._latency.own_sync_s
        return Vote(state.term, state.identity, *asked, granted, state.lost, *times)

    def _delay_s(self, first_s: float, rank_s: float, leader: str | None) -> float:
        """One that is short of CPU or disk stands after all others. It still votes at once."""
        placement = self._placement
        rank = min(placement.rank(placement.me, leader), RANKS - 1) + RANKS * bool(placement.shortage)
        return first_s + rank_s * (rank + self._random.random() / 4)
