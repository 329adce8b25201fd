"""Checks the state in memory against this replica's own disk, when replicas disagree.

The snapshot and the log have checksums, and memory has none. So if a replay of them ends with another digest,
the replica is astray. A replay that fails shows nothing against a state that took every entry.
"""

from functools import partial

from tallyhouse.consensus.disk import Read, Rebuild, Result
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.machine import Machine
from tallyhouse.consensus.messages import Entry


class Audit:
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
