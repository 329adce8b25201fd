"""What a gateway puts off when it has much to do, and what it never does."""

import numpy as np
import pytest

from tallyhouse.gateway import _results, lanes, results
from tallyhouse.gateway.crowding import BUSY_S, DIRECT_CONNECTIONS, WORKERS, Crowding
from tallyhouse.gateway.presence import inventories
from tallyhouse.gateway.seating import assignments, news, recounts
from tallyhouse.model.outcome import Code
from tallyhouse.values import BLOB
from tallyhouse.wire import bitmaps
from tallyhouse.wire.mesh import RESULT, TICK_S, FillSeats, Sealed, Terms, round_key
from tests.gateway.bench import NEED, SHARD, Bench


@pytest.fixture
def bench(monkeypatch):
    """Forty workers that pass for thousands."""
    monkeypatch.setattr(news, "GATHER_WORKER_S", 1.0)
    monkeypatch.setattr(news, "WIDE_HOLDS", 10)
    monkeypatch.setattr(news, "WIDE_SEATS", 10)
    monkeypatch.setattr(results, "LEAST_ROWS", 1)
    return Bench(workers=40)


def ask(bench, number, seats, hold_s):
    """Returns the tasks, once they have been acknowledged and reported."""
    key, times = round_key(1, number), [bench.now + later for later in (0, 60, hold_s, 90)]
    terms = Terms(NEED, "job", None, b"\x01", *times)
    bench.update(opened=[key], fills=[FillSeats(key, bitmaps.pack(bitmaps.every(seats)), terms)])
    bench.run(0.5)
    held = ((slot, task) for slot, core in bench.workers.items() for task in core.tasks.values())
    return {slot: task for slot, task in held if task.round == number}


def silence(bench, slots):
    bench.frozen |= set(slots)
    while bench.gateway.roster.live[list(slots)].any():
        bench.run(0.01)
    bench.run(0.05)


@pytest.mark.parametrize(("hold_s", "running"), [(0, 14), (30, 15)])
def test_a_wide_round_hears_of_a_loss_at_once_only_if_it_may_close(bench, hold_s, running):
    first, *_ = ask(bench, 1, 15, hold_s)
    bench.run(0.2)
    bench.fail_over(1)  # which has it described just now
    bench.run(0.05)
    bench.gateway.connections.close(first)
    del bench.workers[first]
    bench.run(0.05)
    assert len(bench.seats(1, "running")) == running
    bench.run(news.FAR_GATHERS * news.GATHER_S)
    assert len(bench.seats(1, "running")) == 14


def test_a_wide_round_that_is_far_from_closing_hears_at_once_of_a_great_loss(bench):
    tasks = ask(bench, 1, 15, 30)
    silence(bench, list(tasks)[:12])
    assert len(bench.seats(1, "running")) == 3


def test_a_seat_that_is_owed_again_is_never_put_off(bench):
    first, *_ = ask(bench, 1, 15, 30)
    silence(bench, [first])
    while len(bench.seats(1, "running")) == 15:
        bench.run(0.01)
    bench.frozen.clear()
    bench.run(0.05)
    assert len(bench.seats(1, "running")) == 15


def test_a_silence_is_spared_until_its_round_may_close_so_its_end_is_no_news(bench):
    first, second, third, *_ = ask(bench, 1, 15, 3.0)
    silence(bench, [first])
    while len(bench.seats(1, "running")) == 15:
        bench.run(0.01)
    silence(bench, [second, third])
    bench.frozen.remove(first)
    bench.run(0.02)
    assert len(bench.seats(1, "running")) == 15
    bench.rounds = {}
    bench.frozen.remove(second)
    bench.run(0.02)
    assert not bench.rounds
    bench.run(bench.gateway.sessions[SHARD].assignments.get(round_key(1, 1)).may_close_at - bench.now)
    assert len(bench.seats(1, "running")) == 14


@pytest.mark.parametrize(("outcome", "running"), [(1, 15), (Code.WAIT, 14)])
def test_the_loss_of_a_worker_whose_seat_has_a_receipt_can_wait(bench, outcome, running):
    (first, task), *_ = ask(bench, 1, 15, 0).items()
    row = round_key(1, 1), bench.gateway.roster.worker[first], 0, task.seat, 1, first
    bench.gateway.sessions[SHARD].results.add((np.array([row], RESULT), []))
    bench.run(0.02)
    bench.update(outcomes=[outcome.to_bytes(4, "little")])
    bench.gateway.connections.close(first)
    del bench.workers[first]
    bench.run(0.05)
    assert len(bench.seats(1, "running")) == running


