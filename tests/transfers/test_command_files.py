"""The files that a command names, with no process and no cluster."""

import json
from itertools import count
from pathlib import Path
from unittest.mock import Mock

import pytest

from tallyhouse import values
from tallyhouse.errors import Invalid
from tallyhouse.transfers.blobs import Blobs
from tallyhouse.transfers.cache import machine_cache
from tallyhouse.wire.objects import Reference, named_by
from tallyhouse.wire.worker import TICKET_BYTES, Offer
from tallyhouse.worker import command_files
from tallyhouse.worker.carrier import Parcel
from tallyhouse.worker.command import Lines, _source_with_paths
from tallyhouse.worker.stored import encode_result
from tallyhouse.worker.task import Task


@pytest.fixture
def made(tmp_path, monkeypatch):
    monkeypatch.setenv("TALLYHOUSE_CACHE", str(tmp_path / "cache"))
    monkeypatch.setenv("TALLYHOUSE_FILES", str(tmp_path / "out"))
    (tmp_path / "out").mkdir()
    (tmp_path / "secret").write_text("secret")
    (tmp_path / "out/made").write_text("made")
    return tmp_path / "out/made"


def asked(input=0):
    lines = Lines(count(1), print)
    task = Task(bytes(TICKET_BYTES), Offer("j", "h", "", values.encode(input), 0, 9, 0, 9, 0), 0.0)
    line = json.loads(lines.request(task))
    lines._has_store = True
    return lines, line


def say(lines, **fields):
    return lines.hear(json.dumps({"task_id": 1, **fields}).encode())


def contents(encoded):
    return [machine_cache().spooled(Reference.unpack(each)).path.read_text() for each in named_by(encoded)]


def test_an_echoed_input_comes_back_as_it_was_sent(made):
    lines, line = asked(given := {"id": {"$file": str(made)}})
    assert values.decode(say(lines, value=line["input"])[2]) == given


def test_only_a_file_of_the_named_folder_is_taken(made, monkeypatch):
    assert contents(say(asked()[0], value=[{"$dict": {"a": {"$file": str(made)}}}])[2]) == ["made"]
    (link := made.with_name("link")).symlink_to("../secret")
    for path in made.parent / "../secret", link:
        with pytest.raises(Invalid, match="must be in the folder"):
            say(asked()[0], value={"$file": str(path)})
    monkeypatch.delenv("TALLYHOUSE_FILES")
    with pytest.raises(Invalid, match="TALLYHOUSE_FILES"):
        say(asked()[0], value={"$file": str(made)})


def test_a_file_is_saved_only_by_a_command_that_waits(made):
    lines, state = asked()[0], {"checkpoint": {"$file": str(made)}}
    with pytest.raises(Invalid, match="confirm"):
        say(lines, save=state)
    say(lines, save=state, confirm=True)
    say(lines, save=state, retry=1)
    assert [contents(note.state) for note in lines.notes] == [["made"]] * 2


def test_a_file_that_changes_while_it_is_copied_is_refused(made, monkeypatch):
    def chunks(path):
        yield b"ma"
        made.write_text("the next step")
        yield b"e next step"

    monkeypatch.setattr(command_files, "file_chunks", chunks)
    with pytest.raises(Invalid, match="changed while"):
        say(asked()[0], value={"$file": str(made)})


def test_a_spooled_file_stays_while_any_state_names_it(made):
    state = say(asked()[0], value={"$file": str(made)})[2]
    latest = Parcel(state, Mock())
    latest = Parcel(state, Mock())
    assert contents(state) == ["made"]
    del latest
    with pytest.raises(FileNotFoundError):
        contents(state)


def test_a_sources_file_stays_a_blob_and_its_stored_value_is_loaded(made):
    file = values.decode(say(asked()[0], value={"$file": str(made)})[2])
    value = [file, values.decode(encode_result(text := "t" * 2_000_000))]
    source = Mock(value=value, _spec=Mock(aggregate=Mock(load=lambda value, fetch: list(fetch(value)))))
    shown = values.to_json(_source_with_paths(source, Blobs(Mock(), 1, caches=True)))
    assert Path(shown[0]["$blob"]["path"]).read_text() == "made" and shown[1] == text
