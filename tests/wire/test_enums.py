"""An enum's member is sent as its value, whatever else it is."""

import enum

import pydantic
import pytest

import tallyhouse as th
from tallyhouse.client.judges import Named
from tallyhouse.client.window import key_text
from tallyhouse.model.notes import checked_amounts, checked_meta
from tallyhouse.values import Scored, decode, encode, split

VALUES = ["pass", 8, 0.5, b"raw", (1, 2), [1, 2], {"a": 1}]


def labelled(value):
    """By the usual recipe, which leaves the member itself empty or 0."""

    class Labelled(type(value), enum.Enum):
        def __new__(cls, *_):
            member = type(value).__new__(cls)
            member._value_ = value
            return member

        def __init__(self, *_):
            self.label = "a label"

        ONE = value, "a label"

    return Labelled.ONE


class Model(pydantic.BaseModel):
    field: object


@pytest.mark.parametrize("value", VALUES, ids=repr)
def test_as_an_input_or_a_result(value):
    member = labelled(value)
    for place in lambda x: x, lambda x: {"a": [x]}, lambda x: Scored(1, x), lambda x: Model(field=x):
        assert encode(place(member)) == encode(place(value))
    kind, word, blob = split(member)
    assert decode(blob) == decode(encode(value)) if blob else (kind, word, blob) == split(value)


def test_as_a_dicts_key():
    plain = enum.Enum("Plain", {"A": "a", "B": 2})
    assert decode(encode({labelled("pass"): 1, plain.A: 2})) == {"pass": 1, "a": 2}
    assert decode(encode(Model(field={labelled("pass"): 1}))) == {"field": {"pass": 1}}
    with pytest.raises(TypeError, match="keys must be strings"):
        encode({plain.B: 1})
    with pytest.raises(TypeError, match="two have the same text"):
        encode({plain.A: 1, "a": 2})


def test_as_an_argument():
    text, eight = labelled("pass"), labelled(8)
    assert (key_text(text), key_text(eight)) == ("pass", "8")
    assert checked_amounts("spend", {text: eight}) == {"pass": 8}
    assert checked_meta({text: text}) == {"pass": "pass"}
    assert Named().after({"version": text, "needs": [text]}) == ("pass", ("pass",))
    assert Named().at(text).version == "pass"
    assert th.Vote(choices=[text, "fail"]) == th.Vote(choices=["pass", "fail"])
    assert th.Stats(lo=0, hi=eight) == th.Stats(lo=0, hi=8) and th.TopK(eight) == th.TopK(8)
