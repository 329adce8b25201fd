import contextlib
import struct

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tallyhouse.model import packing_rules
from tallyhouse.model._packing import pack, unpack

NUMBERS = st.integers(0, 9) | st.integers(0, 2**32 - 1)
WORKERS = st.integers(0, 2**22) | st.integers(0, 2**64 - 1)
ROWS = st.lists(st.tuples(NUMBERS, NUMBERS, WORKERS)).map(
    lambda rows: b"".join(struct.pack("<IIQ", *row) for row in rows)
)


@given(ROWS)
def test_any_rows_come_back(rows):
    assert unpack(pack(rows)) == rows


@given(ROWS)
def test_the_c_and_its_definition_agree(rows):
    packed = pack(rows)
    assert (packing_rules.pack(rows), packing_rules.unpack(packed)) == (packed, rows)
    for wrong in packed[:-1], packed + b"\0":
        with pytest.raises(ValueError, match="malformed"):
            packing_rules.unpack(wrong)


@given(ROWS, st.data())
def test_cut_data_is_refused_and_changed_data_does_no_harm(rows, data):
    packed = pack(rows)
    at = data.draw(st.integers(0, len(packed) - 1))
    with pytest.raises(ValueError, match="malformed"):
        unpack(packed[:at])
    with contextlib.suppress(ValueError):
        unpack(packed[:at] + data.draw(st.binary(min_size=1, max_size=8)) + packed[at + 1 :])


def test_a_usual_list_takes_about_two_bytes_a_contributor():
    seats = [seat for seat in range(2000) if seat % 10]
    rows = [struct.pack("<IIQ", 77, seat, (seat // 333 + 5) << 40 | seat * 7919 % 6667) for seat in seats]
    assert len(pack(b"".join(rows))) < 2.1 * len(rows)
