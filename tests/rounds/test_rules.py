"""Holds _verdicts.c and _sheet.c to their definitions in Python, batch after batch of generated results."""

import math
import struct
from collections import Counter, defaultdict
from random import Random

import numpy as np
import pytest
from msgspec.msgpack import encode

from tallyhouse.model.outcome import FIRST_CODE, Code
from tallyhouse.rounds.leading.closing import _verdicts, verdict_rules
from tallyhouse.rounds.leading.closing.verdict_rules import Batch, Result, Terms
from tallyhouse.rounds.replicated import _sheet, run_rules
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME
from tallyhouse.values import BLOB, FLOAT, INT
from tallyhouse.wire.mesh import RESULT, round_key
from tallyhouse.wire.worker import ABSTAINED, ERROR, OVERSIZE_TEXTS

JOBS = 1, 2, 2**32 - 1
PASSED = {b"known"}
BOUNDS = [None, (0.0, 10.0), (-1.7e308, 1.7e308), (-math.inf, math.inf)]
NUMBERS = [(FLOAT, struct.pack("<d", real)) for real in (0.0, -0.0, 5.5, 10.0, 10.1, math.inf, math.nan)]
NUMBERS += [(INT, struct.pack("<q", whole)) for whole in (0, 7, 10, 11, -1, 2**63 - 1)]


def judge(origin, blob):
    """Its answer depends on both, so that the C cannot reuse one that it should not."""
    if blob in PASSED:
        return 0
    return [0, 0, 0, 0, Code.WRONG_SHAPE, Code.TOO_LARGE, Code.AGAIN][(origin + sum(blob)) % 7]


def native_round(terms, cells=None, others=None, accepted_runs=b"", sealed=False):
    contents = cells or bytes(terms.fanout * SEAT_OUTCOME.itemsize), dict(others or {}), accepted_runs
    bounds = terms.bounds or (math.nan, math.nan)
    rooms = terms.late_room, terms.blob_room, terms.result_room, terms.growth
    rules = *bounds, terms.rounded_bounds, *rooms, PASSED, terms.seats_each
    return _sheet.RoundResults(contents, sealed, (terms.started, terms.deadline, terms.expires), rules)


