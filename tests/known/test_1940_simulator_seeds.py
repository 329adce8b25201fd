"""Seeds in which something waits for longer than the checkers allow: see bugs 1400 and 2300 in the journal.

Any change of timing moves what a seed does, so none of these is strict.
"""

import pytest

from tests.known.symptom import known, shows
from tests.sim.system.promises import Broken
from tests.sim.system.world import simulate

UNKNOWN_SEATS = "wrong about its unknown seats"
LATE_START = "an input waited for no busy slot"
STAYED_OPEN = "a round stayed open"


def seeds(*numbers, finding, cause):
    return [pytest.param(seed, finding, marks=known(cause, strict=False), id=str(seed)) for seed in numbers]


SEEDS = [
    *seeds(61008, finding=UNKNOWN_SEATS, cause="each restart of a node holds the clock of patience"),
    *seeds(59007, 700422, 731031, finding=LATE_START, cause="the floor of the job's new version is awaited"),
    *seeds(901086, 901644, finding=LATE_START, cause="an open round waits for a sealed round's slot"),
    *seeds(901830, finding=LATE_START, cause="`blocked` asks for a version only once the fleet is counted"),
    *seeds(931081, finding=STAYED_OPEN, cause="an election starts the wait for a seat's first worker again"),
]


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "finding"), SEEDS)
def test_no_promise_breaks(seed, finding):
    try:
        simulate(seed)
    except Broken as broken:
        shows(finding in str(broken))
        raise