def test_workers_that_hang_up_after_their_silence_are_not_another_great_loss(bench):
    gone = list(ask(bench, 1, 15, 30))[:12]
    silence(bench, gone)
    bench.rounds = {}
    bench.gateway.connections.close_all(gone)
    for slot in gone:
        del bench.workers[slot]
    bench.run(0.1)
    assert not bench.rounds
    bench.run(news.FAR_GATHERS * news.GATHER_S)
    assert len(bench.seats(1, "absent")) == 12


@pytest.mark.parametrize(("first", "is_wide"), [(0, False), (1000, True)])
def test_a_small_part_of_a_wide_round_is_wide(bench, monkeypatch, first, is_wide):
    monkeypatch.setattr(news, "WIDE_SEATS", 200)
    bench.update(opened=[round_key(1, 1)], fills=[fill(bench, 1, range(first, first + 15))])
    bench.run(0.1)
    assert bench.gateway.sessions[SHARD].assignments.get(round_key(1, 1)).is_wide == is_wide


def fill(bench, number, seats):
    terms = Terms(NEED, "job", None, b"\x01", *(bench.now + later for later in (0, 10 * number, 0, 90)))
    return FillSeats(round_key(1, number), bitmaps.pack(bitmaps.of_numbers(np.array(seats))), terms)


@pytest.mark.parametrize("last", [range(70, 73), [70, 72, 75]])
def test_rounds_of_unequal_size_that_come_together_share_workers(last):
    bench, dealt = Bench(workers=0), {1: range(5), 2: range(20, 29), 3: last}
    for slot in range(1, 21):
        bench.join(slot, zone=f"z{slot % 3}")
    bench.run(0.1)
    began, fills = bench.now, [fill(bench, *each) for each in dealt.items()]
    bench.update(opened=[each.key for each in fills], fills=fills)
    bench.run(0.6)
    held = [(slot, task) for slot, core in bench.workers.items() for task in core.tasks.values()]
    assert len({slot for slot, _ in held}) == 9
    for number, seats in dealt.items():
        zones = {task.seat: f"z{slot % 3}" for slot, task in held if task.round == number}
        assert (
            sorted(zones) == bench.seats(number, "running") == bench.seats(number, "reached") == list(seats)
        )
        told = bench.rounds[number].zones.items()
        assert {seat: zone for zone, some in told for seat in bitmaps.numbers(bitmaps.unpack(some))} == zones
    roster = bench.gateway.roster
    for slot in {slot for slot, _ in held}:
        rounds = [task.round for task in bench.workers[slot].tasks.values()]
        assert roster.given[slot] == len(set(rounds)) == len(rounds)
        assert roster.busy_until[slot] == pytest.approx(began + 10 * max(rounds))


def test_seats_of_sealed_rounds_that_a_returner_brings_hold_nothing_back(monkeypatch):
    monkeypatch.setattr(assignments, "GATHER_WORKERS", 1)
    bench = Bench()
    bench.ask(1, 3)
    bench.update(sealed=[Sealed(round_key(1, 1))])
    returner, came = bench.workers.pop(1), bench.now
    bench.gateway.connections.close(1)
    bench.join(4, returner)
    bench.run(assignments.GATHER_S - 0.05)
    assert bench.gateway.sessions[SHARD]._joining_since > came


def test_gathering_seats_hold_graces_back_only_to_when_their_own_worker_came(monkeypatch):
    monkeypatch.setattr(assignments, "GATHER_WORKERS", 1)
    monkeypatch.setattr(assignments.SeatAssignments, "note_time", lambda *_: None)
    bench = Bench()
    bench.ask(1, 3)
    for old, new in (1, 4), (2, 5):
        returner, came = bench.workers.pop(old), bench.now
        bench.gateway.connections.close(old)
        bench.join(new, returner)
        bench.frozen.add(4)  # between its hello and its inventory
        bench.run(0.2)
    assert bench.gateway.connections.inventories.oldest < came
    assert came <= bench.gateway.sessions[SHARD].assignments.joining_since < bench.now


