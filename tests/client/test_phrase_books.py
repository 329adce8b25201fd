"""A phrase book may start with a word that columns are often called."""

import pytest

from tallyhouse.cli.inputs import read_inputs
from tallyhouse.errors import Invalid
from tests.client.test_changing_files import PHRASES

ANSWERS = "How are you today?,I am very well.\nWhere is the station?,Behind that old church.\n"
REWRITES = "How are you today?,How are you doing?\nWhere is the station?,Which way is the station?\n"


@pytest.mark.parametrize(
    "text",
    [
        *(f"{first}\n{PHRASES}" for first in ("Question,Frage", "Time,Zeit", "Good question,Gute Sache")),
        *(f"{first}\n{PHRASES}" for first in ("Source,Quelle", "Front door,Haustür", "Back,Zurück")),
        *(f"{first}\n{PHRASES}" for first in ("English,Englisch", "German,Deutsch", "Target,Ziel")),
        "Example,例子\nHow are you today?,你今天好吗\uff1f\nThe train is late.,火车晚点了。\n",
        "Answer,Antwort\nHouse,Haus\nTree,Baum\n",
    ],
)
def test_its_first_record_is_not_taken_for_a_header(tmp_path, text):
    (path := tmp_path / "a.csv").write_text(text)
    with pytest.raises(Invalid, match="may be a record and not a header"):
        read_inputs(path)
    assert (len(read_inputs(path, columns="a,b")), len(read_inputs(path, header=True))) == (3, 2)


@pytest.mark.parametrize(
    ("first", "rows"),
    [
        ("Question,Answer", ANSWERS),
        ("Question,Verdict", ANSWERS),
        ("Frage,Antwort", ANSWERS),
        ("Question,Rephrased", REWRITES),
        ("Sentence,Translation", PHRASES),
        ("English text,Swahili", PHRASES),
        *(
            (first, PHRASES)
            for first in ("Source,Ziel", "Front,Back", "English,Deutsch", "Source text,Polish")
        ),
        *((first, PHRASES) for first in ("Original,Translated", "Source,MT", "Deutsch,Englisch")),
        ("Prompt,Completion", PHRASES),
        ("question,frage", PHRASES),
        (
            "Title,Blurb",
            "The Name of the Rose,Monks die one by one\nA Tale of Two Cities,Love in hard times\n",
        ),
    ],
)
def test_an_ordinary_header_needs_no_option(tmp_path, first, rows):
    (path := tmp_path / "a.csv").write_text(f"{first}\n{rows}")
    assert [list(each.value) for each in read_inputs(path)] == [first.split(",")] * 2
