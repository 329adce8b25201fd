"""A gateway's links to relays, as columns.

A relayed worker is a row of the roster like any other, under a connection number that has no socket. What
differs is at the edges: its rows and its liveness arrive in its link's frames, and whatever is written to it
is diverted into its link's outbox. Python sees one only when it joins or leaves.

Invariant: a connection's route is set from its JOIN until its last frame has been diverted, and only then is
its number given back. The same holds for a link. So no frame can reach a number's next owner.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from tallyhouse import limits
from tallyhouse.errors import Overloaded, ProtocolError
from tallyhouse.gateway.presence import _relays, _scans
from tallyhouse.gateway.presence.congestion import LAG_S, Congestion
from tallyhouse.gateway.presence.packets import Budget, Senders
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.tickets import Tickets
from tallyhouse.liveness.detector import CAP_S
from tallyhouse.liveness.listing import DESERTED_S
from tallyhouse.stalls import Stalls
from tallyhouse.timers import GATEWAY_SILENT_S
from tallyhouse.wire import relay as wire
from tallyhouse.wire.census import LAGGING_RELAYS, LiveWorkers
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.mesh import TICK_S
from tallyhouse.wire.numbers import Numbers
from tallyhouse.wire.spans import Spans

# A gateway that has lately been late with its pulses promises less, or its relays would all leave it, and the
# greetings would make the next one late too.
USUAL_LATENESS_S = 0.03
MOST_ALLOWANCE_S = 0.4
LATENESS_HALF_LIFE_S = 2.0
PULSE_SPACINGS = 2  # between pulses that carry nothing else, each of which draws an acknowledgement
JOINING_S = 1.0  # of the 2 s in which a new worker must enter the live count
STRAY_S = 30.0  # since a direct worker reconnected
STRAY_SHARE = 0.25  # of the workers, at most, so that the others are not overworked
OVERDUE_S = 0.55  # since a relayed worker's last known frame: a beat, and the longest between two STATEs
PLAN_S = 0.1  # between two reviews of the spacing
LAG_SHOWN_S = 10.0  # for which a census names a relay that has lagged, so that an operator can see it
REUSED = "a relay must send LEAVE before it uses a number again"

LINK = np.dtype(
    [
        ("transit", "f8"),  # the round trip, when nothing holds a frame up
        ("lead", "f8"),  # the same without the wait to be read: how long before a tick results must leave
        ("promised", "f8"),  # when the next STATE is due
        ("news_at", "f8"),  # when the last would have come, had nothing held it up
        ("held_up_at", "f8"),  # when one last came that the network had held up
        ("arrived", "f8"),  # when its last bytes did
        ("arrived_late", "f8"),  # and when any last did long after they were promised
        ("written", "f8"),
        ("pulse_by", "f8"),
        ("free_at", "f8"),  # from then the budget allows it a write
        ("held_at", "f8"),  # when the offers that wait in its outbox were last brought up to date
        ("held", "u8"),  # the bytes of its outbox that were there by then
        ("taken", "u8"),  # bytes of bulky values
        ("told_taken", "u8"),
        ("connection", "u2"),  # its socket's; 0 if the row is unused
        ("top", "u2"),  # none of its workers has a number from here up
        ("busy", "?"),  # its workers have tasks or results in hand
        ("has_arrived", "?"),  # it has sent a STATE of its workers, and so all that they brought
    ],
    align=True,
)
ROUTE = np.dtype([("serial", "u4"), ("link", "u2"), ("number", "u2")])
_NOBODY: Column = np.zeros(0, np.intp)


Note = tuple[int, int, int, bytes]  # a frame: its link's connection, and its type, count and payload


class Taken(NamedTuple):
    """What `_relays.parse` returns."""

    sent: bytes
    blobs: list[bytes]
    notes: list[Note]  # the other frames
    rests: bytes
    faults: dict[int, str]
    has_news: bool  # some worker's flags have changed


class Rhythm(NamedTuple):
    """How often the shards want results."""

    tick: float = math.nan  # one of their ticks, if all that have open rounds are ticking
    gather_s: float = 0.0


class Relays:
    def __init__(self, numbers: Numbers, roster: Roster, tickets: Tickets, stalls: Stalls) -> None:
        self.hellos: dict[int, wire.LinkHello] = {}  # by the connection of each link
        self.due_at = math.inf  # when a link must next be written to
        self.congestion = Congestion()
        self.stalled_s = 0.0  # the owner's measure of its recent stalls
        self.read_until = -math.inf  # the owner sets it: all that had arrived by then has been parsed
        self.carried = 0  # workers, on all links
        self.budget = Budget()
        self.spared = _NOBODY  # workers that should get only the seats that no other can take
        self._planned = -math.inf
        self._reads = -math.inf, -math.inf  # when the last two were
        self._numbers, self._roster, self._tickets, self._stalls = numbers, roster, tickets, stalls
        self._link_numbers = Numbers(min(limits.RELAY_LINKS + 1, numbers.limit))
        self._links = np.zeros(self._link_numbers.limit, LINK)
        self._has_arrived = self._links["has_arrived"]
        self._members = np.zeros((self._link_numbers.limit, limits.RELAY_WORKERS + 1), "u2")
        self._deserted_at = np.full(len(self._links), -math.inf)  # when each had last been silent for long
        self._outboxes = [bytearray()]
        # ANSWER rows, by link. They go ahead of its outbox, and so of the welcome of a number's next owner.
        self.answers = [bytearray()]
        self._link_at = np.zeros(numbers.limit, "u2")  # the link that a socket carries
        self.routes = np.zeros(numbers.limit, ROUTE)
        self._flags = roster.table.column("flags")  # from each relayed worker's last WORKER_STATE
        self.is_relayed = roster.table.column("is_relayed")
        self._lateness_s = self._flushed = 0.0
        self._gone: list[int] = []  # relayed connections whose numbers are to be given back
        self._gone_links: list[int] = []
        self._lagged_at: dict[str, float] = {}  # by the relay's name

    def open(self, connection: int, hello: wire.LinkHello, now: float) -> None:
        if not (link := self._link_numbers.take()):
            raise Overloaded(f"this gateway has {len(self.hellos):,} links to relays, which is the limit")
        if link == len(self._outboxes):
            self._outboxes.append(bytearray())
            self.answers.append(bytearray())
        self.hellos[connection], self._link_at[connection] = hello, link
        self._deserted_at[link] = -math.inf
        self._links[link] = 0
        row = self._links[link]
        row["connection"], row["transit"], row["arrived_late"] = connection, math.inf, -math.inf
        row["lead"], row["news_at"], row["held_up_at"] = math.inf, -math.inf, -math.inf
        row["arrived"] = row["written"] = row["pulse_by"] = now
        row["promised"], row["free_at"] = now + wire.LONGEST_PROMISE_S, -math.inf

    def close(self, connection: int) -> None:
        """Its members must have been detached."""
        link = int(self._link_at[connection])
        self._link_at[connection] = self._links["connection"][link] = 0
        del self.hellos[connection]
        self._gone_links.append(link)
        if not self.hellos:
            self.due_at = self.congestion.since = math.inf
            self.spared = _NOBODY

    def members(self, connection: int) -> Column:
        """The connections of the workers on a link."""
        link = self._link_at[connection]
        members = self._members[link, : self._links["top"][link]]
        present: Column = members[members != 0].astype(np.intp)
        return present

    def member(self, connection: int, number: int) -> int:
        """The connection of the worker that a link knows by this number, or 0."""
        return int(self._members.item(self._link_at.item(connection), number))

    def has_arrived(self, connection: int) -> bool:
        """If so, a worker that joins through this link sends nothing more until it is welcomed."""
        return bool(self._has_arrived.item(self._link_at.item(connection)))

    def lost_since(self, connection: int) -> float:
        """When a link that has closed began to be missed."""
        return float(_lost_since(self._links[self._link_at[connection]]))

    def carrier(self, member: int) -> int:
        """The connection of the link that a relayed worker is on."""
        return int(self._links["connection"][self.routes["link"][member]])

    def attach(self, connection: int, numbers: list[int], serials: Column) -> list[int]:
        """Connection numbers for workers that join through a link, which must have none by those numbers."""
        link, tops = self._link_at[connection], self._links["top"]
        if len(set(numbers)) < len(numbers) or self._members[link].take(numbers).any():
            raise ProtocolError(REUSED)
        if not (members := self._numbers.take_many(len(numbers))):
            raise Overloaded("this gateway has as many workers as it can take")
        places, routes = np.array(members), np.empty(len(members), ROUTE)
        routes["serial"], routes["link"], routes["number"] = serials, link, numbers
        self._members[link, routes["number"]], self.routes[places] = places, routes
        self.is_relayed[places], self._flags[places] = True, 0
        tops[link] = max(tops[link], max(numbers) + 1)
        self.carried += len(members)
        return members

    def detach(self, connections: Column) -> None:
        """Those of them that are relayed workers'."""
        members = connections[self.is_relayed[connections]]
        self._members[self.routes["link"][members], self.routes["number"][members]] = self._flags[members] = 0
        self._gone += members.tolist()
        self.carried -= len(members)

    def tell(self, connection: int, data: bytes) -> None:
        """Frames for the relay itself."""
        self._outboxes[self._link_at[connection]] += data

    def pulse(self, connection: int) -> None:
        """A relay asks before it switches here. It gains nothing by that while this gateway is stalling."""
        if not self.stalled_s:
            self._links["pulse_by"][self._link_at[connection]] = -math.inf

    def parse(self, reads: Spans, between_frames: Column, now: float) -> Taken:
        roster = self._roster
        workers = roster.done, roster.received, roster.leaving, self._flags, roster.detector.heard
        links = self._link_at, self._links, self._members
        in_use = self._links[: self._link_numbers.top]
        late_before = in_use["arrived_late"].copy() if self._stalls.stalled_at(now) > self._flushed else None
        if now > self._reads[1]:
            self._reads = self._reads[1], now
        times = self.read_until, *self._reads
        taken = Taken(*_relays.parse(reads.table, reads.data, between_frames, *links, *workers, *times))
        if late_before is not None:  # a link that is now up to date was only read late
            np.copyto(in_use["arrived_late"], late_before, where=~_is_lagging(in_use, now))
        return taken

    def judge(self, now: float) -> Column | None:
        """Set relayed workers' liveness as their relays say it is.

        Returns, up to the roster's `top`, since when each worker's link has been missed. That is infinite
        unless the link lags and the worker was live when it last reported. None if no link lags.
        """
        _scans.judge_relayed(self._roster.table, self._roster.top, now - CAP_S)
        if _relays.earliest_promise(self._links, self._link_numbers.top) + LAG_S >= now:
            self.congestion.clear(now)
            return None
        links, top = self._links[: self._link_numbers.top], slice(self._roster.top)
        is_lagging, was_live = _is_lagging(links, now), self._flags[top] & wire.LIVE != 0
        carriers = self.carriers(was_live)
        missed_at = _lost_since(carriers[_is_lagging(carriers, now)])
        self.congestion.judge(links, len(carriers), missed_at, self._roster.detector.heard_any, now)
        lost_since = np.where(is_lagging, _lost_since(links), math.inf)
        return np.where(was_live, lost_since.take(self.routes["link"][top]), math.inf)

    def unjudged(self, now: float) -> Column:
        """The ids of workers that may be live, on relays that still run but are too far behind to say.

        A link that has only fallen silent has none, since its machine may have died. Nor has one that is
        back from so long a silence that its workers were gone: they have 2 s to return to the count.
        So has a new worker from its welcome, which may have gone down a link that its relay has left.
        """
        roster, top = self._roster, slice(self._roster.top)
        links = self._links[: self._link_numbers.top]
        deserted_at = self._deserted_at[: len(links)]
        deserted_at[links["arrived"] < now - GATEWAY_SILENT_S] = now
        is_behind = _is_lagging(links, now)
        if self.congestion.since == math.inf:
            is_behind &= links["arrived_late"] > now - DESERTED_S
        is_behind &= deserted_at < now - GATEWAY_SILENT_S
        if not is_behind.any():
            return roster.worker[:0]
        long_silent = np.where(is_behind, links["promised"] - GATEWAY_SILENT_S, math.inf)
        may_live = roster.detector.heard[top] > long_silent.take(self.routes["link"][top])
        is_joining = ~(roster.ready[top] | roster.has_returned[top])
        may_live &= ~(is_joining & (roster.detector.heard[top] > now - JOINING_S))
        ids: Column = roster.worker[top][may_live & ~roster.live[top] & (roster.worker[top] != 0)]
        return ids

    def carriers(self, workers: Column) -> Column:
        """The links of those in a mask that are relayed. A standby has none, so no relay comes twice."""
        is_carrier = np.zeros(self._link_numbers.top, bool)
        _scans.links_of(self.routes, workers, is_carrier)
        carriers: Column = self._links.take(true_at(is_carrier))
        return carriers

    def describe(self, census: LiveWorkers, now: float) -> None:
        roster, top = self._roster, slice(self._roster.top)
        relayed = self.is_relayed[top] & (roster.worker[top] != 0)
        carriers = self.carriers(relayed)
        for connection in carriers["connection"][_is_lagging(carriers, now)].tolist():
            self._lagged_at[self.hellos[connection].name[: limits.NAME_CHARS]] = now
        self._lagged_at = {name: at for name, at in self._lagged_at.items() if now - at < LAG_SHOWN_S}
        census.relayed, census.relays = int(np.count_nonzero(relayed & roster.live[top])), len(carriers)
        census.lagging_relays = list(self._lagged_at)[:LAGGING_RELAYS]
        census.is_over_budget = bool(self.hellos) and self.budget.is_exceeded

    def silent_links(self, before: float) -> list[int]:
        links = self._links[: self._link_numbers.top]
        connections: list[int] = links["connection"][true_at(links["arrived"] < before)].tolist()
        return [connection for connection in connections if connection]

    def backlogged(self, connections: Sequence[int]) -> list[int]:
        """Those with a backlog: these, the workers on any that are links, and those that relays name."""
        links = [connection for connection in connections if connection in self.hellos]
        named = _scans.flagged(self._roster.table, self._roster.top, wire.BACKLOGGED) if self.hellos else []
        return [*connections, *named, *(member for link in links for member in self.members(link).tolist())]

    def offer(self, given: Column, offers: list[tuple[int, int, bytes, int]]) -> Column:
        """Send relayed workers their tasks. Returns the GIVEN rows of the other workers."""
        tickets = self._tickets
        direct = _relays.offer(
            given, offers, tickets.encrypt, tickets.seeds, self.routes, self._links, self._outboxes
        )
        return np.frombuffer(direct, given.dtype)

    def divert(self, writes: list[Spans]) -> list[Spans]:
        """Move what is for relayed workers to their links' outboxes, and return the rest."""
        if not self.hellos and not self._gone_links:
            return writes
        tables = [_relays.divert(each.table, each.data, self.routes, self._outboxes) for each in writes]
        if self._gone:
            gone, self._gone = self._gone, []
            self.routes[gone] = self.is_relayed[gone] = 0
            for member in gone:
                self._numbers.give_back(member)
        while self._gone_links:
            link = self._gone_links.pop()
            self._outboxes[link].clear()
            self.answers[link].clear()
            self._link_numbers.give_back(link)
        return [Spans(table, each.data) for table, each in zip(tables, writes, strict=True) if table]

    def flush(self, rhythm: Rhythm, now: float) -> Spans:
        """At most one write for each link. While the shards are busy, outcomes wait for other frames."""
        if now - self._planned >= PLAN_S:
            self._planned = now
            self.budget.plan(self._senders())
            self.spared = np.concatenate((self._find_strays(now), self._find_overdue(now)))
        prompt = rhythm.gather_s < wire.BUSY_GATHER_S
        remembered_s = self._lateness_s * 0.5 ** ((now - self._flushed) / LATENESS_HALF_LIFE_S)
        self._lateness_s = min(max(remembered_s, now - self.due_at - USUAL_LATENESS_S), MOST_ALLOWANCE_S)
        self._flushed = now
        spacing_s = self.budget.spacing_s
        allowance_s = min(max(2 * self._lateness_s, 2 * self.stalled_s), MOST_ALLOWANCE_S)
        times_s = (
            max(wire.BUSY_PULSE_S, PULSE_SPACINGS * spacing_s),
            wire.IDLE_PULSE_S,
            allowance_s,
            spacing_s,
        )
        table, data, self.due_at = _relays.flush(
            self._links, self._outboxes, self.answers, prompt, rhythm, times_s, now
        )
        return Spans(table, data)

    def _find_strays(self, now: float) -> Column:
        """Over its budget, a gateway spares itself the results of workers that seem to have lost relays."""
        if not self.budget.is_exceeded:
            return _NOBODY
        roster, top = self._roster, slice(self._roster.top)
        strays = true_at(roster.live[top] & ~self.is_relayed[top] & (roster.returned_at[top] > now - STRAY_S))
        return strays if len(strays) <= STRAY_SHARE * np.count_nonzero(roster.live[top]) else _NOBODY

    def _find_overdue(self, now: float) -> Column:
        """Spaced links bring verdicts so late that a dead worker's last seats would outlast the patience."""
        if self.budget.spacing_s <= TICK_S:
            return _NOBODY
        roster, top = self._roster, slice(self._roster.top)
        overdue = true_at(
            roster.live[top] & self.is_relayed[top] & (roster.detector.heard[top] < now - OVERDUE_S)
        )
        return overdue if len(overdue) <= STRAY_SHARE * np.count_nonzero(roster.live[top]) else _NOBODY

    def _senders(self) -> Senders:
        """A link that has gone silent sends nothing."""
        links, top = self._links[: self._link_numbers.top], slice(self._roster.top)
        is_heard = (links["connection"] != 0) & (links["arrived"] > self._planned - GATEWAY_SILENT_S)
        carriers = int(np.count_nonzero(is_heard & (links["top"] != 0)))
        busy = int(np.count_nonzero(is_heard & links["busy"]))
        direct = int(np.count_nonzero(self._roster.live[top] & ~self.is_relayed[top]))
        return Senders(busy, carriers - busy, int(np.count_nonzero(is_heard)) - carriers, direct)


def _is_lagging(links: Column, now: float) -> Column:
    is_lagging: Column = (links["promised"] + LAG_S < now) & (links["connection"] != 0)
    return is_lagging


def _lost_since(links: Column) -> Column:
    """A link that lags is not lost while its bytes still arrive, however old their news.

    Each change means a report of its workers' rounds, so the time of arrival is rounded up.
    """
    is_arriving = links["arrived"] > links["promised"]
    since: Column = np.where(is_arriving, np.ceil(links["arrived"] / LAG_S) * LAG_S, links["promised"])
    return since
