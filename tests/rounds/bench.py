"""A shard's leader and one follower, with every entry committed at once and one scripted gateway."""

import itertools
from random import Random

import numpy as np
from msgspec.msgpack import encode

from tallyhouse import values
from tallyhouse.aggregates import Sum
from tallyhouse.model.clock import ShardClock
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.calls import ChangeJob, CreateJob, Submit
from tallyhouse.wire.mesh import CLAIM, OWED, RESULT, Report, round_key

GATEWAY = (0, "a")
TICK_S = 0.005


def new_shard(is_gone=lambda name: True):
    return Shard("test", ShardClock(0.0), Surroundings(is_gone), Random(0))


class Bench:
    """Job 1 has fan-out 10, quorum 0.8, floor 0.5 and a deadline of 2 s, unless told otherwise."""

    def __init__(self, input=None, workers=10, **fields):
        defaults = {"aggregate": Sum(), "fanout": 10, "quorum": 0.8, "deadline": 2}
        self.spec = JobSpec(handler="h", **defaults | fields)
        self.now, self.workers = 0.0, workers
        self.mute = self.gone = False  # the gateway sends no beats; the followers cannot raise it either
        self.shard, self.follower = new_shard(lambda name: self.gone), new_shard()
        self.entries, self.asks, self._outcomes = [], [], []
        self.hurries, self._sessions = [], {}
        self._serials = itertools.count(1)
        self.shard.attach(GATEWAY, self.now)
        self.elect(1)
        standing = None if input is None else values.encode(input)
        self.command(CreateJob(job=1, name="job", spec=self.spec, input=standing))

    @property
    def seals(self):
        return self.shard.seals

    def elect(self, term):
        self.shard.follow(self.now)
        self.shard.lead(term, self.now)
        self._read_updates()

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            if not self.mute:
                self._report(supply=[(self.spec.need, self.workers, self.workers)])
            if entry := self.shard.propose(self.now):
                self.entries.append(entry)
                self.shard.apply(entry, self.now)
                self.follower.apply(entry, self.now)
            self._read_updates()

    def command(self, command):
        answers = []
        self.shard.leader.command(command, answers.append)
        self.run(0.05)
        return answers[0]

    def submit(self, input=0, key=None):
        return self.command(self.submission(input, key))

    def submission(self, input=0, key=None):
        call = Submit(job=1, input=values.encode(input), request=bytes([next(self._serials)]), key=key)
        return CheckedSubmit(call, len(self.seals))

    def change(self, **fields):
        return self.command(ChangeJob(job=1, client=b"c", serial=next(self._serials), **fields))

    def claim(self, origin, seats, state=OWED, by=GATEWAY):
        claims = np.array([(round_key(1, origin), seat, 0, state) for seat in seats], CLAIM)
        self._report(by, claims=claims.tobytes(), zones=[""])
        self.run(0.02)

    def send(self, origin, seats, value=1, worker=None):
        """The outcome for each seat. Seat n is worker 100 + n's, unless a worker is given."""
        return self.deliver(*self.rows(origin, seats, value, worker))

    def deliver(self, rows, blobs, cut=0):
        self._report(results=rows.tobytes(), blobs=encode(blobs)[: -cut or None])
        self.run(0.03)
        return np.frombuffer(self._outcomes.pop(), "<u4").tolist()

    def rows(self, origin, seats, value=1, worker=None):
        kind, word, blob = values.split(value)
        words = [int.from_bytes(word, "little") if blob is None else n for n in range(len(seats))]
        key = round_key(1, origin)
        rows = [(key, worker or 100 + s, w, s, kind, 1) for s, w in zip(seats, words, strict=True)]
        return np.array(rows, RESULT), [] if blob is None else [blob] * len(seats)

    def recall(self, origin, seats, worker=None):
        stored = {record.key: record.body for record in self.follower.machine.records}
        detail, ledger = stored[records.detail_key(1, origin)], stored[records.ledger_key(1, origin)]
        return records.recall(origin, detail, ledger, self.rows(origin, seats, worker=worker)[0])

    def _report(self, name=GATEWAY, **fields):
        self.shard.report(name, Report(self._sessions[name], self.now, **fields), self.now)

    def _read_updates(self):
        for name, update in self.shard.leader.updates(self.now):
            self._sessions[name] = update.session
            self._outcomes += update.outcomes
            self.asks += update.asks
            self.hurries += update.hurry
