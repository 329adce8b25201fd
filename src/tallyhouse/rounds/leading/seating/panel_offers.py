"""Labels and deals the seats of a round with a panel, by doing so for each of its parts (see panels.py).

A worker with several of the panel's tags is a candidate for each, until it takes a seat. So a seat never
leaves the base while a live worker could take it. Tags that compete for such workers are dealt together,
so that the gateways can fill all their seats between them: see gateway/seating/overlaps.py.
"""

import math
from collections import Counter
from collections.abc import Sequence
from random import Random

from tallyhouse.model.job import Need
from tallyhouse.model.matching import match
from tallyhouse.rounds.leading.open_rounds import OpenRound
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.rounds.leading.seating.offers import Offers, Orders
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import FillSeats, Terms


class PanelOffers:
    """It has those methods of `Offers` that depend on who could take a seat."""

    def __init__(self, offers: Offers) -> None:
        self._offers = offers

    def labels(self, open_round: OpenRound) -> Labels:
        return _joined([self._offers.labels(part) for part in open_round.parts])

    def sure_labels(self, open_round: OpenRound, counted_twice: int) -> Labels:
        return _joined([self._offers.sure_labels(part, counted_twice) for part in open_round.parts])

    def awaiting_workers(self, open_round: OpenRound, labels: Labels, unmet: Bitmap) -> Bitmap:
        return bitmaps.union(
            self._offers.awaiting_workers(part, part.of(labels), unmet & part.seats.seats)
            for part in open_round.parts
        )

    def second_tries(self, open_round: OpenRound, labels: Labels, clock: float) -> Bitmap:
        parts = open_round.parts if labels.failed or labels.silent or labels.unknown else []
        return bitmaps.union(self._offers.second_tries(part, part.of(labels), clock) for part in parts)

    def with_workers(self, open_round: OpenRound, labels: Labels, seats: Bitmap) -> Bitmap:
        return bitmaps.union(
            self._offers.with_workers(part, part.of(labels), seats & part.seats.seats)
            for part in open_round.parts
        )

    def deal(self, open_round: OpenRound, seats: Bitmap) -> Orders:
        if not (terms := self._terms(open_round)):
            return []
        orders: Orders = []
        matched = {} if open_round.seats.shares else self._match(open_round, seats)
        for part in open_round.parts:
            if theirs := seats & part.seats.seats:
                shares = list(matched.get(part.tag, Counter()).items())
                orders += self._offers.deal_on_terms(part, theirs, terms, shares)
        return orders

    def withdraw(self, open_round: OpenRound, clock: float) -> None:
        for part in open_round.parts:
            if part.seats.blocked:
                self._offers.withdraw(part, clock)

    def lacking_terms(self, open_round: OpenRound) -> list[Session]:
        """A gateway to which workers brought their seats cannot count them by tag until it has the terms."""
        shares, panel = open_round.seats.shares, open_round.panel
        if not panel:
            return []
        seated = {number for number, share in shares.items() if share.seated and not share.has_terms}
        lacking = seated - panel.seated.keys()
        return [session for session in self._offers.sessions if session.number in lacking]

    def ask_for_counts(self, open_round: OpenRound) -> bool:
        """Returns whether any such gateway is sent them."""
        sessions = self.lacking_terms(open_round)
        if not (sessions and (terms := self._terms(open_round))):
            return False
        for session in sessions:
            share = open_round.seats.shares[session.number]
            share.has_terms = True
            open_round.seats.introduce(session.number, share.seated)
            session.count_input(open_round.round.input_bytes)
            session.next_update.fills.append(FillSeats(open_round.round.key, terms=terms))
        return True

    def _match(self, open_round: OpenRound, seats: Bitmap) -> dict[str, Counter[Session]]:
        """Gateways' shares in a round's first deal, by tag, if some tag's workers could be used up."""
        assert open_round.panel
        need, size = open_round.need, open_round.round.input_bytes
        sessions = [each for each in self._offers.sessions if each.is_prompt and each.can_take_input(size)]
        if not any(session.offers(need).pools for session in sessions):
            return {}
        pools = [(session, *pool) for session in sessions for pool in _pools(session, need)]
        wanted = {tag: (seats & open_round.panel.seats[tag]).bit_count() for tag in need.panel}

        def is_contested(bit: int, count: int) -> bool:
            workers = sum(able for _, tags, able, _ in pools if tags & bit)
            own = sum(able for _, tags, able, _ in pools if tags == bit)
            return own < min(count, workers) and workers < seats.bit_count()

        if not any(is_contested(1 << place, count) for place, count in enumerate(wanted.values())):
            return {}
        Random(open_round.round.key).shuffle(pools)
        tags_of = [[place for place in range(len(wanted)) if tags >> place & 1] for _, tags, _, _ in pools]
        able, free = [pool[2] for pool in pools], [pool[3] for pool in pools]
        share = min(1.0, sum(wanted.values()) / max(1, sum(free)))  # so that every gateway has its part
        stages = [math.floor(share * count) for count in free], free, able
        specs = open_round.round.spec.by_tag
        floors = [min(count, specs[tag].floor_count) for tag, count in wanted.items()]
        shares = {tag: Counter[Session]() for tag in wanted}
        for tag, counts in zip(wanted, match(list(wanted.values()), tags_of, stages, floors), strict=True):
            for pool, count in counts.items():
                shares[tag][pools[pool][0]] += count
        return shares

    def _terms(self, open_round: OpenRound) -> Terms | None:
        if not (terms := self._offers.terms(open_round)):
            return None
        scarcest_first = sorted(open_round.parts, key=self._offers.spare_workers)
        terms.panel = [(part.tag, bitmaps.pack(part.seats.seats)) for part in scarcest_first]
        floors = (bitmaps.lowest(part.seats.seats, part.round.spec.floor_count) for part in scarcest_first)
        terms.floors = bitmaps.pack(bitmaps.union(floors))
        return terms


def _pools(session: Session, need: Need) -> Sequence[tuple[int, int, int]]:
    """As `Supply.pools`, even if each of its workers has only one tag."""
    if pools := session.offers(need).pools:
        return pools
    supplies = (session.offers(need.of(tag)) for tag in need.panel)
    return [(1 << place, each.able, each.free) for place, each in enumerate(supplies) if each.able]


def _joined(labels: list[Labels]) -> Labels:
    return Labels(*map(bitmaps.union, zip(*labels, strict=True)))
