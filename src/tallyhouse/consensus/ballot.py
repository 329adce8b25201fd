"""Counting votes. An election is won by a quorum of seated identities or, failing that, by everyone."""

from tallyhouse.consensus.membership import Membership
from tallyhouse.consensus.messages import Vote

EPOCH_SHIFT = 32
FIRST_EPOCH_AT = 1_767_225_600  # the start of 2026, in Unix time
MOST_LEAST_EPOCH = 1 << 30  # so that a wrong wall clock leaves room for later recoveries
EPOCH_TURNS = 6  # one for each of five replicas, and one for a replica that is no longer wanted
FORCE_COMMAND = "tallyhouse recover --accept-data-loss"


def epoch(term: int) -> int:
    """A forced recovery raises a term's high bits, to pass any term that an absent replica has seen."""
    return term >> EPOCH_SHIFT


def least_epoch_at(unix_s: float) -> int:
    """An epoch above those of earlier recoveries, even ones that no replica within reach has heard of."""
    return min(max(0, int(unix_s) - FIRST_EPOCH_AT), MOST_LEAST_EPOCH)


def own_epoch(least: int, rank: int) -> int:
    """Replicas take epochs in turn, so that two sides of a partition, both forced, share no term."""
    return least + (rank - least) % EPOCH_TURNS


class Ballot:
    def __init__(self, me: str, own: Vote, membership: Membership, forced: bool, last_term: int) -> None:
        self.membership = membership
        # A recovery was forced, and this log has yet to hear from it. Its own quorums may be abandoned ones.
        self._is_outdated = epoch(own.term) > epoch(last_term)
        self._forced = forced
        self.votes = {me: own}
        self.backers: set[str] = set()  # those with no seat that have granted it
        self.roll: dict[str, int] = {}  # the identities that granted the pre-vote before it
        self._me = me
        self._own = own

    def add(self, node: str, vote: Vote) -> None:
        asked = (vote.request_term, vote.candidate) == (self._own.request_term, self._own.identity)
        if asked and node in self.membership.seats:
            self.votes[node] = vote
        elif asked and vote.granted:
            self.backers.add(node)

    @property
    def granted(self) -> dict[str, int]:
        return {node: vote.identity for node, vote in self.votes.items() if vote.granted}

    @property
    def is_refused(self) -> bool:
        """Whether all whom it counted on have answered, and one has refused."""
        awaited = self.roll or self.membership.seats
        return awaited.keys() <= self.votes.keys() and not awaited.keys() <= self.granted.keys()

    def winner(self, patient: bool) -> Membership | None:
        """The membership that the candidate may lead, once it has won.

        While `patient`, a candidate without a seat leaves the election to a quorum that has seats.
        """
        granted, membership = self.granted, self.membership
        quorum = membership.is_quorum(granted) and not self._is_outdated
        if quorum and membership.holds(self._me, granted[self._me]):
            return membership
        # An identity newer than the ballot may stand for a disk lost since, after it confirmed something.
        everyone = granted.keys() == membership.seats.keys() and (self._own.pre_vote or granted == self.roll)
        if everyone and (self._forced or not (self._too_many_lost() or (quorum and patient))):
            return Membership(granted, unanimous=True)
        return None

    def obstacle(self) -> str:
        """Why the group has no leader, for an operator."""
        if self._too_many_lost():
            return (
                f"stopped: the disks of {', '.join(self._lost())} are old, empty or damaged, so confirmed "
                f"results may be missing. To go on from the best copy within reach, run `{FORCE_COMMAND}`"
            )
        absent = ", ".join(sorted(self.membership.seats.keys() - self.votes.keys()))
        present = {node: vote.identity for node, vote in self.votes.items()}
        if absent and self._is_outdated:
            return (
                f"waiting for {absent}: a recovery was forced, and this replica does not have its log. "
                f"If the rest are gone for good, run `{FORCE_COMMAND}` again"
            )
        if not absent or self.membership.is_quorum(present):
            return "waiting for an election"
        if not any(self.membership.seats.values()):
            return f"waiting for {absent}: a group starts once all its nodes have been reached"
        return (
            f"waiting for {absent}: too few of the replicas within reach can show that their disks are "
            f"current. If the rest are gone for good, run `{FORCE_COMMAND}`"
        )

    def _lost(self) -> list[str]:
        return sorted(node for node, vote in self.votes.items() if vote.lost)

    def _too_many_lost(self) -> bool:
        return 2 * len(self._lost()) >= len(self.membership.seats)
