"""Checking and combining in pieces: the answers are those of 0.1.0, and no piece is costly."""

import hashlib
import itertools
import time

import numpy as np
import pytest

from tallyhouse.aggregates import Collect, Histogram, Stats, Sum, TopK, Values, VectorMean, Vote, coerce
from tallyhouse.limits import FANOUT, MIB
from tallyhouse.values import BLOB, EXT_SCORED, EXT_WEIGHTED, Scored, Weighted, decode, encode
from tests.aggregates.writer import Writer


def rows_of(blobs):
    seats = np.arange(len(blobs))
    kinds, words = np.full(len(blobs), BLOB, np.uint8), np.zeros(len(blobs), np.uint64)
    return Values(kinds, words, seats.astype(np.uint64) + 2**40, seats * 0 + 1, seats, blobs)


def paired(writer, code, names, halves):
    if writer.random.random() < 0.5:
        return writer.extension(code, writer.list(halves))
    return writer.map(writer.random.sample(list(zip(names, halves, strict=True)), 2))


def scored(writer):
    score = writer.random.choice([b"\x01", b"\xca\x3f\x80\x00\x00", b"\xcc\x02"])
    return paired(writer, EXT_SCORED, ["score", "item"], [score, writer.value(1)])


def vector(writer):
    plain = writer.random.choice([writer.array([3]), writer.list([writer.number() for _ in range(3)])])
    weighted = paired(writer, EXT_WEIGHTED, ["array", "weight"], [plain, writer.number()])
    return writer.random.choice([plain, weighted])


def ballot(writer):
    return writer.string(writer.random.choice(["a", "b", "é", str(writer.random.randrange(500))]))


def several(writer):
    inner = [("all", writer.value(1)), ("best", scored(writer)), ("mean", vector(writer))]
    members = [("n", writer.number()), ("vote", ballot(writer)), ("more", writer.map(inner))]
    return writer.map(writer.random.sample(members, writer.random.choice([3] * 9 + [2])))


SEVERAL = coerce(
    {"n": Stats(), "vote": Vote(), "more": {"all": Collect(), "best": TopK(9), "mean": VectorMean(3)}}
)

# Each digest is of the refusals and the result that release 0.1.0 gave.
AS_RELEASED = [
    (Sum(), Writer.number, "3da6f28aecda85dd"),
    (Stats(-1e30, 1e30), Writer.number, "69f6f4cd975f0cf4"),
    (Histogram([-1e9, 0, 200, 1e20]), Writer.number, "7b0c2f51c3a45ef7"),
    (Vote(), ballot, "060301044b740bdf"),
    (Vote(["b", "é", "a", "z"]), ballot, "48ac0487e1eb78a9"),
    (TopK(300), scored, "e7959d631c6a3cf6"),
    (Collect(), Writer.number, "3ef5fb5cbbaa3e44"),
    (VectorMean(3), vector, "4a9ec1acf865ddfb"),
    (SEVERAL, several, "eee348d0c93d6362"),
]


def digest_of_answers(aggregate, make):
    writer = Writer(0, repeats_keys=True)
    blobs = [make(writer) if count % 5 else writer.value(1) for count in range(1200)]
    faults = [aggregate.check(blob) for blob in blobs]
    if isinstance(aggregate, Vote):  # which that release gave no weights
        is_weighted = [
            isinstance(each, Weighted) and isinstance(each.value, str) for each in map(decode, blobs)
        ]
        faults = [
            "wrong_type" if is_new else fault for is_new, fault in zip(is_weighted, faults, strict=True)
        ]
    accepted = [blob for blob, fault in zip(blobs, faults, strict=True) if not fault]
    assert len(accepted) > 300
    return hashlib.sha256(repr(faults).encode() + aggregate.combine(rows_of(accepted), 7)).hexdigest()[:16]


@pytest.mark.parametrize(("aggregate", "make", "digest"), AS_RELEASED)
def test_refusals_and_results_are_byte_for_byte_those_of_the_first_release(aggregate, make, digest):
    assert digest_of_answers(aggregate, make) == digest


def nested(levels, inner, other):
    return {"a": nested(levels - 1, inner, other), "z": other} if levels else inner


TINY_ITEMS = b"\xdd" + (MIB - 1000).to_bytes(4) + b"\x90" * (MIB - 1000)
MARK = b"\xa4mark"


def around(value):
    """The value, with a million empty lists in place of the string "mark"."""
    return encode(value).replace(MARK, TINY_ITEMS)


COSTLY = {
    "plain lists": lambda: (VectorMean(200_000), [encode([1] * 200_000)] * 24),
    "tiny items": lambda: (Collect(), [TINY_ITEMS] * 8),
    "tied tiny items": lambda: (TopK(2), [around({"score": 1, "item": "mark"})] * 8),
    "deep fields": lambda: (coerce(nested(31, Collect(), Sum())), [around(nested(31, "mark", 1))] * 8),
    "wide fields": lambda: (
        coerce({str(n): Stats() for n in range(64)}),
        [encode({str(n): n / 3 for n in range(64)})] * 4000,
    ),
    "many scores": lambda: (TopK(1000), [encode(Scored(1, "x"))] * FANOUT),
    "many ballots": lambda: (Vote(), [encode(str(n)) for n in range(FANOUT)]),
}


def cpu_seconds(work):
    began = time.thread_time()
    answer = work()
    return answer, time.thread_time() - began


@pytest.mark.timed
@pytest.mark.parametrize("kind", COSTLY)
def test_no_check_and_no_piece_is_costly(kind):
    """In processor time, which a busy host does not add to."""
    aggregate, blobs = COSTLY[kind]()
    fault, seconds = cpu_seconds(lambda: aggregate.check(blobs[0]))
    assert fault is None and seconds < 0.1
    pieces = aggregate.pieces(rows_of(blobs), 0)
    for count in itertools.count():
        piece, seconds = cpu_seconds(lambda: next(pieces, None))
        assert seconds < 0.1
        if piece is None:
            assert count > 7
            break


@pytest.mark.timed
@pytest.mark.parametrize("aggregate", [Sum(), Vote(), TopK(1), VectorMean(3), SEVERAL])
def test_refusing_a_costly_value_is_cheap(aggregate):
    fault, seconds = cpu_seconds(lambda: aggregate.check(TINY_ITEMS))
    assert fault in ("wrong_type", "out_of_range") and seconds < 0.1
