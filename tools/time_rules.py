"""Times the rules for single results in C and in Python, on one shard's share of the storm.

python tools/time_rules.py
"""

import math
import time
from collections import Counter
from random import Random

import numpy as np

from tallyhouse.rounds.leading.closing import _verdicts, verdict_rules
from tallyhouse.rounds.replicated import _sheet, run_rules
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME
from tallyhouse.values import FLOAT
from tallyhouse.wire.mesh import RESULT, round_key

ROUNDS, FANOUT, ENTRIES = 80, 2000, 30  # so an entry has 5,333 results
TERMS = verdict_rules.Terms(FANOUT, 0.0, 2.0, 32.0, (0.0, 1.0), FANOUT, 2**26, 2**22, 0)
RULES = 0.0, 1.0, (), FANOUT, 2**26, 2**22, 0, set()

keys = [round_key(job, 1) for job in range(1, ROUNDS + 1)]
random, spent = Random(0), Counter()
rows = np.zeros(ROUNDS * FANOUT, RESULT)
rows["key"], rows["seat"], rows["kind"] = np.repeat(keys, FANOUT), np.tile(range(FANOUT), ROUNDS), FLOAT
rows["worker"] = [2**40 + worker for _ in keys for worker in random.sample(range(40_000), FANOUT)]
np.random.default_rng(0).shuffle(rows)
empty = bytes(FANOUT * SEAT_OUTCOME.itemsize), {}, b""
native = {key: _sheet.RoundResults(empty, False, (0.0, 2.0, 32.0), RULES) for key in keys}
plain = {key: run_rules.RoundResults() for key in keys}
batch = verdict_rules.Batch(plain, dict.fromkeys(keys, TERMS), set(), math.floor, max, 1.0)


def timed(name, work, *arguments):
    began = time.perf_counter()
    answer = work(*arguments)
    spent[name] += time.perf_counter() - began
    return answer


def decide_in_python(some):
    columns = some[["key", "worker", "word", "seat", "kind"]].tolist()
    return verdict_rules.decide(batch, [verdict_rules.Result(*row, None) for row in columns])


for some in np.array_split(rows, ENTRIES):
    reports = ((some.tobytes(), b""),)
    runs = timed("decide, C", _verdicts.decide, native, set(), reports, {}, math.floor, max, 1.0)[1]
    assert timed("decide, Python", decide_in_python, some)[0] == runs
    timed("record, C", _sheet.record, native, runs)
    timed("record, Python", run_rules.record, plain, runs)
for key in keys:
    arguments = key, bytes(native[key].accepted_runs), b"", 0, 0
    assert timed("gather, C", _sheet.gather, *arguments) == timed(
        "gather, Python", run_rules.gather, *arguments
    )
for name, seconds in spent.items():
    print(f"{name:<16}{seconds / len(rows) * 1e9:8,.0f} ns a result")
