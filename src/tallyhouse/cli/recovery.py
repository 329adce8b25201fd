"""What a forced recovery may go on without, as judged from every node that the operator can reach.

One node's word is not enough: it may be cut off from a majority that is well.
"""

import asyncio
import contextlib
import itertools
import ssl
import time
from collections.abc import AsyncIterator, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from tallyhouse.config.profile import Profile
from tallyhouse.config.tokens import OTHER_CLUSTER
from tallyhouse.consensus.ballot import EPOCH_TURNS, epoch, least_epoch_at
from tallyhouse.errors import Conflict, NotFound, TallyhouseError, Unavailable
from tallyhouse.formats.numbers import INCOMPATIBLE
from tallyhouse.model.view import CATALOG, FRONT_PORT, View, endpoint
from tallyhouse.wire.api import Order, ReadSighting, Recover, Sighting
from tallyhouse.wire.calls import ReplicaStatus
from tallyhouse.wire.transport.link import Greeting, Handler, Link, dial

ANSWER_S = 4.0  # for a node, after which it is taken to be frozen
ORDER_S = 15.0
LOOKS = 3  # unless every group has a leader and every replica answers
LOOK_GAP_S = 1.0
SURVEY_S = EPOCH_TURNS  # likewise. By then the clock has passed the epochs that an earlier command gave.
LED_S = 1.0  # a replica that was in touch with a majority this lately has a leader

Replicas = dict[tuple[int, str], ReplicaStatus]  # by group and node


class Outcome(NamedTuple):
    orders: list[Order]  # those that had something to do
    out_of_reach: list[int]  # the groups of which no replica answered


async def recover(profile: Profile, through: str | None, without: Sequence[str]) -> Outcome:
    """Every node is asked what it sees. The orders go through each that answered, or only one."""
    if through is not None and through not in profile.nodes:
        raise NotFound(f"the profile has no node {through!r}; it has {', '.join(profile.nodes)}")
    survey, ends = _Survey(profile, without), time.monotonic() + SURVEY_S
    for looks in itertools.count(1):
        await survey.look()
        is_last = looks >= LOOKS and time.monotonic() >= ends
        call, out_of_reach = plan(survey.sightings, time.time())
        if is_last or not (out_of_reach or any(order.force or order.gone for order in call.orders)):
            break
        await asyncio.sleep(LOOK_GAP_S)
    if call.orders:
        survey.check_releases()
    survey.check_refusals(node for order in call.orders for node in order.gone)
    survey.check_silent_replicas(call.orders, out_of_reach)
    if not call.orders:
        return Outcome([], out_of_reach)
    nodes = list(survey.reached) if through is None else [through]
    replies = await asyncio.gather(*(survey.order(node, call) for node in nodes), return_exceptions=True)
    done = [reply for reply in replies if not isinstance(reply, BaseException)]
    if not done:
        raise Unavailable(f"node {nodes[0]} did not pass on the order to recover: {replies[0]}")
    return Outcome(
        [order for order in call.orders if any(order.group in each for each in done)], out_of_reach
    )


def plan(sightings: list[Sighting], unix_s: float) -> tuple[Recover, list[int]]:
    """The orders, and the groups of which nothing was seen. The sightings are in the order of their age."""
    view = max((sighting.view for sighting in sightings), key=lambda view: view.version)
    revoked = list(dict.fromkeys(id for each in (view, *(s.view for s in sightings)) for id in each.revoked))
    view = replace(view, revoked=revoked)
    replicas: Replicas = {
        (status.group, node): status
        for sighting in sightings
        for node, status in sighting.replicas
        if sighting.view.born.get(status.group) == view.born.get(status.group)
    }
    orders, out_of_reach = [], []
    for group in range(len(view.groups)):
        seen = {node: status for (number, node), status in replicas.items() if number == group}
        members = [status.member for status in seen.values()]
        gone = {*view.holders(group), *(node for member in members for node in member.members)} - seen.keys()
        force = not any(member.leader and member.contact_age < LED_S for member in members)
        if not seen:
            out_of_reach.append(group)
        elif force or not all(status.whole for status in seen.values()):
            term = max(member.term for member in members)
            witnesses = _witnesses(view.holders(group), seen)
            orders.append(Order(group=group, gone=sorted(gone), term=term, force=force, witnesses=witnesses))
            view = _holding(view, group, seen, sightings) if force else view
    least_epoch = max(least_epoch_at(unix_s), epoch(view.version) + 1)
    forces_catalog = any(order.force and order.group == CATALOG for order in orders)
    return Recover(
        orders=tuple(orders), view=view if forces_catalog else None, least_epoch=least_epoch
    ), out_of_reach


