"""Seeded damage to bytes and to messages. FUZZ_SCALE makes every test longer, and FUZZ_SEED different."""

import os
import random

SCALE = int(os.environ.get("FUZZ_SCALE", 1))

NUMBERS = [0, 1, -1, 2, 255, 65_535, 65_536, 2**31, 2**32 - 1, 2**32, 2**63 - 1, -(2**63), 2**64 - 1]
FLOATS = [0.0, -0.0, 0.5, -1.0, 1e-320, 1e9, 1e308, float("inf"), float("-inf"), float("nan")]
TEXTS = ["", " ", "\0", "\r\n", "é😀", "<b>", "..", "%", "sum", "closed", "deleted", "x" * 201, "😀" * 200]
ODD = [None, True, False, [], {}, [[]], {"": {}}, *NUMBERS, *FLOATS, *TEXTS]


def seeded():
    return random.Random(int(os.environ.get("FUZZ_SEED", 0)))


def damaged(rng, data):
    data = bytearray(data)
    for _ in range(rng.choice([1, 1, 2, 8])):
        at, span = rng.randrange(len(data) + 1), rng.choice([1, 1, 2, 4, 30])
        data[at : at + span] = rng.choice(
            [
                b"",
                rng.randbytes(span),
                b"\xff" * span,
                bytes(span),
                data[at : at + span] * rng.choice([2, 300]),
            ]
        )
    return bytes(data)


def altered(rng, value, odd=ODD):
    """A tree of builtins with one part changed, dropped or added."""
    if isinstance(value, dict) and value and rng.random() < 0.95:
        key, dice = rng.choice(list(value)), rng.random()
        if dice < 0.05:
            return {name: item for name, item in value.items() if name != key}
        return value | {rng.choice(TEXTS) if dice < 0.08 else key: altered(rng, value[key], odd)}
    if isinstance(value, list | tuple) and value and rng.random() < 0.8:
        at = rng.randrange(len(value))
        return [*value[:at], *[altered(rng, value[at], odd)] * rng.choice([0, 1, 1, 1, 70]), *value[at + 1 :]]
    if isinstance(value, bytes) and rng.random() < 0.8:
        return damaged(rng, value)
    alike = [each for each in odd if type(each) is type(value)]
    return rng.choice(alike if alike and rng.random() < 0.8 else odd)
