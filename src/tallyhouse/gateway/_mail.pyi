"""Builds the frames for workers, as Spans' fields. Each connection has a box of outcomes, `filled` so far."""

from collections.abc import Callable

from tallyhouse.wire.columns import Column

BOX_BYTES: int

def post(
    results: Column,
    outcomes: Column,
    workers: Column,
    watched: Column,
    unanswered: Column,
    boxes: Column,
    filled: Column,
    routes: Column,
    answers: list[bytearray],
    /,
) -> tuple[bytes, bytes, set[tuple[int, int]]]:
    """Puts final outcomes in the boxes of the workers that are still here, and counts `unanswered` down.

    A relayed worker's go in its link's `answers` instead, as ANSWER rows.
    Returns frames for the boxes that were full, then the connection and job of each result of a watched
    worker that did not fail.
    """

def collect(connections: Column, boxes: Column, filled: Column, /) -> tuple[bytes, bytes]:
    """For each connection, its outcomes or else a beat."""

def tasks(
    given: Column,
    offers: list[tuple[int, int, bytes, int]],
    encrypt: Callable[[bytes], bytes],
    seeds: Column,
    boxes: Column,
    filled: Column,
    /,
) -> tuple[bytes, bytes]:
    """For each run of GIVEN rows with one connection, its outcomes and its tasks."""
