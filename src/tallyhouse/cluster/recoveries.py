"""The forced recoveries that a process has heard of, and so the epochs that it may follow.

Every link passes them on, and so does a client. Two rules follow from them:

- An epoch is **refused** if this node's view has the token that ordered it as revoked, unless a catalog that
  this view comes from found the token good afterwards. So is any that was ordered under a refused view.
- Nobody follows an epoch below the latest that it does not refuse. That history was abandoned.
"""

import hmac
from collections.abc import Callable, Iterable

from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from tallyhouse.consensus.ballot import epoch
from tallyhouse.model.view import CATALOG, View
from tallyhouse.wire.recoveries import MOST_PROOFS, Recovery

MAC_BYTES = 32


class KnownRecoveries:
    def __init__(self, view: Callable[[], View]) -> None:
        self.all: list[Recovery] = []  # the earliest first
        self._view = view
        self._judged: View | None = None  # by which the next two were worked out
        self._refused: list[Recovery] = []
        self._latest: dict[int, int] = {}

    def learn(self, heard: Iterable[Recovery]) -> bool:
        """Returns whether any was news."""
        known = {_name(each): each for each in self.all}
        for each in heard:
            old = known.setdefault(_name(each), each)
            if each.cleared_in is not None and (old.cleared_in is None or each.cleared_in < old.cleared_in):
                known[_name(each)] = replace(old, cleared_in=each.cleared_in)
        before, self.all, self._judged = self.all, [known[name] for name in sorted(known)], None
        return self.all != before

    def refused(self, group: int) -> list[Recovery]:
        self._judge()
        return [each for each in self._refused if each.group == group]

    def refuses(self, group: int, term: int) -> bool:
        """A view's version serves as the catalog's term."""
        return bool(self.all) and any(each.epoch == epoch(term) for each in self.refused(group))

    def latest(self, group: int) -> int:
        """The latest epoch that it does not refuse."""
        self._judge()
        return self._latest.get(group, 0)

    def may_follow(self, group: int, term: int) -> bool:
        return not self.all or (epoch(term) >= self.latest(group) and not self.refuses(group, term))

    @property
    def uncleared(self) -> list[Recovery]:
        self._judge()
        return [each for each in self.all if each.cleared_in is None and each not in self._refused]

    def _judge(self) -> None:
        if (view := self._view()) is self._judged:
            return
        self._judged, self._refused, self._latest = view, [], {}
        refused_views = set()
        for each in sorted(self.all, key=lambda each: (each.group != CATALOG, each.epoch)):
            is_cleared = each.cleared_in is not None and each.cleared_in <= epoch(view.version)
            if each.born != view.born.get(each.group, 0):
                continue
            if each.view_epoch in refused_views or (each.author in view.revoked and not is_cleared):
                self._refused.append(each)
                refused_views |= {each.epoch} if each.group == CATALOG else set()
            else:
                self._latest[each.group] = each.epoch


def signed(recoveries: list[Recovery], secret: bytes, cluster: str) -> list[bytes]:
    """For a client, which could otherwise stop a group by making one up."""
    return [_mac(data, secret, cluster) + data for data in map(encode, recoveries[-MOST_PROOFS:])]


def verified(proofs: list[bytes], secret: bytes, cluster: str) -> list[Recovery]:
    """Those of another cluster are left out, as are those of one that this was restored from."""
    parts = [(proof[:MAC_BYTES], proof[MAC_BYTES:]) for proof in proofs]
    good = [data for mac, data in parts if hmac.compare_digest(mac, _mac(data, secret, cluster))]
    return [decode(data, type=Recovery) for data in good]


def _mac(data: bytes, secret: bytes, cluster: str) -> bytes:
    return hmac.digest(secret, encode(("recovery", cluster, data)), "sha256")


def _name(recovery: Recovery) -> tuple[int, int, int]:
    return recovery.epoch, recovery.group, recovery.born
