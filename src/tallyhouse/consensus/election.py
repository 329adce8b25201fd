"""When to stand for election, and whom to vote for."""

import math
from collections.abc import Iterable
from random import Random

from tallyhouse.consensus.ballot import EPOCH_SHIFT, Ballot, epoch, own_epoch
from tallyhouse.consensus.consent import Consent
from tallyhouse.consensus.disk import Output
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.membership import VACANT, Membership
from tallyhouse.consensus.messages import Force, Vote, VoteRequest
from tallyhouse.consensus.placement import Placement
from tallyhouse.consensus.tuning import Tuning
from tallyhouse.consensus.writer import Writer
from tallyhouse.stalls import STALL_S

RANKS = 3  # of those that stand one after another


class Election:
    def __init__(
        self,
        placement: Placement,
        log: Log,
        writer: Writer,
        output: Output,
        tuning: Tuning,
        random: Random,
        now: float,
    ) -> None:
        self.trial: Ballot | None = None
        self.ballot: Ballot | None = None  # it stays open through later trials, for votes from slow disks
        self.obstacle = ""
        self.extra_s = 0.0  # of patience with a silent leader, while this process is itself starved
        self.consent = Consent(tuning)
        self._placement = placement
        self._log = log
        self._writer = writer
        self._output = output
        self._heard_at: dict[str, float] = {}  # each leader, plus the slack that it asked for
        self._leeway = 0.0, now
        self._term_ended_at = -math.inf
        self._tuning = tuning
        self._random = random
        self._gave_way = False
        self._put_off: dict[str, tuple[VoteRequest, float]] = {}  # trials refused out of loyalty, and when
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
        return self.stand_at + (0.0 if self._is_hurried else self.extra_s)

    def postpone(self, leader: str | None, now: float, slack_s: float = 0.0) -> None:
        """There is a leader, or there may be one in a moment."""
        self.trial = self.ballot = None
        self._quiet_since = now
        self._excused = self._is_hurried = False
        standing = leader, self._placement.cramped, self._placement.slowness
        if standing != self._standing or not leader:  # a steady leader's every message comes through here
            self._standing = standing
            self._timeout_s = self._delay_s(self._tuning.election_s, self._tuning.election_rank_s, leader)
        self.stand_at = now + self._timeout_s + self.leeway_s(now) + slack_s
        if leader:
            self.obstacle = ""
            self.consent.end()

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
        """Under overload, each election adds to the load that caused it."""
        leeway_s, given_at = self._leeway
        return max(0.0, leeway_s - (now - given_at) * self._tuning.leeway_fade)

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
        if request.trial:
            granted = theirs >= mine and request.term >= state.term and not loyal
            if granted:  # its own trial would cross that candidate's ballot
                self.stand_at = max(self.stand_at, now + self._tuning.reset_rank_s)
                self._gave_way |= self._precedes(node, request.identity)
            elif loyal:
                self._put_off[node] = request, now
            elif theirs < mine and not self.trial and not self.ballot:
                self.hurry(node, now)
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
            if now - asked_at < self._tuning.retry_s:
                self.answer(node, request, False, now)

    def count(self, node: str, vote: Vote) -> None:
        self.consent.heard(node)
        if ballot := self.trial if vote.trial else self.ballot:
            ballot.add(node, vote)

    def step(self, fit: bool, now: float) -> Membership | None:
        """Move the election on. Returns the membership to lead, once it is won."""
        if not self._writer.settled:  # time spent on the disk is not the voters' silence
            self.stand_at = max(self.stand_at, now + self._tuning.retry_s)
            return None
        patient = now - self._quiet_since < self._tuning.patience_s
        if self.ballot and (won := self.ballot.winner(patient)):
            return won
        if now >= self.wake_at:
            self._time_out(fit, now)
        if fit and self.trial and not self._gave_way:
            if self.trial.winner(patient):
                self.stand(now)
            elif self.consent.allows(self.trial, now):
                self.stand(now, forced=True)
        return None

    def stand(self, now: float, forced: bool = False) -> None:
        term, membership = self._writer.state.term + 1, self.membership
        roll = self.trial.granted if self.trial else {}
        if forced:
            least = max(self.consent.order.least_epoch, epoch(term) + 1)
            term = own_epoch(least, self._placement.rank(self._placement.me)) << EPOCH_SHIFT
            membership = Membership(dict.fromkeys(roll, VACANT))
        self._writer.change(term=term, vote=self._writer.state.identity)
        self.trial, self._is_hurried = None, False
        self.ballot = self._open(membership, self._others(membership.seats), trial=False, forced=forced)
        self.ballot.roll = roll
        self.stand_at = now + self._delay_s(self._tuning.election_s, self._tuning.election_rank_s, None)

    def _time_out(self, fit: bool, now: float) -> None:
        if self.trial:
            self.obstacle = self.trial.obstacle()
        self.trial, self._gave_way, self._is_hurried = None, False, False
        self.stand_at = now + self._tuning.retry_s * self._random.uniform(1, 1.5)
        witnesses = self.consent.order.witnesses if self.consent.holds(now) else []
        others = self._others([*self.membership.seats, *witnesses])
        if self.consent.relays(now):
            force = Force(self._writer.state.term, self.consent.order)
            self._output.sends += [(node, force) for node in others]
        if self._placement.me not in self.membership.seats and not self.consent.holds(now):
            self.obstacle = "waiting for the leader to give this replica a seat"
        elif fit:
            self.trial = self._open(self.membership, others, trial=True, forced=False)
            self.consent.asked(others)

    def _precedes(self, node: str, identity: int) -> bool:
        """Of two that stand at once, one must give way or they split the vote. A seat goes first."""
        me, holds = self._placement.me, self.membership.holds
        return (not holds(node, identity), node) < (not holds(me, self._writer.state.identity), me)

    def _others(self, nodes: Iterable[str]) -> list[str]:
        return [node for node in dict.fromkeys(nodes) if node != self._placement.me]

    def _open(self, membership: Membership, asked: list[str], trial: bool, forced: bool) -> Ballot:
        me, state = self._placement.me, self._writer.state
        request = VoteRequest(state.term, state.identity, trial, self._log.last, self._log.last_term)
        self._output.sends += [(node, request) for node in asked]
        return Ballot(me, self._vote(request, granted=True), membership, forced, self._log.last_term)

    def _vote(self, request: VoteRequest, granted: bool) -> Vote:
        state = self._writer.state
        return Vote(
            state.term, state.identity, request.trial, request.term, request.identity, granted, state.lost
        )

    def _delay_s(self, first_s: float, rank_s: float, leader: str | None) -> float:
        """One that is short of CPU or disk stands after all others. It still votes at once."""
        placement = self._placement
        rank = min(placement.rank(placement.me, leader), RANKS - 1) + RANKS * bool(placement.cramped)
        return first_s + rank_s * (rank + self._random.random() / 4)
