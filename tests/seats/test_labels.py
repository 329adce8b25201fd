"""Properties of the one function that labels seats, and of the table that gives it evidence."""

from random import Random

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tallyhouse.rounds.leading.open_rounds import OpenRounds
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tallyhouse.rounds.leading.seating.labels import Evidence, label
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Queued, Round, SeatLog
from tallyhouse.wire import bitmaps
from tallyhouse.wire.mesh import Absence, Dates, Progress, Report, RoundSeats
from tallyhouse.wire.seat_times import DATED
from tests.rounds.bench import spec_of

FANOUT = 12
ALL = bitmaps.every(FANOUT)
seats = st.integers(0, ALL)
evidence = st.builds(
    Evidence,
    st.just(ALL),
    *[seats] * 9,
    st.integers(0, 14),
    st.integers(-2, 14),
    seats,
    barred=st.just(0) | seats,
)
evidence = evidence.map(lambda each: each._replace(taken=each.taken & each.offered))
quick = settings(max_examples=300, derandomize=True, deadline=None)


@quick
@given(evidence)
def test_each_seat_has_exactly_one_label(evidence):
    labels = label(evidence)
    assert sum(labels) == ALL and sum(seats.bit_count() for seats in labels) == FANOUT


@quick
@given(evidence)
def test_a_seat_leaves_the_base_only_on_evidence(evidence):
    labels = label(evidence)
    assert not (labels.silent | labels.unoffered) & (evidence.running | evidence.doubted | evidence.failed)
    assert not labels.silent & ~evidence.offered and not labels.failed & ~evidence.failed
    assert labels.waiting.bit_count() <= evidence.candidates
    assert not labels.unoffered & ~evidence.barred or labels.waiting.bit_count() == evidence.candidates
    assert not labels.waiting & evidence.barred


@quick
@given(st.integers(0, 1 << 300), st.integers(-1, 200))
def test_the_lowest_seats_are_the_first_in_order(seats, count):
    numbers = bitmaps.numbers(seats)
    assert bitmaps.of_numbers(numbers) == bitmaps.unpack(bitmaps.pack(seats)) == seats
    assert (bitmaps.contains(seats, np.arange(-1, 400)).nonzero()[0] - 1).tolist() == numbers.tolist()
    assert bitmaps.numbers(bitmaps.lowest(seats, count)).tolist() == numbers[: max(0, count)].tolist()


def few(random):
    return random.randint(0, ALL) & random.randint(0, ALL)


def random_log(random):
    """Each seat is in attempt 0, 1 or 2, and some of the earlier attempts were handed back."""
    past_first = random.randint(0, ALL)
    numbers, retried = [past_first, past_first & few(random)], past_first & random.randint(0, ALL)
    return SeatLog(numbers=list(map(bitmaps.pack, numbers)), retries=[bitmaps.pack(retried)])


AT_TEN = Dates(np.array([(seat, 10.0) for seat in range(FANOUT)], DATED).tobytes())


def random_states(random):
    """What one gateway says of a round in turn. What it knows of each attempt only grows."""
    attempts, zone = [[0] * 4 for _ in range(3)], random.choice("xy")
    for _ in range(random.randint(1, 5)):
        for sets in attempts:
            sets[0] |= few(random)
            sets[1:] = [seats | sets[0] & few(random) for seats in sets[1:]]
        sent = bitmaps.union(sets[0] for sets in attempts)
        yield RoundSeats(
            key=1,
            waiting=bitmaps.pack(few(random) & ~sent),
            running=bitmaps.pack(few(random) & sent),
            zones={zone: bitmaps.pack(sent)},
            progress=[Progress(number, *map(bitmaps.pack, sets)) for number, sets in enumerate(attempts)],
            absences=[Absence(AT_TEN, random.random() < 0.5, bitmaps.pack(few(random) & sent))],
        )


def labels_after(deliveries, states, known_at, log):
    """Reports arrive in this order. A gateway whose session is replaced says its last state again."""
    rounds = OpenRounds(machine := Machine(), 0.0)
    machine.open[1] = Round(1, spec_of(fanout=FANOUT), Queued(b"", None, b""), b"", 0.0, 0, 0)
    table = rounds.add(machine.open[1], float("inf")).seats
    table.attempts.restore(log)
    sessions = Sessions(1, rounds, Surroundings(lambda name: False, nodes=3), False, 10.0)
    sessions.attach(states, 10.0)
    first = {name: sessions[name].id for name in states}
    for name, index in deliveries:
        report = Report(first[name], index + 1, known_at[name], 100.0, rounds=[states[name][index]])
        sessions.hear(sessions[name], report, 10.5)
    for name in states:
        if sessions[name].id != first[name]:
            report = Report(sessions[name].id, 1, known_at[name], 100.0, rounds=states[name][-1:])
            sessions.hear(sessions[name], report, 10.5)
    sessions.judge(float("inf"), 10.5)
    outlooks = sessions.outlook, sessions.outlook._replace(horizon=20, greeted=20)
    at_once, settled = (label(table.evidence(outlook)._replace(candidates=3)) for outlook in outlooks)
    return at_once, settled, table.zones()


@pytest.mark.parametrize("seed", range(200))
def test_any_order_or_repeat_of_the_same_reports_gives_the_same_labels_and_zones(seed):
    random = Random(seed)
    states = {(0, node): list(random_states(random)) for node in "abc"}
    known_at = {name: random.choice([10.1, 10.3, 10.5]) for name in states}
    log = random_log(random)
    in_order = [(name, index) for name in states for index in range(len(states[name]))]
    at_once, settled, zones = labels_after(in_order, states, known_at, log)

    # Gateways' reports interleave in any way, and any may come again at any later time.
    turns = random.sample([name for name, _ in in_order], len(in_order))
    interleaved = [(name, turns[:at].count(name)) for at, name in enumerate(turns)]
    for _ in range(5):
        at = random.randrange(len(interleaved))
        interleaved.insert(random.randint(at + 1, len(interleaved)), interleaved[at])
    assert labels_after(interleaved, states, known_at, log) == (at_once, settled, zones)

    # A report out of its turn costs a new session, and so a grace, but the labels end the same.
    shuffled = random.sample(interleaved, len(interleaved))
    assert labels_after(shuffled, states, known_at, log)[1:] == (settled, zones)
