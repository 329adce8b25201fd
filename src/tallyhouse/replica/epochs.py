"""Holds a replica to the rules of cluster/recoveries.py, and stores the recoveries that it knows of."""

import contextlib
import logging
import math
from time import monotonic

from msgspec import DecodeError
from msgspec.json import decode, encode

from tallyhouse.cluster.mesh import PROBE_S
from tallyhouse.config.files import write_file
from tallyhouse.consensus.ballot import epoch
from tallyhouse.consensus.messages import Message
from tallyhouse.replica.app import Replica
from tallyhouse.wire.recoveries import EpochRefused, Recoveries, Recovery

FILE = "recoveries.json"
HEARD_S = 4 * PROBE_S  # for which a refusal holds, or a refused message is of concern
LED_S = 1.0
ADVICE = "See 'A recovery by a revoked token' in docs/recovery.md"

log = logging.getLogger(__name__)


class Epochs:
    def __init__(self, replica: Replica) -> None:
        self._replica, self._known = replica, replica.mesh.recoveries
        self._path = replica.config.log(replica.group) / FILE
        self._noted = 0  # the last epoch in which it stood by force
        self._dropped_at = self._refused_at = -math.inf
        self._dropped = self._refusal = ""
        with contextlib.suppress(OSError, DecodeError):  # its peers have them too
            self._known.learn(decode(self._path.read_bytes(), type=list[Recovery]))

    @property
    def alarm(self) -> str:
        is_stuck = monotonic() < self._dropped_at + HEARD_S and not self._is_led
        return self._refusal or (self._dropped if is_stuck else "")

    def admits(self, message: Message) -> bool:
        """Nothing of a refused epoch may reach its log or its term."""
        if not self._known.refuses(self._replica.group, message.term):
            return True
        if epoch(message.term) <= epoch(self._replica.host.term()):
            return True
        if monotonic() >= self._dropped_at + HEARD_S:
            authors = ", ".join(each.author for each in self._known.refused(self._replica.group))
            self._dropped = f"it refuses a recovery that the revoked token {authors} ordered. {ADVICE}"
            log.error("group %d: %s", self._replica.group, self._dropped)
            self._tell_refused()
        self._dropped_at = monotonic()
        return False

    def after_step(self) -> None:
        """A forced candidate's first message waits for a sync, so this comes before it."""
        replica = self._replica
        if (forced := replica.host.forced) and forced[0] != self._noted:
            (self._noted, author), mesh = forced, replica.mesh
            born, view_epoch = mesh.born(replica.group), epoch(mesh.view.version)
            mesh.hear_of([Recovery(replica.group, born, self._noted, author, view_epoch)])

    def changed(self) -> None:
        """The recoveries that it knows of have."""
        for link in self._replica.links:
            link.send(Recoveries(self._known.all))
        try:
            self._path.parent.mkdir(exist_ok=True)
            write_file(self._path, encode(self._known.all))
        except OSError as error:
            log.warning("cannot write %s: %s", self._path, error.strerror)
        self.tend()

    def hear(self, node: str, refusal: EpochRefused) -> None:
        """That side may hold what this one has lost, and goes on. So this one gives way."""
        if epoch(self._replica.host.term()) in refusal.epochs:
            if not self._refusal:
                self._refusal = (
                    f"it was recovered by the revoked token {', '.join(refusal.authors)}, so it serves "
                    f"nothing while node {node}'s side has a leader. {ADVICE}"
                )
                log.error("group %d: %s", self._replica.group, self._refusal)
            self._refused_at = monotonic()
            self._replica.host.fence(True)

    def tend(self) -> None:
        """Every PROBE_S."""
        if not self._known.all:
            return
        self._replica.host.hear_of(self._known.latest(self._replica.group), monotonic())
        if self._refusal and monotonic() > self._refused_at + HEARD_S:
            self._refusal = ""
            self._replica.host.fence(False)
        self._tell_refused()

    @property
    def _is_led(self) -> bool:
        status = self._replica.host.status()
        return bool(status.leader) and status.contact_age < LED_S

    def _tell_refused(self) -> None:
        replica, own = self._replica, epoch(self._replica.host.term())
        refused = [each for each in self._known.refused(replica.group) if each.epoch > own]
        if refused and self._is_led:
            refusal = EpochRefused(
                [each.epoch for each in refused], sorted({each.author for each in refused})
            )
            for (group, _), link in replica.mesh.links.items():
                if group == replica.group:
                    link.send(refusal)
