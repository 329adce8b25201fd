# Bug 333: a command's null value was taken for a retry

**Found by** an independent model tester of clients and workers. The fix for bug 146 missed it.

**How it showed.** A program that replied `{"value": null, "error": "", "abstain": "", "retry": 0}` was run again until the deadline.

**Cause.** A null counted as no value, so the `retry` of 0 counted as set.

**Fix.** Several empty fields beside a null are all unset. A lone one is still meant, as in `{"value": null, "retry": 0}`: earlier releases retried that,
and to count a null in its place would be a wrong answer.

**Test.** `test_an_empty_field_beside_a_value_is_not_set` in `tests/worker/test_children.py`.

**Cost.** None known.
