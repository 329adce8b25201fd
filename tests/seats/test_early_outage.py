"""An outage counts however soon it follows the founding."""

import math
from types import SimpleNamespace

import pytest

from tallyhouse.rounds.leading.presence.outages import Outages


@pytest.mark.parametrize(("lost_at", "grace_ends"), [(-math.inf, -math.inf), (0.2, 3.25)])
def test_most_gateways_open_again_just_after_the_founding(lost_at, grace_ends):
    def opened(*times):
        return [SimpleNamespace(name=(0, "abc"[n]), opened_at=at, reports=1) for n, at in enumerate(times)]

    outages = Outages(is_founding=True)
    assert outages.grace_ends(opened(0, 0, 0), 3, -math.inf, 0.1) == -math.inf
    assert outages.grace_ends(opened(0, 0.25, 0.3), 3, lost_at, 0.35) == grace_ends
