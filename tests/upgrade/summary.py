"""What a replay and a reader see, as plain data. Old releases and the present one run this module."""

import hashlib
import tempfile
from pathlib import Path

from tallyhouse.storage.folder import DiskFolder
from tallyhouse.storage.store import Store
from tallyhouse.wire import history

SHARD = 1
SEAL_FIELDS = (
    "cluster", "round", "key", "question", "status", "closed_by", "quorum", "fresh", "owed", "silent",
    "failed", "unoffered", "late", "errors", "result", "contributors", "digest",
)  # fmt: skip


def stored_by(node, cluster, group=SHARD):
    """The snapshot and the log of a replica in a node's folder."""
    with tempfile.TemporaryDirectory() as marks:
        folder = DiskFolder(node / "data" / f"group-{group}")
        return Store(folder, DiskFolder(Path(marks)), cluster, group, node.name).open()


def answer_of(answer):
    if isinstance(answer, Exception):
        return type(answer).__name__
    if isinstance(answer, list):  # of a batch
        return repr(list(map(answer_of, answer)))
    return answer if isinstance(answer, int) else answer.state


def records_of(machine, seal_decoder):
    """Later releases keep like records together."""
    one_by_one = getattr(history, "one_by_one", iter)
    return [_record(record, seal_decoder) for record in one_by_one(machine.records)]


def _record(record, seal_decoder):
    """A seal is given by its digest, since later releases add fields that the digest leaves out."""
    is_seal = record.key[4:5] == b"s" and any(record.key[:4])
    body = seal_decoder.decode(record.body).digest if is_seal else record.body
    return [record.seq, record.key, body, record.expires]


def state_of(machine):
    return {
        "clock": machine.clock,
        "seq": machine.seq,
        "retiring": [list(pair) for pair in sorted(machine.retiring)],
        "jobs": {job.name: _job(job) for job in machine.jobs.values()},
        "rounds": {key: _round(round_, machine.sheets[key]) for key, round_ in machine.rounds.items()},
    }


def seals_of(job, count):
    """The job's first seals, each with its contributors."""
    seals = [job.seal(number) for number in range(1, count + 1)]
    return [
        {name: getattr(seal.record, name) for name in SEAL_FIELDS}
        | {"people": [list(each) for each in seal.contributors()]}
        for seal in seals
    ]


def _job(job):
    return {
        "counts": [job.id, job.opened, job.sealed, job.retired, job.skipped, job.short, job.partial],
        "state": job.state,
        "spec": [job.spec.fanout, job.spec.version],
        "next_start": job.next_start,
        "input": job.input,
        "queue": [_asked(asked) for asked in job.queue],
        "labels": {label: list(known[:2]) for label, known in job.labels.items()},
    }


def _round(round_, sheet):
    return {
        "asked": _asked(round_.asked),
        "question": round_.question,
        "started": round_.started,
        "sealed": round_.sealed,
        "offered": _seats(round_.seats if hasattr(round_, "seats") else round_.offered),
        "cells": bytes(sheet.cells),
    }


def _seats(seats):
    """Format 1 has only a bitmap."""
    return seats if isinstance(seats, bytes) else [seats.zones, seats.retries, seats.unsent, seats.version]


def _asked(asked):
    return [hashlib.sha256(asked.input).digest()[:8], asked.key, asked.label]
