from tallyhouse.liveness.listing import Listing
from tallyhouse.liveness.rolls import Rolls
from tallyhouse.wire.census import CENSUS_S, LiveWorkers


def test_the_censuses_that_a_long_cut_held_up_are_dated_when_they_were_sent():
    listing = Listing(("a", 0), Rolls(), LiveWorkers(stamp=0.0, age=0.0), 0.0)
    for number in range(1, 31):
        stamp = number * CENSUS_S
        listing.hear(LiveWorkers(stamp=stamp, age=0.0), stamp if number < 5 else 8.0)
    assert stamp <= listing.looked < stamp + 0.02
