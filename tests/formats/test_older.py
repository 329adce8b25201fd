"""A marked struct is written just as the release before wrote it, or is refused."""

from typing import Annotated, Any

import pytest
from msgspec import UNSET, Raw, Struct, UnsetType
from msgspec.msgpack import encode

from tallyhouse.errors import Invalid
from tallyhouse.formats.numbers import NEWEST
from tallyhouse.formats.older import KeysOf, Since, as_of

BEFORE = NEWEST - 1


class OldRow(Struct, array_like=True, tag="row"):
    first: int


class Row(OldRow, tag="row"):
    added: Annotated[list[int], Since(NEWEST)] = []


class OldSettings(Struct, tag="settings"):
    rows: dict[int, list[OldRow | None]] = {}
    unset: int | UnsetType = UNSET


class Settings(Struct, tag="settings"):
    added: Annotated[int, Since(NEWEST)] = 3
    rows: dict[int, list[Row | None]] = {}
    unset: int | UnsetType = UNSET


class Change(Struct):
    settings: Annotated[dict[str, Any], KeysOf(Settings)]


class Envelope(Struct):
    call: Raw


@Since(NEWEST)
class Added(Struct):
    pass


def test_unset_fields_are_left_out_at_any_depth():
    new, old = Settings(rows={1: [Row(2), None]}), OldSettings({1: [OldRow(2), None]})
    assert encode(as_of((new, Envelope(new)), BEFORE)) == encode((old, Envelope(old))) != encode(new)
    assert as_of(new, NEWEST) is new


@pytest.mark.parametrize(
    "value",
    [Row(1, [2]), Settings(0), Settings(rows={1: [Row(1, [2])]}), Change({"added": 3}), Envelope(Added())],
    ids=repr,
)
def test_what_would_be_lost_is_refused_with_the_cure(value):
    with pytest.raises(Invalid, match=r"(?i)`added` needs a newer format.*`tallyhouse upgrade finalize`"):
        as_of(value, BEFORE)


def test_a_reply_may_drop_a_field():
    assert encode(as_of([Row(1, [2])], BEFORE, may_drop=True)) == encode([OldRow(1)])


def test_a_marked_field_of_an_array_must_come_last():
    class Misplaced(Row):
        unmarked: int = 0

    with pytest.raises(AssertionError, match="follows a newer field"):
        as_of(Misplaced(1), BEFORE)
