# Bounds in a value's own type

**Problem.** Ten workers clipped a float32 update to the job's own bounds of 0.1. As a float64 that is 0.10000000149, so the four at the bound were refused, and a `complete` mean was 0.020 for 0.052 (bug 1304).

An array carries its type, and is now compared in it. A scalar, a dict's field and a list's item do not: they travel as float64.

| For those | Verdict |
| --- | --- |
| Send the type | It needs a change of the worker protocol, and still misses `.item()`, `.tolist()`, command workers and old workers. Not built. |
| Send a float32's shortest decimal | It changes values and the hashes of inputs, and fails for a bound such as pi. |
| Widen the bounds to their roundings | It lets in every float64 between, up to 0.05% past the bound. |
| Also take exactly the rounded bounds | `lo=1e-9` would take 0.0, and `hi=0.9999` would take 1.0, which such bounds are there to refuse. |
| The same, unless the rounded bound is whole, or has the same shortest digits in float64 | Chosen. |

So a bare float16 that was clipped to 0.9999 is 1.0, and is refused with both numbers shown. The native check looks at the four extra numbers only once a number is out of range.

**Tests.** `tests/aggregates/test_narrow_floats.py`, and the native rule's twin in `tests/rounds/test_rules.py`.
