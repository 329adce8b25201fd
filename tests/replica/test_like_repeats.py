"""A resumed run's keys are decided once for each run of like ones, with the outcomes that each has alone."""

import asyncio
from random import Random
from unittest.mock import patch

import pytest
from msgspec.msgpack import encode

from tallyhouse.errors import TallyhouseError
from tallyhouse.model.job import UNDECIDED
from tallyhouse.replica.history import questions
from tallyhouse.replica.intake import Intake
from tallyhouse.rounds.replicated.records import Asked, key_label, label_key
from tallyhouse.wire.calls import Submit, SubmitMany
from tests.replica.test_chosen_versions import rolling_out

ODD_ROUNDS = [
    {"version": "v2"},
    {"version": UNDECIDED},
    {"status": "short"},
    {"status": "partial", "is_thin": True},
    {"needs": ("gpu",)},
    {"expires": -1.0},
    {"input_hash": b"other"},
]
ODD_CALLS = [
    {"version": "v2"},
    {"version": UNDECIDED},
    {"is_chosen": True},
    {"retry": "thin"},
    {"retry": False},
    {"replace": True},
    {"instead_of": 1},
    {"only_finds": True},
    {"resent": True},
    {"seen_round": 0},
]


def outcomes(seed, odd_share):
    """The answers to 200 repeats, the commands that they needed, and how many were decided by themselves."""
    random, (_, archive, intake), stored, calls = Random(seed), rolling_out(), {}, []
    for number in range(200):
        odd_round, odd_call = (
            random.choice(odd) if random.random() < odd_share else {} for odd in (ODD_ROUNDS, ODD_CALLS)
        )
        asked = {"input_hash": b"hash", "version": "v1", "status": "complete", "needs": ()} | odd_round
        stored[label_key(1, key_label(key := f"{number:03}"))] = encode(Asked(1, **asked))
        fields = {"input_hash": b"hash", "version": "v1", "retry": True} | odd_call
        calls.append(Submit(job=1, input=b"\0", request=key.encode(), key=key, **fields))
    archive.get.side_effect = lambda keys: list(map(stored.get, keys))
    intake._commit.side_effect = lambda commands: [TallyhouseError("logged")] * (len(commands) - 1) + [None]
    with (
        patch("tallyhouse.replica.intake.spool_refusal", lambda *_: ""),
        patch.object(Intake, "_step", autospec=True, side_effect=Intake._step) as step,
    ):
        taken = asyncio.run(intake.submit_many(SubmitMany(job=1, submits=calls)))
    return taken.answers, intake._commit.call_args_list, step.call_count


def test_plain_repeats_are_decided_once():
    answers, _, decided = outcomes(0, 0.0)
    assert answers == [1] * 200 and decided == 1


@pytest.mark.parametrize("seed", range(4))
def test_each_repeat_has_the_outcome_that_it_would_alone(seed):
    *together, decided = outcomes(seed, 0.2)
    with patch.object(questions, "kind_of_repeat", lambda *_: None):
        *alone, all_decided = outcomes(seed, 0.2)
    assert together == alone and decided < all_decided == 200
    assert 50 < together[0].count(1) < 200
