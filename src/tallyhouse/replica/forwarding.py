"""A follower's part in reaching gateways: it says which it is linked to, and carries a leader's traffic."""

from tallyhouse.replica.app import Replica
from tallyhouse.rounds.leading.presence.gateways import Name
from tallyhouse.wire.mesh import IndirectProbe, Probe, Reach, Report, Update, ViaFollower
from tallyhouse.wire.transport.link import Link


class Forwarder:
    """Both ways use the link that this replica dialled, so nothing is lost unless that link ends."""

    def __init__(self, replica: Replica, gateways: dict[Name, Link]) -> None:
        self._gateways = gateways
        self._group = replica.group
        self._terms: dict[Link, int] = {}  # to each other replica, with the term that it last forwarded for
        mesh = replica.mesh
        mesh.on_opened, mesh.on_closed, mesh.on_notice = self._opened, self._closed, self._to_gateway

    def announce(self) -> None:
        for link in self._terms:
            link.send(Reach(list(self._gateways)))

    def to_leader(self, name: Name, term: int, message: Report | Probe) -> None:
        for link, its_term in self._terms.items():
            if its_term == term:
                link.send(ViaFollower(name, message))

    def _opened(self, group: int, link: Link) -> None:
        if group == self._group:
            self._terms[link] = 0
            self.announce()

    def _closed(self, group: int, link: Link) -> None:
        self._terms.pop(link, None)

    def _to_gateway(self, group: int, link: Link, forwarded: ViaFollower) -> None:
        message = forwarded.message
        if isinstance(message, Probe):
            self._terms[link] = message.term
            link.send(ViaFollower(forwarded.gateway, IndirectProbe(message.serial)))
        elif isinstance(message, Update):
            self._terms[link] = message.session[0]
        if gateway := self._gateways.get(forwarded.gateway):
            gateway.send(message)
