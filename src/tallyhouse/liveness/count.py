"""The live count: the union of the workers that the gateways list. Time is handed in.

A listed worker counts until its last known frame is UNHEARD_S old, whatever has become of its gateway.
It then leaves the count, as the worker of a dead or frozen gateway should. But a gateway or relay that is
only **behind** keeps its workers. If the count lacks more than a few of those, it is unknown.

A gateway is behind when it has lately come back from a silence, and something on its node is still heard.
The count is unknown too while a split may be hiding workers: see model/hearsay.py.
So it is for a moment after an outage, in which workers leave every node, unless as many are heard as before.
A replica that has restarted does not know how many that is, and waits out the moment.
"""

import math
from collections import Counter
from collections.abc import Collection, Hashable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Struct

from tallyhouse.liveness.listing import Gateway, Listing, check_census
from tallyhouse.liveness.rolls import Groups, Roll, Rolls
from tallyhouse.liveness.slots import add_detail, add_slots_and_relays, count_matching, count_unseen
from tallyhouse.model.hearsay import LatestWord, may_have_leader
from tallyhouse.model.view import CATALOG
from tallyhouse.timers import GATEWAY_SILENT_S
from tallyhouse.wire.api import CountLive, Live
from tallyhouse.wire.census import UNHEARD_S, LiveWorkers
from tallyhouse.wire.columns import Column

CONTACT_S = 0.7  # this long without a majority, the count is unknown
STALL_S = 0.35  # a longer gap between ticks means that what is read next may have waited in a socket
SETTLE_S = 0.5  # for gateways to redial and be heard, after a start, a stall or a cut
REDIAL_S = 1.5  # for workers to find a node again after an outage. The count is owed within 2 s.
MISSING_SHARE = 0.01  # of the count; an old census may list so many that have died since
RETURN_S = 1.2  # for a node that some leader hears again to reach this replica too
REUSE_S = 0.1  # for which one merge answers every call


class Count(Struct, array_like=True):
    """One replica's answer. A front that is told of a missing node asks other replicas too."""

    live: Live
    counted: set[Gateway] = set()  # whose workers are in it
    heard: set[Gateway] = set()  # those with workers that a count must include: fresh, or behind
    whole: bool = False  # it has a fresh census from every gateway of every node, so it names none
    unheard_s: float = 0.0  # the longest that a worker in it may have been silent
    alone: bool = False  # the catalog has no other member that could bear it out


def best(counts: list[Count]) -> Count | None:
    """Replicas can only miss workers, so the highest is right, unless it lacks a gateway that one hears."""
    if whole := next((count for count in counts if count.whole), None):
        return whole
    heard = {gateway for count in counts for gateway in count.heard}
    full = [count for count in counts if count.live.count is not None and heard <= count.counted]
    return max(full, key=lambda count: count.live.count or 0, default=None)


@dataclass
class _Workers:
    rolls: set[Roll] = field(default_factory=set)
    ids: set[int] = field(default_factory=set)


class _Sorting:
    """Parts what the gateways list into the workers that count, and those in doubt."""

    def __init__(self, now: float) -> None:
        self.settled, self.movers, self.doubted = _Workers(), _Workers(), _Workers()
        self.counted: list[Listing] = []  # those that have workers in the count, or are fresh
        self.behind: set[Gateway] = set()  # those that may have the workers in doubt
        self.oldest_frame = self._now = now

    def add(self, listing: Listing, is_behind: bool) -> None:
        counts = listing.is_fresh(self._now)
        suspects = {listing.gateway} if is_behind else set()
        for roll, heard in listing.rolls():
            if self._now - heard <= UNHEARD_S:
                self.settled.rolls.add(roll)
                self.oldest_frame, counts = min(self.oldest_frame, heard), True
            elif is_behind:
                self.doubted.rolls.add(roll)
                self.behind |= suspects
        if listing.census.quiet:
            counts |= self._add_each(self.settled, *listing.quiet(), suspects)
        if listing.census.unjudged and (is_behind or listing.is_fresh(self._now)):
            self.doubted.ids |= listing.unjudged() - listing.moved_on
            self.behind.add(listing.gateway)
        if counts:
            self.counted.append(listing)

    def add_movers(self, listings: Collection[Listing], behind: Collection[Listing]) -> None:
        """A mover counts until every gateway has reported the time by which it should have arrived."""
        hosts = (listing for listing in listings if listing.may_have_workers(self._now))
        reported = min((listing.whole_until for listing in hosts), default=self._now)
        slowest = min(behind, key=lambda listing: listing.whole_until, default=None)
        for listing in listings:
            if listing.census.movers:
                self._add_each(self.movers, *listing.movers(reported), set())
            if listing.census.movers and slowest:
                self._add_each(self.movers, *listing.movers(slowest.whole_until), {slowest.gateway})

    def _add_each(self, workers: _Workers, ids: Column, heard: Column, suspects: set[Gateway]) -> bool:
        """Returns whether any counts. The rest are in doubt, if there are gateways that may have them."""
        counts = heard >= self._now - UNHEARD_S
        workers.ids.update(ids[counts].tolist())
        self.oldest_frame = float(heard.min(where=counts, initial=self.oldest_frame))
        if suspects and not counts.all():
            self.doubted.ids.update(ids[~counts].tolist())
            self.behind |= suspects
        return bool(counts.any())


