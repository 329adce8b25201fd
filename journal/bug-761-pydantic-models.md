# Bug 761: a pydantic model was silently changed, and differed between runs

**Found by** an independent model tester of the clients.

**How it showed.** With a `set[str]`, a driver that was run again got `Conflict` for its own key. Beside a date, bytes arrived as text and an infinity as `None`.

**Cause.** One field that the encoding lacks sent the whole model through its JSON form, which lists a set in the order of its hashes.

**Fix.** Only the parts that have no other form take the JSON one, and sets are sorted.

**Tests.** The last two of `tests/wire/test_models.py`.

**Cost.** Such a model is encoded more than once; not measured. One that was being changed is now another input, so its key needs `replace` once.
