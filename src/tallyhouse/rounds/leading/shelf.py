"""Chooses the open rounds whose inputs move to history, and holds those that have been read back.

Workers have a running round's input, so the shard needs it again only to deal a seat once more, or for a
backup. A job that is short of room therefore **shelves** them: see rounds/replicated/inputs.py.
"""

from collections import OrderedDict
from collections.abc import Callable

from tallyhouse import limits
from tallyhouse.rounds.replicated.inputs import SHELVE_BYTES
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire.mesh import job_of

OPEN_S = 0.3  # a round that closes sooner is not worth the disk's work,
LEFT_S = 2.0  # and one with less time left could not wait for it
TRIED_S = 0.1  # in place of the first, if the job's rounds outlast both
ENTRY_BYTES = 4 * limits.MIB
FETCHED_BYTES = 32 * limits.MIB


class Shelf:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._unshelved: OrderedDict[int, OrderedDict[int, Round]] = OrderedDict()  # by job, in turn
        self._wanted: dict[int, int] = {}  # sizes, by round
        self._fetched: dict[int, bytes] = {}

    @property
    def has_wants(self) -> bool:
        return bool(self._wanted)

    @property
    def is_empty(self) -> bool:
        return not (self._unshelved or self._wanted or self._fetched)

    def note(self, rounds: list[Round]) -> None:
        for round_ in rounds:
            if len(round_.asked.input) >= SHELVE_BYTES and round_.spec.every is None:
                self._unshelved.setdefault(job_of(round_.key), OrderedDict())[round_.key] = round_

    def forget(self, key: int) -> None:
        if (rounds := self._unshelved.get(job_of(key))) and rounds.pop(key, None) and not rounds:
            del self._unshelved[job_of(key)]
        self.release(key)

    def choose(self, clock: float, lacks_workers: Callable[[int], bool]) -> list[int]:
        """For one entry. A job with more inputs queued than open is short of slots, and not of room.

        A round that lacks workers will need its input, and must be noted again when it has been dealt.
        """
        chosen, size, jobs = list[int](), 0, self._machine.jobs
        for job_id, rounds in list(self._unshelved.items()):
            if not jobs.held.is_short(job_id) or len(jobs[job_id].queue) > jobs[job_id].open_count:
                continue
            self._unshelved.move_to_end(job_id)
            is_slow = min((took_s for _, took_s in jobs[job_id].recent), default=0.0) > LEFT_S
            opened_by = clock - (TRIED_S if is_slow else OPEN_S)
            while rounds and (round_ := next(iter(rounds.values()))).started <= opened_by:
                if size >= ENTRY_BYTES:
                    return chosen
                self.forget(round_.key)
                if round_.due > clock + LEFT_S and not lacks_workers(round_.key):
                    chosen.append(round_.key)
                    size += len(round_.asked.input)
        return chosen

    def input_of(self, round_: Round) -> bytes | None:
        """None if it must first be read back. The round is looked at again once it has been."""
        if round_.shelved_bytes and round_.key not in self._fetched:
            self._wanted[round_.key] = round_.shelved_bytes
            return None
        return self._fetched.get(round_.key, round_.asked.input)

    def release(self, key: int) -> None:
        """No gateway is waiting for the round's terms."""
        self._wanted.pop(key, None)
        self._fetched.pop(key, None)

    def wanted(self) -> list[int]:
        """The rounds whose inputs to read next."""
        keys, size = [], sum(map(len, self._fetched.values()))
        for key, more in self._wanted.items():
            if size >= FETCHED_BYTES:
                break
            keys.append(key)
            size += more
        return keys

    def give(self, inputs: dict[int, bytes | None]) -> list[int]:
        """None for one that could not be read. Returns the rounds that now have theirs."""
        found = {key: data for key, data in inputs.items() if self._wanted.pop(key, None) and data}
        self._fetched |= found
        return list(found)
