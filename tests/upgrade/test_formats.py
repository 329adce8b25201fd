"""No format changes under one number. `pin.py` says what is pinned, and how to renew it."""

import shutil
from typing import Annotated

import pytest
from msgspec import Struct

from tallyhouse import limits
from tallyhouse.formats.older import Since
from tallyhouse.rounds.replicated import entry, settling
from tests.upgrade import pin
from tests.upgrade.pin import FORMATS

SHARD = FORMATS[0]


@pytest.mark.parametrize("format", FORMATS, ids=lambda format: format.name)
def test_each_format_is_what_its_number_says(format):
    advice = "raise its number" if format.is_released else "its number is not released yet"
    assert format.present() == format.pinned(), f"{format.name} has changed: {advice}; run `make formats`"


@pytest.mark.parametrize("format", FORMATS, ids=lambda format: format.name)
def test_each_number_that_it_still_writes_is_written_as_pinned(format):
    for earlier in range(format.oldest, format.number):
        if format._replace(number=earlier).path.exists():
            lines = format.ungated(earlier)
            assert not lines, f"{lines}: see docs/contributing/changing-formats.md"


@pytest.mark.parametrize("number", range(5, SHARD.number))
def test_an_earlier_formats_logs_replay_as_they_were_pinned(number):
    earlier = SHARD._replace(number=number, describe=lambda number: [])
    assert earlier.present() == [line for line in earlier.pinned() if line.startswith("replay gives")]


def add_a_field(monkeypatch):
    class Entry(entry.Entry):
        __module__ = entry.__name__
        added: bool = False

    monkeypatch.setattr(entry, "Entry", Entry)


def add_a_marked_field(monkeypatch):
    class Entry(entry.Entry):
        __module__ = entry.__name__
        added: Annotated[bool, Since(SHARD.number + 1)] = False

    monkeypatch.setattr(entry, "Entry", Entry)


def add_a_command(monkeypatch):
    class Added(Struct, tag=True):
        __module__ = entry.__name__

    monkeypatch.setattr(entry, "Added", Added, raising=False)


def add_a_marked_command(monkeypatch):
    add_a_command(monkeypatch)
    Since(SHARD.number + 1)(entry.Added)


def change_a_limit(monkeypatch):
    monkeypatch.setattr(limits, "JOBS", limits.JOBS + 1)


@pytest.mark.parametrize(
    "change", [add_a_field, add_a_marked_field, add_a_command, add_a_marked_command, change_a_limit]
)
def test_a_change_that_an_earlier_release_would_meet_is_caught(change, tmp_path, monkeypatch):
    monkeypatch.setattr(pin, "FOLDER", tmp_path)
    SHARD.path.write_text("\n".join(SHARD.describe(SHARD.number)))
    assert not SHARD.ungated(SHARD.number)
    change(monkeypatch)
    assert bool(SHARD.ungated(SHARD.number)) == ("marked" not in change.__name__)


def retire_later(monkeypatch):
    monkeypatch.setattr(settling.Settling, "_needed_until", lambda self, job, round_, *_: round_.expires + 1)


@pytest.mark.parametrize("change", [add_a_field, retire_later])
@pytest.mark.parametrize("is_released", [False, True])
def test_a_change_shows_and_can_be_pinned_only_before_its_release(change, is_released, tmp_path, monkeypatch):
    shutil.copy(SHARD.logs_path, tmp_path)
    monkeypatch.setattr(pin, "FOLDER", tmp_path)
    SHARD.path.write_text("\n".join([pin.RELEASED] * is_released + SHARD.present()))
    assert pin.pin(SHARD)
    change(monkeypatch)
    assert SHARD.present() != SHARD.pinned()
    assert pin.pin(SHARD) == (SHARD.present() == SHARD.pinned()) == (not is_released)
