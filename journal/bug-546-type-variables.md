# Bug 546: on Python 3.12 and later, a `TypeVar` stopped an isolated worker from starting

**Found by** an independent model tester.

**How it showed.** The worker raised `Invalid`, and said that a `TypeVar` cannot be pickled.

**Cause.** `renewal.refuse_handle` took a class's `__dictoffset__` to mean that its objects have a `__dict__`. Since 3.12 a `TypeVar` has the one without the other.

**Fix.** An object with no such attribute holds no handle. A script's `ParamSpec`, `TypeVarTuple`, `NewType` and `type` alias, which pickle looks for by name, are now made anew too.

**Tests.** "type variables" and "type parameters" in `tests/worker/programs/script.txt`, which `make test-newest` runs.

**Cost.** None.
