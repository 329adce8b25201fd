# Bug 3019: an enum with a label was sent as "" or 0

**Found by** an independent model tester of the clients.

**How it showed.** With no fault, a `complete` round had a mean of 0 for 8, and a winner of "" for "pass".

**Cause.** The usual recipe for labels calls `str.__new__(cls)` and then sets `_value_`. The member is then empty as text. `values.py` tested for `str`, `int`, `float`, `dict` and `tuple` before `Enum`.

**Fix.** `values.unwrapped` comes first wherever a user's value is lowered: inputs, results, dicts' keys, pydantic dumps, keys, `meta`, spend, named versions and needs, and an aggregate's parameters. To refuse such enums was the other option, but the manual says that an enum arrives as its value.

**Cost.** A plain float or int takes the same path as before. An enum whose text differs from its value now has another hash, so its key is a `Conflict` until it is replaced.

**Test.** `tests/wire/test_enums.py`.
