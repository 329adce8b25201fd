# Bug 767: small rounds with large results deposed leader after leader

**Found by** an independent model tester who checked a record of clients' calls.

**How it showed.** Four jobs with seven votes of 1,024 long choices each finished 100 rounds together. There were six elections, and another job had no seal for 14 s.

| Cause | Fix |
| --- | --- |
| A round with small values was sealed by the short way, which bounds neither time nor bytes. But a vote's result lists every choice. | An aggregate whose result is always over 16 KiB takes the ordinary way. |
| There, an entry has room for three such seals, and jobs came in the same order each time. Those behind got none for 8 s. | A job that an entry had no room for goes first in the next. |

**Test.** `tests/seats/test_large_results.py`.

**Cost.** Such rounds each need a look. Not measured.
