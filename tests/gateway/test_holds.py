"""The native passes over a round's holds, against the same in NumPy."""

from collections import defaultdict
from types import SimpleNamespace

import numpy as np
import pytest

from tallyhouse.gateway.outbox import GIVEN
from tallyhouse.gateway.presence import _scans
from tallyhouse.gateway.presence.leases import CONNECTION_BITS, connections_of
from tallyhouse.gateway.seating import _dealing, _holds
from tallyhouse.gateway.seating.holds import Holds
from tallyhouse.gateway.table import Table
from tallyhouse.wire import bitmaps
from tallyhouse.wire.mesh import RESULT
from tallyhouse.wire.seat_times import DATED
from tallyhouse.wire.worker import HELD


def random_table(random, size):
    """With its columns by name. Each has few values, so that they often tie."""
    table = Table(size)
    columns = SimpleNamespace(**{name: table.column(name) for name in _scans.COLUMNS})
    for column in vars(columns).values():
        column[:] = random.integers(0, 2 if column.dtype == bool else 5, size)
    columns.given[:] = random.choice([0, 65_530, 1 << 33], size) + random.integers(0, 12, size)
    for count in columns.received, columns.done:  # it wraps, and a worker may overstate it
        count[:] = (columns.given - random.integers(-1, 6, size)).astype("u2")
    columns.capacity[:] = random.choice([1, 2, 4, 1000], size)
    return table, columns


def by_number(seats, numbers):
    return {number: bitmaps.of_numbers(seats[numbers == number]) for number in sorted(set(numbers.tolist()))}


def unpacked(sets):
    return {number: bitmaps.unpack(seats) for number, seats in dict(sets).items()}


@pytest.fixture(params=range(100))
def case(request):
    random = np.random.default_rng(request.param)
    size, count = int(random.integers(1, 40)), int(random.integers(0, 60))
    table, of = random_table(random, size)

    def leases_of(connections):
        serials = random.integers(0, 3, len(connections))
        return np.where(serials > 0, serials << CONNECTION_BITS | connections, 0)

    of.lease[:] = leases_of(np.arange(size))
    of.live_lease[:] = np.where(of.live & ~of.is_behind & (of.lease != 0), of.lease, -1)
    of.missed_since[:] = random.choice([-1.5, 2.25, 7.0, np.inf], size)
    leases = leases_of(random.integers(0, size, count))
    at = connections_of(leases)
    holds = Holds(
        workers=random.integers(1, 30, count),
        leases=leases,
        seats=random.integers(0, random.choice([9, 65_000]), count),
        attempts=random.choice([0, 0, 0, 1, 63], count),
        tasks=of.given[at] - random.integers(0, 8, count),
    )
    some = random.bytes(random.choice([0, 1, 9000]))
    is_open, is_among = (
        (of.lease[at] == leases) & (leases != 0),
        bitmaps.contains(bitmaps.unpack(some), holds.seats),
    )
    return SimpleNamespace(**locals())


def test_holds_are_sorted_out_by_their_leases(case):
    of, at, (_, leases, seats, attempts, tasks), rows = case.of, case.at, case.holds, case.holds.packed()
    is_live, is_behind = of.live_lease[at] == leases, of.is_behind[at]
    reached = case.is_open & (tasks <= (of.given - ((of.given - of.received) & 0xFFFF))[at]) & ~case.is_among
    spared, answered = case.random.bytes(9000), case.random.bytes(9000)
    is_spared, is_answered = (bitmaps.contains(bitmaps.unpack(each), seats) for each in (spared, answered))
    has_lost = (~is_live & (leases != 0) & is_spared & ~is_answered).any()
    assert _holds.has_lost(case.table, rows, spared, answered) == has_lost
    runs = is_live | case.is_open & ~is_behind & is_spared
    unheard = case.is_open & ~runs & ~is_behind
    missed = case.is_open & is_behind & np.isfinite(of.missed_since[at])
    running, *sets, dated, awaited, has_unleased = _holds.sort_out(
        case.table, rows, case.some, spared, answered
    )
    assert awaited == leases[case.is_open & ~runs & ~is_answered].tobytes()
    assert running == bitmaps.pack(bitmaps.of_numbers(seats[runs]))
    assert list(map(unpacked, sets)) == [
        by_number(seats[reached], attempts[reached]),
        by_number(seats[unheard], attempts[unheard]),
    ]
    assert np.frombuffer(dated, DATED).tolist() == list(
        zip(seats[missed], of.missed_since[at][missed], strict=True)
    )
    assert has_unleased == (not case.is_open.all())
    others = tuple(case.random.integers(0, case.size, 4).tolist())
    seated = of.was_able[list({*at[is_live].tolist(), *others})].sum()
    assert _holds.count_able(case.table, rows, others, of.was_able) == seated


