"""The native passes over all of a gateway's workers, and over its results, against the same in NumPy."""

import numpy as np
import pytest

from tallyhouse.gateway import _results
from tallyhouse.gateway.batches import of_present_workers, split_results, take_results
from tallyhouse.gateway.presence import _scans
from tallyhouse.model.outcome import FIRST_CODE, LAST_FAILURE, Code
from tallyhouse.values import BLOB
from tallyhouse.wire.census import QUIET
from tallyhouse.wire.mesh import AWAY, RESULT, ROOM_DEPTHS
from tallyhouse.wire.relay import BACKLOGGED, LIVE, READY
from tests.gateway.test_holds import random_table


@pytest.fixture(params=range(60))
def case(request):
    random = np.random.default_rng(request.param)
    size = int(random.integers(1, 200))
    return random, size, *random_table(random, size)


def test_relayed_workers_are_judged_by_their_flags(case):
    random, size, table, of = case
    of.flags[:] = random.integers(0, 32, size)
    live = np.where(of.is_relayed, (of.flags & LIVE != 0) & (of.heard >= 2), of.live)
    ready = np.where(of.is_relayed, of.flags & READY != 0, of.ready)
    _scans.judge_relayed(table, size, 2.0)
    assert (of.live == live).all() and (of.ready == ready).all()
    assert (
        _scans.flagged(table, size // 2, BACKLOGGED)
        == np.flatnonzero(of.flags[: size // 2] & BACKLOGGED).tolist()
    )
    assert _scans.has_direct(table, 3) == (of.ready & ~of.is_relayed)[:3].any()
    assert _scans.has_new_leavers(table, 3) == (of.was_able & of.leaving)[:3].any()


def test_a_review_finds_each_change_once(case):
    _, size, table, of = case
    of.lease[:], of.live_lease[:] = np.arange(size) + 1000, np.where(of.was_live, np.arange(size), -1)
    live = of.live & ~of.unsure
    changed = (live != of.was_live) | (live & ~of.leaving != of.was_able) | of.is_stirred
    silenced = changed & ~live & of.ready & ~of.unsure
    expected = (
        set(of.live_lease[changed & of.was_live]),
        set(of.lease[changed & live]),
        set(of.lease[changed & live & of.leaving & ~of.moving]),
        of.heard[silenced].max(initial=-np.inf),
        of.came_back[silenced].max(initial=-np.inf),
    )
    reached_at = np.where(changed, np.maximum(of.heard, 2), of.reached_at)
    assert _scans.review(table, size, 2.0, 3.0) == expected
    assert (of.reached_at == reached_at).all() and (of.came_back[silenced] == np.inf).all()
    assert _scans.review(table, size, 2.0, 3.0) == (set(), set(), set(), -np.inf, -np.inf)


def test_a_review_dates_each_return_on_a_connection(case):
    random, size, table, of = case
    of.lease[:] = np.arange(size) + 1000 * random.integers(1, 3, size)
    of.live_lease[:] = np.where(of.was_live, np.arange(size) + 1000, -1)
    of.is_stirred[:] |= of.was_live & (of.lease != of.live_lease)
    expected = of.heard_again_at[:] = random.choice([-np.inf, 1.0, np.inf], size)
    were_live, are_live, *_ = _scans.review(table, size, 2.0, 3.0)
    expected[np.isin(of.lease, list(were_live - are_live))] = np.inf
    is_back = np.isin(of.lease, list(are_live - were_live))
    expected[is_back] = np.minimum(expected[is_back], 3.0)
    assert (of.heard_again_at == expected).all()


def test_a_supply_is_tallied(case):
    random, size, table, of = case
    matches, unbenched = random.random((2, size)) < 0.9
    free = of.capacity.astype(int) - (of.given.astype("u2") - of.done).view("i2")
    live = matches & of.live
    able = live & unbenched & ~(of.leaving | of.unsure)
    stalled = (free <= 0) & (of.busy_until < 2)
    room = np.maximum(np.minimum(free, ROOM_DEPTHS[-1]), stalled)
    silent = matches & of.ready & ~(of.live | of.unsure | of.leaving & ~of.moving)
    masks = live, able, able & (free > 0), live & of.moving & ~of.unsure, matches & of.unsure, able & stalled
    held_for = of.held_for * ((free <= 0) & (of.busy_until > 1))
    assert _scans.room(table, size, 2.0) == room.astype("u2").tobytes()
    assert _scans.tally(table, matches, unbenched, 2.0, 1.0, (-1.0, 1.0)) == (
        *map(np.count_nonzero, (*masks, able & stalled & (of.straggling_until < 2))),
        of.given[live].sum(),
        tuple(np.minimum.outer(room[able], ROOM_DEPTHS).sum(axis=0)),
        np.bincount(of.zone[able]).astype("u2").tobytes(),
        tuple(np.bincount(np.searchsorted((-1, 1), 2 - of.reached_at[silent]), minlength=1)),
        tuple(np.bincount(held_for[able])[:0:-1].cumsum()[::-1]),
        of.capacity[able].sum(),
    )


def test_the_able_are_named_and_so_are_those_out_of_reach(case):
    random, size, table, of = case
    workers = random.random(size) < 0.9
    of.worker[:] = random.integers(1, 1 << 63, size) * (random.random(size) < 0.9)
    able = of.live & ~(of.leaving | of.unsure)
    away = workers & (of.worker != 0) & ~(able | of.leaving & ~of.moving)
    assert _scans.able_ids(table, workers) == of.worker[workers & able].tobytes()
    rows = AWAY.iter_unpack(_scans.out_of_reach(table, workers))
    assert list(rows) == list(zip(of.worker[away].tolist(), of.reached_at[away].tolist(), strict=True))


def test_the_changes_in_censuses_add_up_to_their_rolls(case):
    random, size, *_ = case
    places, workers, rolls = np.zeros(size, "u1"), np.zeros(size, "u8"), [set(), set(), set()]
    for _ in range(3):
        table, of = random_table(random, size)
        of.worker[:] = 1000 * random.integers(1, 3, size) + np.arange(size)
        silences, ages = 4 - of.heard, 5 - of.heard + of.heard_within
        listed = (of.live | of.ready & ~of.is_relayed & (silences < 3) & (ages < 5)) & (ages < 7)
        prompt = listed & (silences <= 1 + of.is_relayed)
        direct, relayed, quiet, *kinds = _scans.call_rolls(
            table, size, places, workers, 4.0, 5.0, (3, 5, 7, 1, 2)
        )
        masks = prompt & ~of.is_relayed, prompt & of.is_relayed, listed
        for roll, (joined, left, *age), mask in zip(rolls, (direct, relayed, kinds), masks, strict=True):
            assert set(memoryview(left).cast("Q")) == roll - set(of.worker[mask].tolist())
            roll ^= set(memoryview(joined + left).cast("Q"))
            assert roll == set(of.worker[mask].tolist()) and age in ([], [ages[mask].max(initial=0)])
        is_quiet = listed & ~prompt
        assert np.frombuffer(quiet, QUIET).tolist() == [
            *zip(of.worker[is_quiet], ages[is_quiet], strict=True)
        ]


def test_pools_and_zones_are_counted(case):
    random, size, table, of = case
    listed, able = random.random((2, size)) < 0.7
    pools, teams = np.array([(pool, pool % 2, 0, 0, 0, 0) for pool in range(5)]), np.zeros((2, 2, 256), "i8")
    _scans.count_pools(table, listed, able, pools, teams)
    free = (of.capacity.astype(int) - (of.given.astype("u2") - of.done).view("i2")).clip(
        0, of.capacity
    ) * able
    for pool, _, *counts in pools.tolist():
        some = (theirs := (of.pool == pool) & (of.worker != 0)) & listed
        assert counts == [theirs.sum(), some.sum(), of.capacity[some].sum(), free[some].sum()]
    for team, counts in enumerate(teams):
        theirs = (of.pool % 2 == team) & (of.worker != 0)
        masks = theirs & of.live, theirs & of.ready & ~of.live
        assert (counts == [np.bincount(of.zone[mask], minlength=256) for mask in masks]).all()


def test_results_keep_their_blobs_and_order_however_they_are_sorted(case):
    random, size, table, of = case
    rows = np.zeros(300, RESULT)
    rows["connection"], rows["kind"] = (
        random.integers(0, size, len(rows)),
        random.choice([1, BLOB], len(rows)),
    )
    rows["worker"], rows["seat"] = of.worker[rows["connection"]], np.arange(len(rows))
    rows["word"] = np.cumsum(rows["kind"] == BLOB) - (rows["kind"] == BLOB)
    batch = rows, [b"%d" % seat for seat in rows["seat"][rows["kind"] == BLOB]]

    def plain(batch):
        return bytes(batch[0]), batch[1]

    def picked(mask):
        return plain(take_results(batch, np.flatnonzero(mask)))

    assert of_present_workers(batch, table) is batch
    is_absent = random.random(len(rows)) < 0.1
    rows["worker"] += is_absent
    assert plain(of_present_workers(batch, table)) == picked(~is_absent)
    assert list(map(plain, split_results(batch, is_absent))) == [picked(is_absent), picked(~is_absent)]
    outcomes = random.choice([7, *Code], len(rows)).astype("<u4")
    outcomes[-1] = Code.RETIRED
    unsettled, refused = _results.sort_outcomes(*batch, outcomes)
    assert unsettled == [picked(outcomes == code) for code in (Code.WAIT, Code.AGAIN, Code.RETIRED)]
    is_refused = np.isin(outcomes, [*range(FIRST_CODE, LAST_FAILURE + 1), Code.SECOND_SEAT, Code.SEAT_TAKEN])
    assert [*refused] == rows[is_refused][["key", "worker", "seat"]].tolist()
    assert [*refused.values()] == outcomes[is_refused].tolist()
    told = of.heard.copy()
    known = [f"w{each}" for each in range(size)]
    rows["worker"], untold = rows["connection"], [each for each in rows["connection"] if of.heard[each] < 2]
    zones, names = _results.introduce(table, rows, known, told, 2.0, 9.0)
    assert zones == of.zone[rows["connection"]].tobytes() and (told[untold] == 9).all()
    assert names == {each: f"w{each}" for each in untold}
