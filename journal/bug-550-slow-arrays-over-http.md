# Bug 550: a seal of many small arrays was very slow to read over HTTP

**Found in** the known issues, as what was left of [bug 208](bug-208-slow-large-seal.md).

**Cause.** The native writer of JSON called Python for each array, `Scored`, `Weighted`, and dict that looks like a tag.

**Fix.** `aggregates/json.h` writes them itself, with the same text. An array of one item took 9.4 µs, and takes 0.16, which is 42 s and 0.7 s for the largest result. A `Scored` went from 4.9 µs to 0.23.
Integers past 64 bits still go through Python, at 1.8 µs each, or 10 s for a result that holds nothing else. So do dicts that repeat a key, which no Python worker can send.

**Tests.** `tests/aggregates/test_extensions_as_json.py` gives the writer no Python to fall back on. It replaces the old test's bound of one second, which a crowded machine could miss. `tests/web/test_many_small_arrays.py` reads such a seal.

**Cost.** 50 lines of C.
