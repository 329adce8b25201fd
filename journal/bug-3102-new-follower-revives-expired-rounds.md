# Bug 3102: a new follower was given expired rounds

**Found by** two independent testers, both models. The second numbered it 3146. **Fixed.**

**How it showed.** A second follower got five rounds that its source gave as `Expired`. Their stored values had been deleted, so every task failed with `Damaged`.

**Cause.** Fed seals linger on disk for ten minutes, for backups. A new follower's cursor begins at the start, and any seal that a follower needed counted as unexpired.

| Option | Verdict |
| --- | --- |
| Let the objects linger too | Not built. Workers would be paid for, and shown, data that is past its retention. |
| The leader finds the oldest live seal, and logs it with the create | Not built. After `keep` is lowered, later rounds expire before earlier ones. |
| **A follower protects only what had not expired when it was created** | Chosen. It costs one number in the follower, and a pair for each in its source. |

**Test.** `tests/following/test_lingering.py`.