class Twins:
    """The same rounds twice, one for each implementation. Few seats and workers make every clash common."""

    def __init__(self, seed):
        self.random, self.clock = Random(seed), 0.0
        self.terms, self.plain, self.native = {}, {}, {}
        self.opened, self.sealed = Counter(), Counter()
        self.workers = [self.random.getrandbits(64) | 1 for _ in range(self.random.choice([3, 30, 600]))]
        self.sent, self.told = [], Counter()

    def open(self, job):
        choice = self.random.choice
        self.opened[job] += 1
        key, started = round_key(job, self.opened[job]), self.clock + choice([0, 0, 0.2])
        times = started, choice([0.5, 3.0]), started + choice([1, 30])
        rooms = choice([0, 2, 500]), choice([41, 400, 10**6]), choice([101, 10**6]), choice([0, 0, 8])
        terms = Terms(choice([1, 8, 9, 40, 700]), *times, choice(BOUNDS), *rooms)
        rounded = (-2.5, -1.5, 10.1, 12.5)[key % 5 :] if terms.bounds else ()
        self.terms[key] = terms._replace(rounded_bounds=rounded, seats_each=(1, 1, 2, 1, 5, 1, 3)[key % 7])
        self.plain[key], self.native[key] = run_rules.RoundResults(), native_round(self.terms[key])

    def seal(self, job):
        self.sealed[job] += 1
        key = round_key(job, self.sealed[job])
        assert self.plain[key].seal() == self.native[key].seal()
        for rounds in self.terms, self.plain, self.native:
            rounds.pop(key - 3, None)

    def restore(self, key):
        """As a snapshot does."""
        old, sealed = self.native[key], self.plain[key].sealed
        self.native[key] = native_round(self.terms[key], old.cells, old.others, old.accepted_runs, sealed)

    def route(self, origin):
        job, number = divmod(origin, 2**32)
        if origin not in self.terms:
            return Code.RETIRED if number <= self.sealed[job] else Code.UNKNOWN
        if number % 4 == 0:
            return Code.OTHER_QUESTION
        return Code.WAIT if self.sealed[job] == self.opened[job] else self.sealed[job] + 1

    def result(self):
        """A report's row and its blob. Some are resends, with the same value or not."""
        random, job = self.random, self.random.choice(JOBS)
        origin = round_key(job, random.randint(max(1, self.sealed[job] - 3), self.opened[job] + 1))
        fanout = self.terms[origin].fanout if origin in self.terms else 1
        seat = (
            random.randrange(fanout) if random.random() < 0.97 else random.choice([fanout, 2**16, 2**32 - 1])
        )
        place = origin, random.choice(self.workers), seat
        if self.sent and random.random() < 0.2:
            place = random.choice(self.sent[-300:])
        self.sent.append(place)
        if random.random() < 0.5:
            kind, word = random.choice(NUMBERS)
            return place, kind, int.from_bytes(word, "little"), None
        kind = random.choice([BLOB] * 12 + [ERROR, ERROR, ABSTAINED, 0])
        blob = random.choice([b"known", b"", b"a", b"b", random.randbytes(random.choice([2, 20, 300]))])
        if random.random() < 0.1:
            blob = (random.choice(OVERSIZE_TEXTS) + b"1")[: random.choice([-2, -1, None])]
        return place, kind, 2**63, blob if kind and random.random() < 0.98 else None

    def report(self, results):
        """Adds to `results`, and returns the same as a gateway sends it."""
        rows, blobs = np.zeros(self.random.choice([0, 1, 10, 150]), RESULT), []
        for row in rows:
            (origin, worker, seat), kind, word, blob = self.result()
            results.append(Result(origin, worker, word, seat, kind, blob))
            row["key"], row["worker"], row["seat"], row["kind"] = origin, worker, seat, kind
            row["word"] = word if blob is None else len(blobs)
            blobs += [] if blob is None else [blob]
        return rows.tobytes(), encode(blobs)

    def step(self):
        random = self.random
        self.clock += random.random() / 3
        for job in JOBS:
            if random.random() < 0.3:
                self.open(job)
            if random.random() < 0.3 and self.sealed[job] < self.opened[job]:
                self.seal(job)
        for key in random.sample(list(self.terms), min(1, len(self.terms))):
            self.restore(key)
        runs = self.decide()
        self.compare_readings(runs)
        before = {
            key: (held.cells, bytes(held.cells), held.accepted_runs) for key, held in self.native.items()
        }
        copies = {key: (bytearray(cells), bytes(view)) for key, (cells, _, view) in before.items()}
        assert run_rules.record(self.plain, runs) == _sheet.record(self.native, runs)
        assert copies == {key: (cells, view) for key, (cells, _, view) in before.items()}  # a snapshot's
        self.compare_rounds()

    def decide(self):
        results = []
        reports = tuple(self.report(results) for _ in range(self.random.randrange(4)))
        sealing = {round_key(job, self.sealed[job] + 1) for job in JOBS if self.random.random() < 0.1}
        known = {JOBS[0]: {key: int(self.route(key)) for key in self.terms if key >> 32 == JOBS[0]}}
        replies, runs, errors = _verdicts.decide(
            self.native, sealing, reports, known, self.route, judge, self.clock
        )
        batch = Batch(self.plain, self.terms, sealing, self.route, judge, self.clock)
        expected = verdict_rules.decide(batch, results)
        assert np.frombuffer(b"".join(replies), "<u4").tolist() == [result.outcome for result in results]
        assert [len(reply) // 4 for reply in replies] == [len(rows) // RESULT.itemsize for rows, _ in reports]
        assert (runs, errors) == expected
        for result in results:
            is_fresh = result.outcome == result.origin % 2**32
            self.told[
                result.outcome if result.outcome >= FIRST_CODE else "fresh" if is_fresh else "late"
            ] += 1
        return runs

    def compare_readings(self, runs):
        wanted = {key: None for key, held in self.plain.items() if not held.sealed}
        assert _sheet.seats_by_outcome(runs, wanted) == run_rules.seats_by_outcome(runs, wanted)
        assert _sheet.rounds_given_blobs(runs) == run_rules.rounds_given_blobs(runs)
        assert _sheet.spans_by_target(runs) == run_rules.spans_by_target(runs)
        assert _sheet.origins(runs) == run_rules.origins(runs)
        for key in wanted:
            some_blobs = self.random.choice([0, 0, 3]), self.random.choice([0, 22, 10**9])
            arguments = key, bytes(self.native[key].accepted_runs), runs, *some_blobs
            assert _sheet.gather(*arguments) == run_rules.gather(*arguments)
        fanouts = {key: len(self.native[key].cells) // SEAT_OUTCOME.itemsize for key in wanted}
        small, room = [key for key in wanted if fanouts[key] < 128], self.random.choice([22, 10**9])
        names = defaultdict(lambda: self.random.choice(["", "é", *"abcdefgh"]))
        for key, found in zip(small, _sheet.gather_whole(self.native, small, runs, names, room), strict=True):
            theirs = bytes(self.native[key].accepted_runs) + runs
            assert found == run_rules.gather_whole(key, fanouts[key], theirs, names, room)

    def compare_rounds(self):
        for key, plain in self.plain.items():
            native, number = self.native[key], key % 2**32
            cells = np.frombuffer(native.cells, SEAT_OUTCOME).tolist()
            assert {seat: cell for seat, cell in enumerate(cells) if cell[1]} == plain.seats
            assert native.others == plain.others
            assert plain.sealed or native.blob_bytes == plain.fresh.blob_bytes + plain.late.blob_bytes
            assert native.accepted_runs == b"".join(map(run_rules.pack_run, plain.accepted_runs))
            assert native.ledger(number) == plain.ledger(number)
            counted = [told.worker for told in plain.seats.values() if run_rules.is_receipt(told.outcome)]
            assert max(Counter(counted).values(), default=0) <= self.terms[key].seats_each
            assert not any(map(run_rules.is_receipt, plain.others.values()))


@pytest.mark.parametrize("first_seed", range(0, 30, 10))
def test_the_c_agrees_with_the_python_on_every_kind_of_outcome(first_seed):
    told = Counter()
    for seed in range(first_seed, first_seed + 10):
        twins = Twins(seed)
        for _ in range(40):
            twins.step()
        told += twins.told
    from_elsewhere = {Code.NOT_A_CHOICE, Code.JOB_CLOSED, Code.LATE_REFUSED, Code.CANCELLED}
    assert {outcome for outcome, count in told.items() if count >= 5} == {
        "fresh",
        "late",
        *Code,
    } - from_elsewhere


def test_a_cut_or_damaged_report_or_run_never_reads_out_of_bounds():
    """It says most under the sanitizers: see `make sanitize`."""
    twins, refused = Twins(0), 0
    for _ in range(10):
        twins.step()
    for _ in range(300):
        rows, blobs = twins.report([])
        report = rows[: twins.random.randint(0, len(rows))], damaged(twins.random, blobs)
        runs = _verdicts.decide(twins.native, set(), (report,), {}, twins.route, judge, twins.clock)[1]
        runs = damaged(twins.random, runs)
        try:
            _sheet.seats_by_outcome(runs, twins.terms)
            for key in twins.terms:
                _sheet.gather(key, b"", runs, 0, 10**9)
            _sheet.record({key: native_round(terms) for key, terms in twins.terms.items()}, runs)
        except (ValueError, KeyError):
            refused += 1
    assert 0 < refused < 300


def damaged(random, data):
    at = random.randint(0, len(data))
    return data[:at] + random.choice([b"", random.randbytes(1) + data[at + 1 :]])
