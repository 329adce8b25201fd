"""Who votes. A seat belongs to a node's name, and is filled by one identity of that node."""

from collections.abc import Mapping

import msgspec

VACANT = 0


class Membership(msgspec.Struct, frozen=True, array_like=True):
    """A vacant seat still counts toward the quorum's size, so a repair never weakens a commit."""

    seats: dict[str, int]
    unanimous: bool = False  # only between a recovery's election and its first commit

    @property
    def quorum(self) -> int:
        return len(self.seats) if self.unanimous else len(self.seats) // 2 + 1

    def holds(self, node: str, identity: int) -> bool:
        return identity != VACANT and self.seats.get(node) == identity

    def is_quorum(self, identities: Mapping[str, int]) -> bool:
        return sum(self.holds(node, identity) for node, identity in identities.items()) >= self.quorum

    def with_seat(self, node: str, identity: int) -> "Membership":
        return Membership({**self.seats, node: identity})

    def without_seat(self, node: str) -> "Membership":
        return Membership({name: identity for name, identity in self.seats.items() if name != node})


def next_membership(
    current: Membership, wanted: list[str], live: Mapping[str, int], caught_up: list[str]
) -> Membership | None:
    """One step toward the wanted nodes, given the identities now heard from.

    Any quorum before a step meets any quorum after it. That is why a changed identity takes
    two steps, vacate and then fill.
    """
    seats = current.seats
    steps = [Membership(seats)] if current.unanimous else []
    steps += [current.with_seat(n, VACANT) for n in live if seats.get(n, VACANT) not in (VACANT, live[n])]
    steps += [current.with_seat(n, live[n]) for n in caught_up if n in wanted and not seats.get(n)]
    if all(node in seats for node in wanted):
        steps += [current.without_seat(node) for node in seats if node not in wanted]
    return next((step for step in steps if step.is_quorum(live)), None)
