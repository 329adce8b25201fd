"""Holds a replay to the first apply.

Each replica has a twin, which is restored from its snapshots at random entries and is given only the logged
bytes. After every entry the two must have the same state, and have given the same records and replies.
"""

import asyncio
import tempfile
from collections import Counter, defaultdict
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random
from unittest.mock import patch

import pytest
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from tallyhouse import Lead, limits, values
from tallyhouse.errors import Conflict, Expired, JobClosed, Stale, TallyhouseError
from tallyhouse.model.job import JobInfo
from tallyhouse.model.question import hash_of_input
from tallyhouse.replica import intake
from tallyhouse.rounds.leading.closing import stencil
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.entry import decode_entry
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.calls import DescribeJob, PlanTrim, ReadSeals, Submit, SubmitMany, Taken, TrimJob
from tallyhouse.wire.history import one_by_one
from tests.rounds.mirror import Mirror
from tests.sim.system import world as worlds
from tests.sim.system.clients import Clients
from tests.sim.system.seams import simulated
from tests.sim.system.workloads import Workload

SNAPSHOT_SHARE = 0.15  # of entries, before which one begins
FINISH_SHARE = 0.5  # and before which one that has begun is written, as its thread would
BACKUP_ENTRIES = 13  # between the passes of a continuous backup, whose jobs must add up to the replica's

MIXED = Workload(
    share=0,
    catalog_share=0,
    drifts=(0.0, 0.01),
    versions=((None,), (None,), ("1", "1", "2")),
    has_runs=True,
    kinds=("vote", "vote", "collect"),
    late_policies=("auto", "auto", "carry", "refuse"),
    slots=(8, 32, 32),
    deadlines_s=(0.6, 1.0, 3.0),
    periods_s=(None, None, None, 0.4),
    closing_rules=("default", "default", "deadline"),
    flaws=(0, 0, 0.05),
    fanout_shares=(0.01, 0.25, 0.5),
    tags=(("x",), ("y",)),
    fault_gaps_s=(1.0, 2.0),
    most_rounds=120,
    syncs_s=(0.01, 0.04, 0.04),  # so that an entry seals many rounds
    slow_minority=1e-9,
    fast_s=0.5,
)
# Whole batches are answered within one sync, so that their seals are logged in columns.
INSTANT = MIXED._replace(
    late_policies=("auto",),
    slots=(32,),
    periods_s=(None,),
    closing_rules=("default",),
    flaws=(0,),
    syncs_s=(0.04,),
    fast_s=0.005,
)


class Twin:
    def __init__(self):
        self.original = self.machine = self.unfinished = None
        self.since = []  # entries, since the unfinished snapshot began
        self.backup, self.entries = Mirror(), 0

    def prepare(self, machine, random):
        if machine is not self.original:
            self.original, self.machine, self.unfinished = machine, None, None
            self.backup = Mirror()
        if not self.unfinished and (not self.machine or random.random() < SNAPSHOT_SHARE):
            self.unfinished, self.since = snapshot.capture(machine), []
        if self.unfinished and (not self.machine or random.random() < FINISH_SHARE):
            self.machine, self.unfinished = snapshot.restore(bytes(self.unfinished())), None
            for data in self.since:
                self.machine.apply(decode_entry(data))
        self.machine.records = []

    def check(self, data, answers, records):
        self.since.append(data)
        assert plain(self.machine.apply(decode_entry(data))) == answers
        assert list(one_by_one(self.machine.records)) == records
        own, theirs = state_of(self.machine), state_of(self.original)
        for name in own:
            assert own[name] == theirs[name], name
        self.entries += 1
        if self.entries % BACKUP_ENTRIES == 0:
            self.backup.follow(self.original)


def plain(answer):
    if isinstance(answer, list):
        return list(map(plain, answer))
    return repr(answer) if isinstance(answer, TallyhouseError) else decode(encode(answer))


def state_of(machine):
    """Every attribute, so that one which a snapshot forgets shows here."""
    jobs = machine.jobs
    sheets = {key: (s.cells, dict(s.others), bytes(s.accepted_runs)) for key, s in machine.sheets.items()}
    return {
        **vars(machine),
        **vars(jobs),
        **dict.fromkeys(["records", "_settling", "store", "originals"]),
        "order": (list(jobs), list(machine.open)),
        "sheets": sheets,
        "open_specs": machine.open_specs.seats,
        "held": vars(jobs.held),
        "spools": vars(jobs.spools),
        "audit": jobs.audit.events,
    }