def test_a_worker_that_has_had_a_seat_keeps_one_hold(case):
    closings = {
        lease: (case.of.given[connections_of(lease)] - 3.0, lease / 8, lease % 3)
        for lease in case.leases[::2].tolist()
    }
    here, closed, ended = {worker: worker + 100 for worker in range(1, 30, 2)}, defaultdict(list), {}
    for row in np.flatnonzero(~case.is_open):
        worker, lease, seat, attempt, task = map(int, case.holds.take(row))
        had_until, since, how = closings.get(lease, (-1, 0.5, "forgotten"))
        if lease:
            closed[attempt, bool(task <= had_until), how].append((seat, since))
        if not lease or task <= had_until:
            ended[worker] = row
    finished = {
        worker: row for worker, row in ended.items() if worker not in case.holds.workers[case.is_open]
    }
    kept = np.array(sorted([*np.flatnonzero(case.is_open), *finished.values()]), int)
    rows, sets, loose, ids = _holds.close(
        case.table, case.holds.packed(), closings, (-1, 0.5, "forgotten"), here, True
    )
    assert rows == case.holds._replace(leases=case.leases * case.is_open).take(kept).packed()
    assert {kind: np.frombuffer(dated, DATED).tolist() for kind, dated in sets.items()} == closed
    assert list(loose) == [here[worker] for worker in ended if worker in here]
    assert np.frombuffer(ids, "i8").tolist() == [worker for worker in finished if worker in here]


def test_holders_of_some_seats_are_found_and_noted_as_stragglers(case):
    of, rows, is_found = case.of, case.holds.packed(), case.is_open & case.is_among
    theirs, is_theirs = case.at[is_found], np.isin(np.arange(case.size), case.at[is_found])
    assert _holds.holders(case.table, rows, case.some) == (
        theirs.tobytes(),
        case.holds.seats[is_found].tobytes(),
    )
    straggling = np.maximum(of.straggling_until, 2.0 * is_theirs)
    busy = np.where(is_theirs & (of.busy_until < 3), 0.5, of.busy_until)
    _holds.outlast(case.table, rows, case.some, 2.0, 3.0, 0.5)
    assert (of.straggling_until == straggling).all() and (of.busy_until == busy).all()


def test_holders_are_named_and_their_last_frames_found(case):
    named = case.holds.named(case.is_among & (case.holds.attempts == 1))
    assert _holds.name(case.holds.packed(), 1, case.some) == named
    frames = np.maximum(case.of.heard, case.of.reached_at)[case.at]
    assert _holds.last_frame(case.table, case.leases.tobytes()) == frames.max(initial=-np.inf)


def test_holds_are_joined_grouped_found_and_ended(case):
    holds, parts = case.holds, [case.holds.take(slice(at, at + 9)) for at in range(0, 63, 9)]
    assert _holds.join(parts[0].packed(), parts[1].packed()) == holds.take(slice(18)).packed()
    zones = case.random.integers(0, case.random.choice([1, 3, 256]), case.count).astype("u1")
    groups = _holds.group(holds.packed(), zones.tobytes())
    assert list(map(unpacked, groups)) == [by_number(holds.seats, each) for each in (holds.attempts, zones)]
    wanted = set(case.leases_of(case.random.integers(0, case.size, 3)).tolist())
    found = [place for place, part in enumerate(parts) if wanted & set(part.leases.tolist())]
    assert _holds.find_any([part.packed() for part in parts], wanted) == found
    for worker, seat in [*zip(holds.workers.tolist(), holds.seats.tolist(), strict=True), (99, 0)]:
        rows, is_theirs = holds.packed(), (holds.workers == worker) & (holds.seats == seat)
        assert _holds.end(rows, worker, seat) == (holds.leases[is_theirs].any() if is_theirs.any() else None)
        assert rows == holds._replace(leases=holds.leases * ~is_theirs).packed()


def test_the_next_workers_in_the_ring_are_given_the_first_seats(case):
    of, ring, first = case.of, case.random.permutation(case.size).astype("u2"), case.count % (case.size + 1)
    turns, count = _dealing.find_turns(ring, first, of.live, of.ready)
    turns, order = np.frombuffer(turns, "i8", count), np.roll(ring, -first)
    assert turns.tolist() == order[(of.live & of.ready)[order]].tolist()
    busy = (of.given.astype("u2") - of.done).view("i2")[turns]
    free, given = of.capacity[turns].astype(int) - busy, of.given[turns] + 2
    busy_until, available = np.maximum(of.busy_until[turns] * (busy != 0), 2.5), np.ones(case.size, bool)
    assert _dealing.fewest_slots(case.table, turns) == free.min(initial=2**31 - 1)
    _dealing.count_tasks(case.table, turns, 2, 2.5, available)
    assert (of.busy_until[turns] == busy_until).all() and (available[turns] == (free > 2)).all()
    seats, attempts = np.arange(5, 900, 7), np.arange(count) % 3
    rows, zones, tasks = _dealing.make(
        case.table, turns, bitmaps.pack(bitmaps.of_numbers(seats)), attempts, 4
    )
    assert (
        rows == Holds(of.worker[turns].view("i8"), of.lease[turns], seats[:count], attempts, given).packed()
    )
    assert zones == of.zone[turns].tobytes()
    assert np.frombuffer(tasks, GIVEN).tolist() == [
        (*row[:2], 4, row[2]) for row in zip(seats, attempts, turns, strict=False)
    ]


