"""Where two histories part, against a model that remembers which term made every record."""

import itertools
import math
from random import Random

from tallyhouse.wire.cuts import NO_CUTS, RECENT_CUTS, agreed, with_cut


def cuts_of(terms):
    """`terms` has the term of each record."""
    cuts = NO_CUTS
    for seq, term in enumerate(terms):
        if term != cuts[-1].term:
            cuts = with_cut(cuts, term, seq)
    return cuts


def run_on(terms, epoch, elections, random):
    for term in range(elections):
        terms = terms + [(epoch << 32) + term + 1] * random.randint(1, 3)
    return terms


def test_the_last_entry_of_a_forced_winner_is_not_taken_for_the_abandoned_logs():
    assert agreed(cuts_of([5, 5, 5, 9 << 32]), cuts_of([5, 5, 6, 6, 6])) == 2


def test_a_history_agrees_with_its_own_past_however_long_ago():
    terms = run_on([], 0, 40, Random(0))
    terms = run_on(terms, 1, 300, Random(0))
    assert len(cuts_of(terms)) <= RECENT_CUTS + 3
    for head in range(1, len(terms)):
        assert agreed(cuts_of(terms), cuts_of(terms[:head])) >= head


def test_histories_never_agree_past_a_record_in_which_they_differ():
    for seed in range(300):
        random = Random(seed)
        histories = [run_on([], 0, random.choice([3, 90]), random)]
        for epoch in range(1, 4):
            survivor = random.choice(histories)
            kept = survivor[: random.randint(1, len(survivor))]
            uncommitted = kept[-1:] * random.randint(0, 2)
            histories.append(run_on(kept + uncommitted, epoch, random.choice([3, 90]), random))
        for one, other in itertools.combinations(histories, 2):
            same = next(
                (at for at, pair in enumerate(zip(one, other, strict=False)) if len(set(pair)) > 1), math.inf
            )
            assert agreed(cuts_of(one), cuts_of(other)) == agreed(cuts_of(other), cuts_of(one)) <= same
