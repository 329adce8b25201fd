"""`submit` sends only what its file held, and all of that."""

import json

import pytest

from tallyhouse.cli.inputs import read_inputs
from tallyhouse.errors import Invalid

ESSAYS = {f"e{n}": f"essay{n:04} " * 250 for n in range(1000)}
WRITERS = {
    "a.csv": lambda essays: "id,text\n" + "".join(f"{key},{text}\n" for key, text in essays.items()),
    "a.jsonl": lambda essays: "".join(json.dumps({"id": k, "text": t}) + "\n" for k, t in essays.items()),
}
CHANGES = {
    "shifted": ESSAYS | {"e0": "Shorter."},
    "as long": ESSAYS | {"e900": ESSAYS["e901"]},
    "cut short": dict(list(ESSAYS.items())[:500]),
}


def saved_again(path, essays):
    path.write_text(WRITERS[path.name](ESSAYS))
    for place, each in enumerate(read_inputs(path, key_field="id", input_field="text")):
        if place == 10:
            path.write_text(WRITERS[path.name](essays))
        yield each.key, each.value


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("name", WRITERS)
def test_a_large_file_that_is_saved_again_gives_nothing_of_its_new_form(tmp_path, name, change):
    with pytest.raises(Invalid, match="changed while it was being read"):
        for key, text in saved_again(tmp_path / name, CHANGES[change]):
            assert text == ESSAYS[key]


@pytest.mark.parametrize("name", WRITERS)
def test_records_that_are_appended_wait_for_the_next_run(tmp_path, name):
    assert dict(saved_again(tmp_path / name, ESSAYS | {"new": "More."})) == ESSAYS


PHRASES = "How are you today?,Wie geht es dir heute?\nWhere is the station?,Wo ist der Bahnhof?\n"


@pytest.mark.parametrize("first", ["Hello,Hallo", "Good morning,Guten Morgen", "Cheers,Prost"])
def test_a_short_first_record_is_not_taken_for_a_header(tmp_path, first):
    (path := tmp_path / "a.csv").write_text(f"{first}\n{PHRASES}")
    with pytest.raises(Invalid, match="may be a record and not a header"):
        read_inputs(path)
    assert (len(read_inputs(path, columns="en,de")), len(read_inputs(path, header=True))) == (3, 2)


@pytest.mark.parametrize("first", ["Front,Back", "English,German", "en,de", "Source,Ziel"])
def test_an_ordinary_header_above_sentences_needs_no_option(tmp_path, first):
    (path := tmp_path / "a.csv").write_text(f"{first}\n{PHRASES}")
    assert [list(each.value) for each in read_inputs(path)] == [first.split(",")] * 2