@contextmanager
def twinned(seed):
    """Gives a count of what the checked entries held."""
    twins, random, usual, held = defaultdict(Twin), Random(seed), Shard.apply, Counter()

    def apply(shard, data, now):
        machine, twin = shard.machine, twins[shard]

        def checked(entry, *arguments):
            before = len(machine.records)
            answers = type(machine).apply(machine, entry, *arguments)
            del machine.apply
            twin.check(data, plain(answers), list(one_by_one(machine.records[before:])))
            held.update(name for name in entry.__struct_fields__ if getattr(entry, name))
            held.update(type(command).__name__ for command in entry.commands)
            return answers

        twin.prepare(machine, random)
        machine.apply = checked
        usual(shard, data, now)

    with patch.object(Shard, "apply", apply):
        yield held


class MixedWorld(worlds.World):
    def plan_jobs(self):
        random = self.random
        for plan in super().plan_jobs():
            spec = replace(plan.spec, keep=random.choice([None, 0.3, 2.0]), keep_inputs=random.random() < 0.3)
            if self.workload is INSTANT and plan.id == 1:
                spec = replace(spec, keep_values=False, grace=0.0)
            elif plan.kind == "vote" and random.random() < 0.6:
                waves = {"wave": random.choice([1, 2]), "until": Lead(random.choice([1, 2]))}
                spec = replace(spec, fanout=5, close="auto", late="auto", **waves)
            elif random.random() < 0.4:
                spec = replace(spec, fanout=0, panel={"x": 1, "y": 1})
            plan.spec = spec
            yield plan


class MixedClients(Clients):
    """They do more than the checkers of promises can follow."""

    async def _submit(self):
        random = self.random
        among = range(random.choice([30, 1 << 30]))  # keys that come again, or new ones
        keys = [f"k{number}" for number in random.sample(among, random.choice([1, 5, 20]))]
        size, shared = random.choice([1, 1, 3000]), {"replace": random.random() < 0.5, "owner": b"run"}
        submits, dated = [], {}
        if random.random() < 0.2:  # as an HTTP request with If-Match
            info = decode(await self._call(DescribeJob(job=self.plan.id)), type=JobInfo)
            dated = {"seen": info.changes, "seen_round": info.submitted}
        for key in keys:
            data, key = values.encode(random.randbytes(size)), key if random.random() < 0.98 else None
            own = {
                "input": data,
                "input_hash": hash_of_input(data),
                "request": random.randbytes(8),
                "key": key,
            }
            submits.append(Submit(job=self.plan.id, **own, **shared, **dated))
        with suppress(Conflict, JobClosed):
            if random.random() < 0.7:
                await self._join_run(run := replace(submits[0]))
                submits = [
                    replace(each, version=run.version, is_chosen=True, is_backlog=True) for each in submits
                ]
            taken = decode(await self._call(SubmitMany(job=self.plan.id, submits=submits)), type=Taken)
            self.plan.accepted |= {n: self.world.clock.now for n in taken.answers if isinstance(n, int)}
        await asyncio.sleep(random.choice([0, 0, 0.2]))
        changes = [
            {"spec": {"deadline": self.plan.spec.deadline}},
            {"spec": {"deadline": random.choice(MIXED.deadlines_s), "keep": random.choice([None, 0.5])}},
            {"cancel": keys[1::2]},
            {"cancel": keys[1:], "running": True, "owner": b"run"},  # as at a timeout
        ]
        if random.random() < 0.7:
            with suppress(Stale):
                await self._change(**random.choices(changes, [3, 1, 1, 2])[0], **dated)
        if random.random() < 0.2:
            await self._trim()

    async def _trim(self):
        """Once it has returned, no leader gives the last of those seals."""
        plan = PlanTrim(job=self.plan.id, before_s=self.random.choice([0, 0.5]))
        last = decode(await self._call(plan))
        await self._call(TrimJob(job=self.plan.id, last=last))
        if last:
            with pytest.raises(Expired):
                await self._call(ReadSeals(job=self.plan.id, after=last - 1))


def simulate_mixed(seed, workload=MIXED):
    """Returns what the checked entries held. Memory is so small that large inputs go to disk."""
    with (
        twinned(seed) as held,
        simulated(ticking=seed % 2 == 1, spooling=seed % 5 == 1),
        patch.object(limits, "JOB_INPUT_BYTES", 40_000),
        patch.object(stencil, "LEAST_SEALS", 3),
        patch.object(intake, "MANY_KEYS", 4),
        patch.object(worlds, "Clients", MixedClients),
        tempfile.TemporaryDirectory(prefix="tallyhouse-sim-", dir=worlds.MEMORY) as folder,
    ):
        world = MixedWorld(seed, Path(folder), False, workload)
        try:
            world.run((), "gentle")
        finally:
            world.end()
    return held