@pytest.mark.parametrize("jobs", [1, 40, 5000])
def test_rows_are_picked_by_their_rounds_with_one_question_for_each(jobs):
    rows, asked = np.zeros(9000, RESULT), []
    rows["key"] = np.random.default_rng(jobs).integers(0, jobs, len(rows)) << 32 | 1
    picked = lanes.of_rounds(rows, lambda key: asked.append(key) or key % 3 == 0)
    assert (picked == (rows["key"] % 3 == 0)).all()
    assert sorted(asked) == np.unique(rows["key"]).tolist()


def test_a_round_with_few_workers_to_spare_is_not_wide(bench):
    first, *_ = ask(bench, 1, 21, 30)
    bench.gateway.connections.close(first)
    del bench.workers[first]
    bench.run(news.GATHER_S + 0.05)
    assert len(bench.seats(1, "running")) == 20


def test_results_that_can_close_no_round_wait_for_their_lane_and_others_do_not(bench):
    far, near = ask(bench, 1, 15, 30), ask(bench, 2, 15, 0)
    queue = bench.gateway.sessions[SHARD].results
    rows = np.zeros(2, RESULT)
    rows["key"], rows["kind"] = [round_key(1, 1), round_key(1, 2)], 1
    rows["connection"] = min(far), min(near)
    rows["worker"] = bench.gateway.roster.worker[rows["connection"]]
    sent = []
    for _ in range(2 * lanes.LANES):
        queue.add((rows.copy(), []))
        bench.update(tick=bench.now + 0.01)
        bench.run(0.01)
        sent.append((np.concatenate(bench.rows)["key"] & 0xFFFF).tolist())
        bench.update(outcomes=[bytes(4 * len(each)) for each in bench.rows])
        bench.rows = []
    assert all(each.count(2) == 1 for each in sent)
    assert sum(1 in each for each in sent) == 2
    bench.update()  # the shard has stopped ticking
    bench.run(0.01)
    assert sum(each.count(1) for each in sent) + sum(map(len, bench.rows)) == 2 * lanes.LANES


@pytest.mark.parametrize("seed", range(30))
def test_sorting_into_lanes_keeps_every_row_in_order_and_a_job_in_one_lane(seed):
    random = np.random.default_rng(seed)
    rows = np.zeros(random.integers(0, 9000), RESULT)
    rows["key"] = random.integers(1, 3000, len(rows)) << 32 | random.integers(1, 3, len(rows))
    rows["word"], rows["kind"] = np.arange(len(rows)), random.choice([1, 1, 2, BLOB], len(rows))
    keys, blobs = rows["key"].tolist(), [b""] * np.count_nonzero(rows["kind"] == BLOB)
    rows["word"][rows["kind"] == BLOB] = np.arange(len(blobs))
    open_rounds, distant = set(keys[::2]), set(keys[::3])
    urgent, *parts = (
        np.frombuffer(each, RESULT)
        for each, _ in _results.sort_into_lanes(rows, blobs, open_rounds, distant, 5)
    )
    is_urgent = np.isin(rows["key"], np.array(list(open_rounds - distant), "u8")) | (rows["kind"] >= BLOB)
    assert urgent.tobytes() == rows[is_urgent].tobytes()
    assert np.sort(np.concatenate(parts), order="word").tobytes() == rows[~is_urgent].tobytes()
    lane_of = {}
    for place, part in enumerate(parts):
        assert (np.diff(part["word"].astype(int)) > 0).all()
        for key in part["key"].tolist():
            assert (key in open_rounds) == (place < 5)
            assert lane_of.setdefault(key >> 32, place % 5) == place % 5


def test_a_ticking_gateway_rests_until_the_tick_unless_a_task_is_due(bench):
    ask(bench, 1, 15, 30)
    assert bench.gateway.rest_until(bench.now) is None
    bench.update(tick=bench.now + TICK_S)
    assert bench.gateway.rest_until(bench.now) == pytest.approx(bench.now + TICK_S)
    terms = Terms(NEED, "job", None, b"\x01", bench.now, *[bench.now + 2] * 3)
    order = FillSeats(round_key(1, 2), b"\x01", terms)
    bench.update(tick=bench.now + TICK_S, opened=[order.key], fills=[order])
    assert bench.gateway.rest_until(bench.now) is None


