"""A crowd's hellos are read as each would be alone."""

import random

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse.errors import TallyhouseError, Unauthorized
from tallyhouse.gateway.presence.hellos import read_hellos
from tallyhouse.wire.frames import PROTOCOL

USUAL = {
    "protocol": PROTOCOL,
    "token": "good",
    "name": "w",
    "handlers": [["h", None]],
    "zone": "z",
    "busy": 1,
}
VALUES = None, True, -1, 0, 7, 2**63, 1.5, "", "bad", "w\n", "é" * 300, b"", b"id", [], ["t"], {"name": "x"}


def authorize(token):
    if token != "good":
        raise Unauthorized("no")


def read(payloads):
    try:
        crowd = read_hellos(dict(enumerate(payloads)), authorize)
    except TallyhouseError as error:
        return type(error)
    return [
        replace(hello, name=name, identity=identity, zone=zone, busy=busy, held=held)
        for _, hello, name, identity, zone, busy, held in zip(*crowd, strict=True)
    ]


def check(model, other):
    alone = read([other])
    assert read([model, other, model]) == (
        alone if isinstance(alone, type) else [*read([model]), *alone, *read([model])]
    )


@pytest.mark.parametrize("field", [*USUAL, "held", "identity", "slots", "tags", "unknown"])
def test_any_value_of_any_field_means_the_same_in_a_crowd(field):
    for model in USUAL, USUAL | {"held": 3, "identity": b"x" * 24}:
        check(encode(model), encode({name: value for name, value in model.items() if name != field}))
        for value in VALUES:
            check(encode(model), encode(model | {field: value}))


def test_damaged_bytes_mean_the_same_in_a_crowd():
    model, rng = encode(USUAL | {"held": 3, "identity": b"id"}), random.Random(0)
    for size in range(len(model)):
        check(model, model[:size])
    check(model, model + b"\0")
    for _ in range(3000):
        at = rng.randrange(len(model))
        check(model, model[:at] + rng.randbytes(1) + model[at + 1 :])


def test_workers_that_are_alike_share_their_objects():
    first, second = read([encode(USUAL), encode(USUAL | {"name": "other", "zone": "y"})])
    assert first.handlers is second.handlers and (second.name, second.zone) == ("other", "y")
