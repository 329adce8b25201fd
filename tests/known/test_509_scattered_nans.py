import math

from tests.client.test_old_nans import is_found
from tests.known.symptom import known, shows


@known("the key holds only a hash, and each further NaN doubles the twins to try")
def test_an_old_key_with_many_scattered_signs_is_found_by_its_plain_twin():
    found = is_found([math.nan, -math.nan] * 32)
    shows(not found)
    assert found