def test_a_new_leader_does_not_wait_for_the_last_ones_tick(bench):
    ask(bench, 1, 15, 30)
    bench.update(tick=bench.now + TICK_S)
    bench.fail_over(1)
    assert bench.gateway.rest_until(bench.now) is None


def test_an_ample_supply_is_counted_seldom_but_at_once_for_a_worker_that_returns(monkeypatch):
    monkeypatch.setattr(recounts, "AMPLE_WORKERS", 2)
    monkeypatch.setattr(recounts, "AMPLE_REST_S", 5.0)
    bench = Bench(workers=4, slots=100)

    def counted():
        return bench.gateway._supply.supplies[NEED][NEED].able

    bench.join(5, slots=100)
    bench.run(0.2)
    assert counted() == 4
    returner = bench.workers.pop(1)
    bench.gateway.connections.close(1)
    bench.join(6, returner)
    bench.run(0.1)
    assert counted() == 5


def test_a_node_asks_for_more_gateways_for_a_crowd_or_for_lasting_work_but_not_for_a_burst():
    assert Crowding().is_crowded(DIRECT_CONNECTIONS, DIRECT_CONNECTIONS, 0, 0)
    assert Crowding().is_crowded(0, WORKERS, 0, 0)
    crowding = Crowding()
    assert not crowding.is_crowded(10, 9000, 50, 0)
    assert not crowding.is_crowded(10, 9000, 51, 1)
    assert not crowding.is_crowded(10, 9000, 51.5, BUSY_S)
    assert crowding.is_crowded(10, 9000, 51.5 + BUSY_S, 2 * BUSY_S)


@pytest.mark.parametrize(("patience", "is_awaited"), [(0.2, False), (3.0, True)])
def test_a_returner_that_dies_at_its_welcome_holds_back_only_a_patient_shard_for_long(patience, is_awaited):
    bench = Bench()
    bench.ask(1, 3)
    bench.update(patience=patience)
    returner, came = bench.workers.pop(1), bench.now
    bench.gateway.connections.close(1)
    bench.join(4, returner)
    bench.frozen.add(4)
    bench.run(inventories.BRIEF_S - 0.1)
    session = bench.gateway.sessions[SHARD]
    assert session._joining_since <= came
    bench.run(0.3)
    assert (session._joining_since <= came) == is_awaited


@pytest.mark.parametrize(("patience", "is_awaited"), [(0.2, False), (3.0, True)])
def test_so_does_a_machine_that_dies_before_its_hello(patience, is_awaited):
    bench = Bench()
    bench.ask(1, 3)
    bench.update(patience=patience)
    bench.gateway.connections.connect(4, came := bench.now)
    bench.run(0.2)
    session = bench.gateway.sessions[SHARD]
    assert session._joining_since <= came
    bench.run(0.15)
    assert (session._joining_since <= came) == is_awaited


def test_names_are_told_ahead_a_few_at_a_time_and_again_with_their_first_results(bench, monkeypatch):
    monkeypatch.setattr(results, "AHEAD_NAMES", 30)
    queue, roster = bench.gateway.session(SHARD).results, bench.gateway.roster
    assert [len(queue.introduce_others(bench.now)) for _ in range(3)] == [30, 10, 0]
    rows = np.zeros(1, RESULT)
    rows["connection"], rows["worker"] = 1, roster.worker[1]
    assert len(queue.introduce(rows, bench.now)[1]) == 1


@pytest.mark.parametrize("comes_first", [False, True])
@pytest.mark.parametrize(("hold_s", "running"), [(0, 14), (30, 15)])
def test_a_new_leader_says_when_a_round_that_workers_bring_may_close(bench, comes_first, hold_s, running):
    tasks, key, other = ask(bench, 1, 15, 30), round_key(1, 1), Bench(workers=0)
    other.now, other.session = bench.now, (2, 1)

    def move():
        for slot, core in bench.workers.items():
            other.join(slot, core)
        other.run(0.3)

    if comes_first:
        move()
    other.update(start=[key], needs=[NEED], holds=[(key, other.now + hold_s)])
    if not comes_first:
        move()
    other.run(0.1)
    assert len(other.seats(1, "running")) == 15
    other.gateway.connections.close(first := next(iter(tasks)))
    del other.workers[first]
    other.run(0.15)
    assert len(other.seats(1, "running")) == running
    other.run(news.FAR_GATHERS * news.GATHER_S)
    assert len(other.seats(1, "running")) == 14
