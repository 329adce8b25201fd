"""Batches of RESULT rows with their blobs. A blob row's word is its index in the list."""

from typing import cast

import numpy as np

from tallyhouse.gateway import _results
from tallyhouse.gateway.table import Table
from tallyhouse.values import BLOB
from tallyhouse.wire.columns import Column
from tallyhouse.wire.mesh import RESULT

Batch = tuple[Column, list[bytes]]


def as_batch(rows: bytes, blobs: list[bytes]) -> Batch:
    return np.frombuffer(rows, RESULT), blobs


def join_results(batches: list[Batch]) -> Batch:
    rows = np.frombuffer(bytearray().join([cast(bytes, part) for part, _ in batches]), RESULT)
    blobs: list[bytes] = []
    at = 0
    for part, more in batches:
        if more and blobs:
            joined = rows[at : at + len(part)]
            joined["word"][joined["kind"] >= BLOB] += len(blobs)
        blobs += more
        at += len(part)
    return rows, blobs


def take_results(batch: Batch, picked: Column) -> Batch:
    rows, blobs = batch[0].take(picked), batch[1]
    if blobs:
        with_blob = np.flatnonzero(rows["kind"] >= BLOB)
        blobs = [blobs[index] for index in rows["word"][with_blob].tolist()]
        rows["word"][with_blob] = np.arange(len(blobs))
    return rows, blobs


def split_results(batch: Batch, mask: Column) -> tuple[Batch, Batch]:
    """The rows that the mask picks, and the rest."""
    rest, picked = _results.split(*batch, mask, 2)
    return as_batch(*picked), as_batch(*rest)


def of_present_workers(batch: Batch, table: Table) -> Batch:
    """A worker that has gone took its name with it, and sends its results again by itself."""
    absent = _results.find_absent(table, batch[0])
    return as_batch(*_results.split(*batch, absent, 1)[0]) if absent else batch
