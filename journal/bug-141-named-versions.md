# Bug 141: a caller that named a version got another's grade

**Found by** an independent model tester of drivers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A batch for v2 got rounds that v1 then graded. | It was given inputs that were queued with no version, and nothing bound them. | A logged `Reuse` binds a queued one, if that version is served. Otherwise the call gets its own round. |
| After `update(version="v2")`, `seal(key=)` gave v1's grade. | The handle's first naming, which named nothing, excused any version. | What an earlier naming left open is filled in from the present one. |
| Inputs queued under `"*"` mixed versions after the job had stopped allowing it. | `"*"` was taken for a binding. | It binds nothing. |
| Seals of 0.1.0 were given to a call for any version. | A version that the user named looked like one that `map` had chosen. | A call says which it is. Only a chosen one takes such a seal. |

**Tests.** `tests/client/test_current_input.py` and `tests/replica/test_old_rounds.py`.

**Cost.** Format 4. A call that names a version, on a job that names none, asks again for keys that only 0.1.0 graded.