class _Merged(NamedTuple):
    workers: int
    groups: Groups  # the same workers
    counted: list[Listing]
    fresh: dict[Gateway, Listing]
    whole_nodes: set[str]  # all of whose gateways are fresh
    behind: set[Gateway]  # empty, unless the count lacks too many of their workers
    oldest_frame: float
    oldest_look: float
    until: float

    def gateways(self) -> tuple[set[Gateway], set[Gateway]]:
        """Those that are counted, and those that are heard, as in a `Count`."""
        heard = {gateway for gateway, listing in self.fresh.items() if listing.size}
        return {listing.gateway for listing in self.counted}, heard | self.behind


class LiveCount:
    def __init__(self, now: float, has_restarted: bool = False) -> None:
        self._rolls = Rolls()
        self._listings: dict[Hashable, Listing] = {}  # by link
        self._merged: _Merged | None = None
        self._hearsay = LatestWord()
        self._heard_at: dict[str, float] = {}  # by node: its gateways' last census
        self._rumoured: dict[str, float] = {}  # and since when only others have heard it
        self._ticked = self._began = now
        self._trusted_from = now + SETTLE_S
        self._usual = math.inf if has_restarted else 0  # workers on the rolls, when all was last well
        self._redial_until = now + REDIAL_S if has_restarted else -math.inf

    def hear(
        self, link: Hashable, gateway: Gateway, census: LiveWorkers, now: float, opened: float = math.inf
    ) -> None:
        """A link's first census has whole rolls. A gateway's old link and its new one may overlap."""
        check_census(census)
        if link not in self._listings:
            self._listings[link], self._merged = Listing(gateway, self._rolls, census, min(opened, now)), None
        elif self._merged and self._merged.behind:
            self._merged = None
        listing = self._listings[link]
        listing.hear(census, now)
        if census.unjudged or listing.moved_on:
            self._note_moves(listing, now)
        self._heard_at[gateway[0]] = now
        heard_of = {node: listing.looked - age for node, age in census.heard_of.items()}
        self._hearsay.revise(gateway, heard_of)
        self._hearsay.take_back(gateway, self._hearsay.heard_at.keys() - heard_of)
        self._rumoured = {
            node: self._rumoured.get(node, now)
            for node in self._hearsay.heard_at
            if self._hearsay.has_news(node, self._heard_at.get(node, self._began), now)
        }

    def disconnected(self, link: Hashable) -> None:
        """Its workers live, and go on counting until they are heard elsewhere or their time is up."""
        if link in self._listings:
            self._listings[link].is_open = False

    def tick(self, now: float, contact_age: float) -> None:
        """Call more often than STALL_S, and before each read, with the time since a majority was heard."""
        for link, listing in list(self._listings.items()):
            if not listing.is_open and now - listing.looked > UNHEARD_S:
                self._listings.pop(link).forget()
        if now - self._ticked > STALL_S or contact_age > CONTACT_S:
            self._trusted_from = now + SETTLE_S
        away_s = max(now - self._ticked, contact_age)
        if away_s > GATEWAY_SILENT_S:
            self._redial_until = now + REDIAL_S
        elif away_s <= STALL_S and now >= max(self._trusted_from, self._redial_until):
            rolls = {roll for listing in self._fresh(now).values() for roll, _ in listing.rolls()}
            self._usual = self._rolls.count(rolls, set())
        self._ticked = now

    def read(
        self,
        query: CountLive,
        nodes: set[str],
        running: Collection[str],
        now: float,
        groups: Sequence[Sequence[str]] = (),
    ) -> Count:
        """`running` are the nodes from which any process has just been heard."""
        if not self._merged or now >= self._merged.until:
            self._merged = self._merge(running, now)
        merged, fresh = self._merged, self._merged.fresh
        unheard = nodes - {node for node, _ in fresh}
        recovered = {group for listing in fresh.values() for group in listing.census.recovered}
        is_split = may_have_leader(unheard.difference(running), groups, CATALOG, recovered) or any(
            self._rumoured.get(node, now) < now - RETURN_S for node in unheard
        )
        is_refilling = now < self._redial_until and merged.workers < (1 - MISSING_SHARE) * self._usual
        if merged.behind or ((is_split or is_refilling) and not query.in_reach) or now < self._trusted_from:
            # It can still bear out another's count, or belie it.
            return Count(Live(count=None, age=0.0), *merged.gateways())
        live = Live(count=merged.workers, age=now - merged.oldest_look)
        if query.handler is not None or query.version is not None or query.tags:
            live.count = count_matching(query, merged.groups)
        else:
            live.count = merged.workers - count_unseen(query.viewer, merged.groups)
        if query.detail:
            add_detail(live, fresh.values(), query.viewer)
        if query.detail or query.group_by is not None:
            add_slots_and_relays(live, [each.census for each in merged.counted], merged.groups, query)
        if nodes <= merged.whole_nodes:
            return Count(live, whole=True, unheard_s=now - merged.oldest_frame)
        return Count(live, *merged.gateways(), unheard_s=now - merged.oldest_frame)

    def by_node(self, now: float) -> dict[str, list[int]]:
        """Workers on each gateway, for the nodes that workers may be sent to or from.

        A node with a slow or shut gateway is left out. It would look empty, and be sent workers.
        """
        fresh = self._fresh(now)
        linked = {listing.gateway for listing in self._listings.values() if listing.is_open}
        slow = {node for node, _ in linked - fresh.keys()}
        slow |= {node for (node, _), each in fresh.items() if each.census.is_starved or each.census.is_shut}
        nodes: dict[str, list[int]] = {}
        for (node, _), listing in fresh.items() if now >= self._trusted_from else ():
            if node not in slow:
                nodes.setdefault(node, []).append(listing.size)
        return nodes

    def relays_by_node(self, least: int, now: float) -> dict[str, int]:
        """Of the nodes that have at least so many."""
        relays = Counter[str]()
        for (node, _), listing in self._fresh(now).items():
            relays[node] += listing.census.relays
        return {node: count for node, count in relays.items() if count >= least}

    def zones_by_node(self, nodes: Collection[str], now: float) -> dict[str, dict[str, int]]:
        """Live workers on each of these, if there are several zones."""
        zones = {node: Counter[str]() for node in nodes}
        for (node, _), listing in self._fresh(now).items():
            for team in listing.census.teams.values() if node in zones else ():
                zones[node].update({zone: live for zone, (live, _) in team.zones.items() if live})
        is_mixed = len(set().union(*zones.values())) > 1
        return {node: dict(counts) for node, counts in zones.items()} if is_mixed else {}

    def _note_moves(self, listing: Listing, now: float) -> None:
        """A link that its relay has left seems only behind. The next gateway judges its workers."""
        others = (each for each in self._fresh(now).values() if each.gateway != listing.gateway)
        rolls, unjudged = {roll for each in others for roll, _ in each.rolls()}, listing.unjudged()
        listing.moved_on = listing.moved_on & unjudged | self._rolls.find(unjudged, rolls)

    def _fresh(self, now: float) -> dict[Gateway, Listing]:
        """The latest listing of each gateway that keeps up."""
        listings = sorted(self._listings.values(), key=lambda listing: listing.looked)
        return {listing.gateway: listing for listing in listings if listing.is_fresh(now)}

    def _merge(self, running: Collection[str], now: float) -> _Merged:
        listings, sorting = self._listings.values(), _Sorting(now)
        behind = [listing for listing in listings if listing.runs_late(now) and listing.gateway[0] in running]
        for listing in listings:
            sorting.add(listing, listing in behind)
        sorting.add_movers(listings, behind)
        settled, movers, doubted = sorting.settled, sorting.movers, sorting.doubted
        groups = self._rolls.groups(settled.rolls, settled.ids | movers.ids)
        most = count = sum(size for _, size in groups)
        if sorting.behind:
            most = self._rolls.count(settled.rolls | doubted.rolls, settled.ids | movers.ids | doubted.ids)
        fresh = self._fresh(now)
        siblings = Counter(node for node, _ in fresh)
        return _Merged(
            count,
            groups,
            sorting.counted,
            fresh,
            siblings.keys()
            - {node for (node, _), each in fresh.items() if siblings[node] < each.census.siblings},
            sorting.behind if most - count > MISSING_SHARE * count else set(),
            sorting.oldest_frame,
            oldest_look=min((listing.looked for listing in sorting.counted), default=now),
            until=min(now + REUSE_S, sorting.oldest_frame + UNHEARD_S),
        )
