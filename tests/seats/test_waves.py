"""Seats are offered a wave at a time, and the order of results changes nothing."""

from random import Random

import pytest

import tallyhouse as th
from tallyhouse.client.definition import make_spec
from tallyhouse.model.outcome import Code
from tallyhouse.worker import results
from tests.seats.bench import ABSTAIN, FAIL, Bench


def play(bench, answer_of, rng, faults=False):
    """Answers one running task at a time, in any order. Returns the seats that were called."""
    for _ in range(400):
        running = [(w, task) for w in bench.workers for task in w.core.tasks.values() if not task.row]
        if bench.seals:
            assert not running
            return sorted(task.seat for worker in bench.workers for task in worker.tasks)
        if running:
            worker, task = rng.choice(running)
            value = answer_of(task.seat)
            result = value if value in (ABSTAIN, FAIL) else results.of_value(value)
            worker.core.finish(task, result, bench.now)
        bench.run(rng.choice([0.005, 0.01, 0.015, 0.1]))
        if faults and rng.random() < 0.3:
            bench.elect()
            faults = rng.random() < 0.9
    raise AssertionError("it never sealed")


def waves_of(aggregate, until, workers=12, **spec):
    bench = Bench(
        **{"fanout": 12, "wave": 4, "quorum": 0.5, "deadline": 600} | spec, aggregate=aggregate, until=until
    )
    bench.hire(("abc" * 4)[:workers])
    bench.submit(key="k")
    return bench


@pytest.mark.parametrize("attempts", [1, 3])
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    ("votes", "paid", "cause"),
    [("yyyynnnnnnnn", 4, "decided"), ("yyynyynynnnn", 8, "decided"), ("ynynynynynyn", 12, "quorum")],
)
def test_a_vote_stops_at_the_first_wave_with_its_lead(votes, paid, cause, seed, attempts):
    bench = waves_of(th.Vote(), th.Lead(4), attempts=attempts)
    called = play(bench, votes.__getitem__, Random(seed), faults=seed > 0 and attempts > 1)
    [seal] = bench.seals
    assert sorted(set(called)) == [*range(paid)]
    assert (seal.status, seal.closed_by, seal.fanout, seal.fresh, seal.floor) == (
        "complete",
        cause,
        paid,
        paid,
        paid // 2,
    )
    assert bench.shards[1].machine.seats_held == paid


@pytest.mark.parametrize("quorum", [0.5, 0.7])
@pytest.mark.parametrize("seed", range(6))
def test_every_failed_seat_of_a_wave_is_tried_again_whenever_it_failed(seed, quorum):
    answers = [["n"], *([FAIL, "y"] for _ in range(3)), *(["n"] for _ in range(8))]
    bench = waves_of(th.Vote(), th.Lead(2), quorum=quorum)
    play(bench, lambda seat: answers[seat].pop(0), Random(seed))
    assert [th.Vote().read(seal.result, {}).counts for seal in bench.seals] == [{"y": 3, "n": 1}]


def test_a_new_leader_offers_a_wave_that_was_only_logged_even_with_one_attempt():
    bench = waves_of(th.Vote(), th.Lead(9), attempts=1, fanout=6)
    for worker in bench.workers:
        worker.value, worker.work_s = "y", 0
    while next(iter(bench.shards[1].machine.open.values())).spec.fanout == 4:
        bench.run(0.005)
    bench.elect()
    bench.run(8)
    assert [(seal.fanout, seal.fresh) for seal in bench.seals] == [(6, 6)]


def test_each_stats_in_a_dict_must_have_its_standard_error():
    scores = [4, 6, 4, 6, 5, 5, 5, 5, 0, 0, 0, 0]  # 0.58 after four, and 0.27 after eight
    aggregate = make_spec(
        {
            "handler": "h",
            "fanout": 1,
            "deadline": 1,
            "aggregate": {"a": th.Stats(), "b": th.Stats(), "why": th.Collect()},
        }
    ).aggregate
    bench = waves_of(aggregate, th.StdErr(0.55))
    assert len(play(bench, lambda seat: {"a": 1, "b": scores[seat], "why": "."}, Random(0))) == 8


@pytest.mark.parametrize(("most", "paid"), [(1.42, 4), (1.41, 8), (0.81, 12)])
def test_a_trimmed_mean_has_yuens_standard_error(most, paid):
    scores = [-1e9, 4, 6, 99, 3, 4, 6, 7, 5, 5, 5, 5]  # the roots of 2 after four, and of 2/3 after eight
    bench = waves_of(th.Stats(trim=0.25), th.StdErr(most))
    assert len(play(bench, scores.__getitem__, Random(0))) == paid


def test_one_value_that_a_trim_leaves_is_not_sure():
    bench = waves_of(th.Stats(trim=0.4), th.StdErr(100), wave=3)
    assert len(play(bench, float, Random(0))) == 6


def test_a_lead_under_the_floor_of_the_waves_offered_is_not_enough():
    bench = waves_of(th.Vote(), th.Lead(1))
    assert len(play(bench, lambda seat: ABSTAIN if seat < 3 else "y", Random(0))) == 8
    assert [(seal.status, seal.fresh, seal.failures) for seal in bench.seals] == [
        ("complete", 5, {Code.ABSTAINED.reason: 3})
    ]


def test_no_wave_follows_one_that_ran_out_of_workers():
    bench = waves_of(th.Vote(), th.Lead(4), workers=6)
    play(bench, lambda seat: "yn"[seat % 2], Random(0))
    assert [(seal.status, seal.fanout, seal.fresh, seal.unoffered) for seal in bench.seals] == [
        ("complete", 8, 6, 2)
    ]


@pytest.mark.parametrize(
    ("settings", "said"),
    [
        ({"wave": 4}, "give both wave and until"),
        ({"until": th.Lead(2)}, "give both wave and until"),
        ({"wave": 0, "until": th.Lead(2)}, "wave must be from 1"),
        ({"wave": 2, "until": th.StdErr(1)}, "needs a Stats"),
        ({"wave": 2, "until": th.Lead(2), "late": "carry"}, "a job with waves"),
        ({"wave": 2, "until": {"type": "lead", "votes": 0}}, "whole number of votes"),
        ({"budget": {"tokens": -1}}, "must be a number from 0"),
        ({"task_timeout": 0}, "task_timeout must be from"),
    ],
)
def test_a_bad_definition_says_what_is_wrong(settings, said):
    with pytest.raises(th.Invalid, match=said):
        make_spec(
            {"handler": "h", "aggregate": th.Vote(), "fanout": 8, "deadline": 5} | settings
        ).check_aggregate()


def test_mostly_easy_votes_pay_for_a_quarter_of_their_seats_or_fewer():
    bench = Bench(fanout=32, wave=4, until=th.Lead(4), aggregate=th.Vote(), deadline=600)
    bench.hire("abc" * 11, slots=64)
    for number in range(50):
        bench.submit(key=str(number))
    while len(bench.seals) < 50:
        for worker in bench.workers:
            for task in list(worker.core.tasks.values()):
                is_right = Random(task.seed).random() < (0.97 if task.round % 10 else 0.65)
                worker.core.finish(task, results.of_value("yes" if is_right else "no"), bench.now)
        bench.run(0.1)
    calls = sum(len(worker.tasks) for worker in bench.workers)
    print("calls", calls, [th.Vote().read(seal.result, {}).winner for seal in bench.seals].count("yes"))
    assert sorted(seal.key for seal in bench.seals) == sorted(map(str, range(50)))
    assert calls == sum(seal.fresh for seal in bench.seals) <= 50 * 32 // 4
