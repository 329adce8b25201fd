"""A majority confirms the leader's state before the leader answers from it, or composes an entry from it.

Once such an entry has committed it is too late, since only the state that it was made from can apply it. So
the followers apply each entry first, and give their digests. The leader then applies it and compares,
in one step. holders.py is how they know in time that it has committed. A large entry is first shown to the
leader's owner, for one step at least, since its bytes can no longer change: see `Member.unapplied`.

- If a quorum has the leader's digest, it goes on, and any replica with another is corrupt.
- If not, and a follower differs, the state is **disputed**. The leader stops serving in that same step.
- A count cannot settle a dispute, since two replicas can be spoilt alike. Each one checks its state against
  its own disk, and those that fail are corrupt.
- If the disks differ too, a quorum of those overrules the leader. With none, the dispute lasts.

A follower that is corrupt, or is replaying its log, is part of the majority all the same. Only when a quorum
needs such a one, and nobody is known to differ, does the leader go on unconfirmed.
"""

from collections import Counter
from functools import partial

from tallyhouse.consensus.disk import Read, Rebuild, Result
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.machine import ADVICE, Machine
from tallyhouse.consensus.messages import Entry
from tallyhouse.consensus.replication import Peer, Replication
from tallyhouse.consensus.tuning import Tuning


class Audit:
    """Checks the state in memory, which has no checksum, against this replica's own snapshot and log.

    If their replay ends with another digest, the replica is corrupt. A replay that fails shows nothing.
    """

    def __init__(self, machine: Machine, log: Log) -> None:
        self.is_running = False  # no snapshot may be saved meanwhile, or it would bear out any state
        self.job: Read | Rebuild | None = None  # in flight
        self._machine, self._log = machine, log
        self._read: list[Entry] = []  # the first of those that follow the snapshot
        self._index = -1  # up to which it last replayed,
        self._digest: int | None = None  # and what that gave

    def ask(self) -> None:
        if self._index != self._machine.fed_index:
            self.is_running = True
        elif not self.is_running:
            self._judge()

    def bears_out(self, digest: int | None) -> bool:
        return digest is not None and digest == self._digest

    def next_job(self) -> Read | Rebuild | None:
        machine, log = self._machine, self._log
        if self.job or machine.saving:
            return None
        first = machine.snapshot_index + len(self._read) + 1
        if first <= log.evicted:
            self.job = Read(first, log.evicted)
        else:
            entries, self._read = self._read + log.entries(first, machine.applied), []
            replay = partial(machine.service.replay, [each.data for each in entries if each.data is not None])
            self._index, self.job = machine.fed_index, Rebuild(machine.snapshot_index, replay)
        return self.job

    def finished(self, result: Result) -> None:
        self.job = None
        if isinstance(result, list):
            self._read += result
        else:
            self.is_running, self._read, self._digest = False, [], result if isinstance(result, int) else None
            self._index = self._machine.fed_index if isinstance(result, OSError) else self._index
            self._judge()

    def _judge(self) -> None:
        machine = self._machine
        is_telling = self._digest is not None and self._index == machine.fed_index
        if is_telling and machine.digest() not in (None, self._digest):
            machine.overrule("what its own snapshot and log give")


class Witnesses:
    def __init__(self, machine: Machine, audit: Audit, replication: Replication, tuning: Tuning) -> None:
        self.is_awaited = False  # the service may not start to lead, apply its own entry or compose one
        self.is_disputed = False  # nor go on leading
        self.alarm = ""
        self._machine, self._audit, self._replication, self._tuning = machine, audit, replication, tuning
        self._asked = -1

    def await_entry(self, index: int, voters: list[Peer], quorum: int, now: float) -> bool:
        """Whether the leader must leave its own entry, which has committed, unapplied for now."""
        self.is_awaited = self._machine.digest() is not None and self._lacks(index, voters, quorum, now)
        self._replication.agreed = None
        if self.is_awaited:
            self._ask(index, voters, now)
        return self.is_awaited

    def compare(self, voters: list[Peer], quorum: int, now: float) -> None:
        machine, replication, index = self._machine, self._replication, self._machine.fed_index
        self.is_awaited = self.is_disputed = self._audit.is_running
        replication.wants_digest = replication.wants_audit = False
        replication.agreed, self.alarm = None, ""
        if machine.backlog:
            return
        if (own := machine.digest()) is None:  # after an upgrade, the leader's state is the one that counts
            replication.agreed = machine.service.digest() if machine.may_serve else None
            return
        heard = _heard(index, voters)
        others = [peer for peer in heard if peer.digest != own]
        if 1 + len(heard) - len(others) >= quorum:
            if not self._audit.is_running:
                replication.agreed = machine.agreed = own
            return
        self._ask(index, voters, now)
        self.is_disputed |= bool(others)
        self.is_awaited = self.is_disputed or self._lacks(index, voters, quorum, now)
        if others and not self._coming(index, voters, now):
            replication.wants_audit = True
            self._audit.ask()
            disks = Counter(peer.digest for peer in others if peer.is_audited)
            if max(disks.values(), default=0) >= quorum and not machine.corrupt_at:
                machine.overrule("what a majority's disks give")
            nodes = " and ".join(sorted(node for node, peer in replication.peers.items() if peer in others))
            self.alarm = (
                f"its replicas' states differ: it disagrees with {nodes}, and waits for a majority. {ADVICE}"
            )

    def _lacks(self, index: int, voters: list[Peer], quorum: int, now: float) -> bool:
        """Whether a quorum's digests are worth waiting for."""
        heard, coming = len(_heard(index, voters)), self._coming(index, voters, now)
        excused = sum(peer.match >= index and not self._is_able(peer, index) for peer in voters)
        return 1 + heard < quorum and not 1 + heard + coming < quorum <= 1 + heard + excused

    def _coming(self, index: int, voters: list[Peer], now: float) -> int:
        """How many digests will soon be heard."""
        due = (peer for peer in voters if peer.applied < index and self._is_able(peer, index))
        return sum(self._replication.is_live(peer, now) for peer in due)

    def _is_able(self, peer: Peer, index: int) -> bool:
        return peer.digest is not None and peer.applied >= index - self._tuning.apply_entries

    def _ask(self, index: int, voters: list[Peer], now: float) -> None:
        """A reserve is asked by its next beat, if the others have not answered by then."""
        self._replication.wants_digest = True
        if self._asked != index:
            self._asked = index
            for peer in voters:
                if not peer.is_reserve and peer.sure_of < index:
                    peer.beat_at = now


def _heard(index: int, voters: list[Peer]) -> list[Peer]:
    return [peer for peer in voters if peer.digest is not None and peer.applied >= index]
