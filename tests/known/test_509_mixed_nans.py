import math

from tallyhouse import values
from tallyhouse.model.question import hash_of_input, hashes_of_input
from tests.known.symptom import known, shows


@known("the key holds only a hash, which cannot be undone")
def test_an_old_key_with_nans_of_both_signs_is_found_by_its_plain_twin():
    stored = hash_of_input(values.encode([math.nan, -math.nan]))
    sent = hashes_of_input(values.encode([math.nan, math.nan]))
    shows(stored not in sent)
    assert stored in sent
