"""What `submit` makes of a file's records: their keys, and the columns that it took."""

import tallyhouse as th
from tallyhouse.cli.inputs import read_inputs
from tests.client.test_changing_files import PHRASES


def test_a_key_from_content_is_the_command_lines_in_any_order_of_fields(tmp_path):
    (path := tmp_path / "a.jsonl").write_text('{"q": "a\\nb", "n": [1]}\n{"q": "a", "n": [1]}\n')
    keys = [th.key_of({"n": (1,), "q": text}) for text in ("a\nb", "a")]
    assert [each.key for each in read_inputs(path)] == keys == ["92b112fb45153e08", "0f93d22d67bfaa65"]


def test_a_first_record_that_is_spelt_as_a_header_is_shown_as_the_columns(tmp_path, capsys):
    (path := tmp_path / "a.csv").write_text(f"source,quelle\n{PHRASES}")
    assert len(read_inputs(path)) == 2
    assert capsys.readouterr().err == "Read 2 records with 2 columns: 'source', 'quelle'.\n"
    assert len(read_inputs(path, columns="en,de")) == 3