def _witnesses(holders: list[str], seen: dict[str, ReplicaStatus]) -> list[str]:
    """The replicas with a log that some other has no seat for, and so would not ask.

    One that the view has moved away has no link from the rest. It counts only if it is ahead of them all.
    """
    members = {node: status.member for node, status in seen.items()}
    logs = {
        node: (epoch(each.term), each.commit, node in holders)
        for node, each in members.items()
        if each.members
    }
    best = max(logs, key=logs.__getitem__, default=None)
    needed = [best] if best and best not in holders else sorted(logs.keys() & holders)
    return [node for node in needed if any(node not in each.members for each in members.values())]


def _holding(view: View, group: int, nodes: Iterable[str], sightings: list[Sighting]) -> View:
    """A replica that the best view has moved away may be all that is left, so it must not be swept."""
    known = {name: info for sighting in sightings for name, info in sighting.view.nodes.items()}
    if not (unlisted := sorted(set(nodes) - set(view.holders(group)))):
        return view
    return replace(
        view,
        nodes={name: replace(known[name], leaving=True) for name in unlisted} | view.nodes,
        retiring=view.retiring | {group: [*view.retiring.get(group, ()), *unlisted]},
    )


class _Survey:
    def __init__(self, profile: Profile, without: Sequence[str]) -> None:
        self.sightings: list[Sighting] = []  # of every look: a replica that answered once is not gone
        self.reached: dict[str, str] = {}  # by node: where it answered
        self._latest: dict[str, Sighting] = {}  # of those nodes
        self._profile, self._tls, self._without = profile, profile.tls(), set(without)

    async def look(self) -> None:
        """Ask the profile's nodes, and those of each view that turns up."""
        asked: set[tuple[str, str]] = set()
        wanted = set(self._profile.nodes.items())
        refusals: dict[str, TallyhouseError] = {}
        while places := sorted(wanted - asked):
            asked |= wanted
            await asyncio.gather(*(self._ask(node, address, refusals) for node, address in places))
            nodes = {
                (name, info.address) for each in self.sightings for name, info in each.view.nodes.items()
            }
            wanted |= {(name, address) for name, address in nodes if name not in self.reached}
        if node := min(refusals.keys() - self.reached.keys() - self._without, default=None):
            raise _refusal(node, f"it refuses this command: {refusals[node]}")
        if not self.sightings:
            raise Unavailable(f"none of the nodes {', '.join(self._profile.nodes)} answers")

    def check_releases(self) -> None:
        """Replicas that answer, but cannot link to each other, may be a majority once they can."""
        for sighting in self._latest.values():
            for node, why in sighting.obstacles.items():
                if INCOMPATIBLE in why and node not in self._without:
                    raise _refusal(node, why)

    def check_refusals(self, gone: Iterable[str]) -> None:
        for node in sorted(set(gone) - self._without - self.reached.keys()):
            for sighting in self.sightings:
                if (why := sighting.obstacles.get(node)) and OTHER_CLUSTER not in why:
                    raise _refusal(node, why)

    def check_silent_replicas(self, orders: Iterable[Order], out_of_reach: list[int]) -> None:
        """A replica that does not answer, on a node that does, may only be failing to start."""
        gone = [(order.group, node) for order in orders for node in order.gone]
        for group, node in [*gone, *itertools.product(out_of_reach, sorted(self._latest))]:
            own = None if node in self._without else self._latest.get(node)
            if (
                own
                and group < len(own.view.groups)
                and node in own.view.holders(group)
                and group not in (*own.view.founding, *own.unbegun)
            ):
                raise _refusal(
                    node, f"its replica of group {group} does not answer, and its log should say why"
                )

    async def order(self, node: str, call: Recover) -> list[int]:
        address = self.reached.get(node) or self._profile.nodes[node]
        async with asyncio.timeout(ORDER_S), self._link(node, address) as link:
            groups: list[int] = await link.call(call, list[int])
            return groups

    async def _ask(self, node: str, address: str, refusals: dict[str, TallyhouseError]) -> None:
        try:
            async with asyncio.timeout(ANSWER_S), self._link(node, address) as link:
                self.sightings.append(await link.call(ReadSighting(), Sighting))
                self.reached[node], self._latest[node] = address, self.sightings[-1]
        except TimeoutError:
            pass
        except TallyhouseError as error:
            is_silence = isinstance(error, Unavailable) and not isinstance(error.__cause__, ssl.SSLError)
            if not is_silence and OTHER_CLUSTER not in str(error):
                refusals[node] = error

    @contextlib.asynccontextmanager
    async def _link(self, node: str, address: str) -> AsyncIterator[Link]:
        if not self._profile.may_dial(address):
            raise Unavailable(f"{address} is another machine, and the profile does not set `tls`")
        greeting = Greeting(token=self._profile.token, to=node)
        with contextlib.closing(
            await dial(endpoint(address, FRONT_PORT), self._tls, greeting, Handler())
        ) as link:
            yield link


def _refusal(node: str, why: str) -> Conflict:
    return Conflict(
        f"nothing was done, because node {node} is running and may hold confirmed results, but {why}. "
        f"Mend that first. If it is no node of this cluster, or is lost all the same, add --without {node}"
    )
