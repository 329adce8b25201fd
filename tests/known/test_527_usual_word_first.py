from tallyhouse.cli.inputs import read_inputs
from tests.client.test_changing_files import PHRASES
from tests.known.symptom import known, shows


@known("a first record that is spelt as names are, and unlike the rest, is byte for byte a header")
def test_a_phrase_book_that_starts_with_a_usual_name_keeps_its_first_record(tmp_path):
    (path := tmp_path / "a.csv").write_text(f"source,quelle\n{PHRASES}")
    count = len(read_inputs(path))
    shows(count == 2)
    assert count == 3
