import gc
import warnings

import pytest

from tests.fuzz.mutate import SCALE, damaged, seeded
from tests.fuzz.parsers import TARGETS


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("name", TARGETS)
def test_damaged_bytes_never_get_past_a_parsers_own_errors(name):
    with warnings.catch_warnings(action="ignore", category=ResourceWarning):
        gc.collect()  # what earlier tests left open is not the parser's
    target, seeds = TARGETS[name]
    rng = seeded()
    for seed in seeds:
        target(seed)
    for _ in range(SCALE * {"gateway": 400, "relay": 40, "link": 60}.get(name, 4000)):
        target(damaged(rng, rng.choice(seeds)))
