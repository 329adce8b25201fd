"""No format changes under one number. `pin.py` says what is pinned, and how to renew it."""

import shutil

import pytest

from tallyhouse.rounds.replicated import entry, settling
from tests.upgrade import pin
from tests.upgrade.pin import FORMATS

SHARD = FORMATS[0]


@pytest.mark.parametrize("format", FORMATS, ids=lambda format: format.name)
def test_each_format_is_what_its_number_says(format):
    advice = "raise its number" if format.is_released else "its number is not released yet"
    assert format.present() == format.pinned(), f"{format.name} has changed: {advice}; run `make formats`"


@pytest.mark.parametrize("number", range(5, SHARD.number))
def test_an_earlier_formats_logs_replay_as_they_were_pinned(number):
    earlier = SHARD._replace(number=number, describe=list)
    assert earlier.present() == [line for line in earlier.pinned() if line.startswith("replay gives")]


def add_a_field(monkeypatch):
    class Entry(entry.Entry):
        __module__ = entry.__name__
        added: bool = False

    monkeypatch.setattr(entry, "Entry", Entry)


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
