"""Records logs for each state machine, and says what a replay of them gives."""

import hashlib
import lzma
import math
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from random import Random
from unittest.mock import patch

from msgspec.msgpack import decode, encode

from tallyhouse.catalog.commands import Adopt, Mark, Measured, Weigh
from tallyhouse.catalog.service import CatalogService
from tallyhouse.config.cores import usable_cores
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.entry import Entry, decode_entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.api import AddNode, IssueToken, OpenJob, RemoveNode, RevokeToken
from tallyhouse.wire.history import one_by_one
from tests.catalog.test_service import VIEW, spec
from tests.sim.system.workloads import WORKLOADS
from tests.sim.system.world import simulate
from tests.upgrade import summary

SEEDS = range(2)  # of each workload
LOG_BYTES = 40_000  # of each, from its start
LATER_S = 1e6  # by when every round has retired


def read(path):
    return decode(lzma.decompress(path.read_bytes()), type=dict[str, list[bytes]])


def write(path, logs):
    path.write_bytes(lzma.compress(encode(logs)))


def record_shard():
    with ProcessPoolExecutor(math.ceil(usable_cores())) as pool:
        runs = {
            f"{name}-{seed}": pool.submit(_simulated_log, name, seed) for name in WORKLOADS for seed in SEEDS
        }
    return {name: run.result() for name, run in runs.items()}


def _simulated_log(workload, seed):
    """The longest that a replica applied from its start."""
    logs, restored, apply = defaultdict(list), set(), Shard.apply

    def note(shard, entry, now):
        if shard not in restored:
            logs[shard].append(entry)
        apply(shard, entry, now)

    def restore(shard, data, now, usual=Shard.restore):
        restored.add(shard)
        usual(shard, data, now)

    with patch.object(Shard, "apply", note), patch.object(Shard, "restore", restore):
        simulate(seed, workload=workload)
    log = max(logs.values(), key=len)
    while sum(map(len, log)) > LOG_BYTES:
        log.pop()
    return log


def replay_shard(logs):
    """Each kind of record has a line, so that a difference says where to look."""
    parts = defaultdict(list)
    for log in logs.values():
        machine, entries = Machine(), list(map(decode_entry, log))
        for entry in entries:
            parts["answers"] += map(summary.answer_of, machine.apply(entry))
        parts["states"].append(summary.state_of(machine))
        snapshot.capture(machine)()  # which fails if an earlier format has set a newer field
        machine.apply(Entry(entries[-1].format, machine.clock + LATER_S))
        for record in one_by_one(machine.records):
            kind = "drop" if record.key[0] == 0xFF else chr(record.key[4])
            parts[f"numbers and expiries of {kind!r} records"].append(
                (record.seq, record.key, record.expires)
            )
            parts[f"bodies of {kind!r} records"].append(record.body)
    return [_line(name, items) for name, items in sorted(parts.items())]


def record_catalog():
    random, service, log = Random(0), CatalogService(), []
    service.lead(1, 0)

    def do(command):
        replies = []
        service.submit(command, replies.append)
        log.append(service.propose(0))
        service.apply(log[-1], 0)
        return replies[0]

    do(Adopt(view=VIEW, tokens=[]))
    for number, node in enumerate("defg"):
        for name in (f"{node}{each}" for each in range(10)):
            job = do(OpenJob(name=name, spec=spec(random.randrange(1, 2000)), input=b"first"))
            do(Mark(name=name, job=job.id, event=random.choice(["made", "made", "refused", "gone"])))
            do(Weigh(name=name, job=job.id, load=random.randrange(10**6)))
        do(Measured(loads={shard: random.randrange(10**7) for shard in (1, 2, 3)}))
        do(IssueToken(role="reader", id=node)), do(RevokeToken(id=random.choice("defg")))
        do(AddNode(name=node, address=f"{node}:1") if number < 3 else RemoveNode(name="a"))
    return {"changes": log}


def replay_catalog(logs):
    service, states = CatalogService(), []
    for entry in logs["changes"]:
        service.apply(entry, 0)
        states.append(service.snapshot()())
    return [_line("states", states)]


def _line(name, items):
    return f"replay gives {name}: {len(items)}, {hashlib.sha256(encode(items)).hexdigest()[:16]}"
