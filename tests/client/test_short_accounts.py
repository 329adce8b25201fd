"""What a short round says of itself."""

import pytest

import tallyhouse as th
from tallyhouse.client.seal import BaseSeal
from tallyhouse.model.explaining.explain import causes
from tallyhouse.model.seal import TagSeats
from tests.model.test_explain import sealed
from tests.rounds.bench import spec_of


def test_a_panel_states_no_floor_that_its_job_lacks():
    tag = TagSeats(seats=2, floor=1, fresh=0, owed=0, silent=0, failed=2, unoffered=0, eligible=2)
    with pytest.raises(th.ShortRound, match=r"8 fresh results, under a tag's floor.*'b'"):
        _ = BaseSeal(sealed(fresh=8, failed=2, floor=9, panel={"b": tag}), spec_of()).value


def test_further_attempts_can_explain_seats_that_were_never_offered():
    seal = sealed(failed=6, retried=5, unoffered=4, eligible=16)
    assert "further attempts at its other seats" in causes(seal, spec_of(attempts=3))[-1]