def test_no_worker_is_picked_for_a_second_seat(case):
    turns, rows, workers = case.random.permutation(case.size), case.holds.packed(), case.holds.workers
    case.of.worker[:] = np.arange(case.size) + 15
    places = np.flatnonzero((case.of.live & ~np.isin(case.of.worker, workers))[turns])
    for wanted in 0, 3, 100:
        assert _dealing.pick(case.table, rows, turns, case.of.live, wanted) == places[:wanted].tobytes()
    assert (
        _dealing.find_strangers(rows, np.tile(np.arange(50), 2))
        == np.setdiff1d(np.arange(50), workers).tobytes()
    )


def test_brought_seats_become_one_hold_each_in_their_rounds(case):
    of, random, rows = case.of, case.random, np.zeros(200, RESULT)
    of.lease[:] = 1 << CONNECTION_BITS | np.arange(case.size)
    for name, top in ("key", 4), ("seat", 9), ("connection", case.size), ("word", 12_000):
        rows[name] = random.integers(0, top, len(rows))
    rows["worker"], rows["kind"] = np.arange(len(rows)), random.choice([1, HELD], len(rows))
    is_wanted, busy_until, expected = random.random(len(rows)) < 0.8, of.busy_until.copy(), defaultdict(dict)
    for key, worker, word, seat, kind, at in rows[is_wanted].tolist():
        due = 1 + min(word / 1000, 10) * (kind == HELD)
        busy_until[at] = max(busy_until[at], due)
        expected[key][at, seat] = worker, of.lease[at], seat, 7, of.given[at], of.zone[at], due * (due > 1)
    rounds = _dealing.sort_brought(_dealing.note_brought(case.table, rows, is_wanted, of.given, 1.0, 10.0), 7)
    assert (of.busy_until == busy_until).all() and [key for key, *_ in rounds] == list(expected)
    known = set(zip(case.leases, case.holds.seats, strict=True))
    for key, *found in rounds:
        *columns, zones, dues = map(
            np.array, zip(*(row for _, row in sorted(expected[key].items())), strict=True)
        )
        holds = Holds(*columns)
        assert found == [dues.max(), holds.packed(), zones.tobytes()]
        is_new = np.array([name not in known for name in zip(holds.leases, holds.seats, strict=True)])
        assert _dealing.find_new(*found[1:], case.holds.packed()) == (
            holds.take(is_new).packed(),
            zones[is_new].tobytes(),
        )


@pytest.mark.parametrize(("rounds", "seats"), [(2, 1), (2, 2), (3000, 1)])
def test_a_seat_that_is_brought_twice_is_one_hold_however_wide_or_many_the_rounds(rounds, seats):
    table, rows, random = Table(100), np.zeros(5000, RESULT), np.random.default_rng(0)
    table.column("lease")[:] = 1 << CONNECTION_BITS | np.arange(100)
    for name, top in ("key", rounds), ("seat", seats), ("connection", 100), ("worker", 1 << 60):
        rows[name] = random.integers(0, top, len(rows))
    brought = _dealing.note_brought(table, rows, np.ones(len(rows), bool), np.zeros(100, "i8"), 1.0, 10.0)
    found = [
        (key, worker)
        for key, _, holds, zones in _dealing.sort_brought(brought, 0)
        for worker in np.frombuffer(holds, "i8", len(zones)).tolist()
    ]
    last = {(key, seat, at): (key, worker) for key, worker, _, seat, _, at in rows.tolist()}
    assert sorted(found) == sorted(last.values())


def test_what_is_not_a_table_or_is_past_a_column_is_refused():
    table, far = Table(2), np.array([70])
    with pytest.raises(ValueError, match="not a table"):
        _dealing.fewest_slots(bytearray(8), far)
    with pytest.raises(ValueError, match="too many rows"):
        _scans.has_direct(table, 1 << 17)
    with pytest.raises(ValueError, match="needs"):
        _dealing.count_tasks(table, far, 1, 0.0, np.ones(2, bool))
    with pytest.raises(ValueError, match="needs"):
        _dealing.make(table, far, b"", b"", 0)
