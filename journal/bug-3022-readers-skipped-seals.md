# Bug 3022: readers skipped seals after a recovery or a restore

**Found by** an independent model tester of the operator's tools. The case of a restore was known as bug 2280.

**How it showed.** A running `seals()` passed over five new seals whose numbers it had seen before. An old seal's `input()` gave another round's. After `restore --keep-credentials`, streams and a saved `after=` skipped rounds too.

**Cause.** Reads went by number alone.

| Option | Verdict |
| --- | --- |
| Never use a number again | Rounds are numbered without gaps, and nobody knows how far the lost history went. |
| Readers carry an epoch | A round that survived open seals again differently, so the shard would need what had settled at each epoch's end. A plain restore has no epoch. |
| The client reads its last seal again | It would need to know when. That was the check for a restore, and is deleted. |
| **Each read names a seal, which the shard checks** | Chosen: see `model/witness.py`. |

The first idea was to name the last seal read. But rounds settle in any order, so that may have survived while an earlier number was lost. A reader names the one that settled last, and an event's id carries that time.

It covers `seals()`, a seal's own methods, the pages of a large result, HTTP streams and cursors. A saved place is bound by the new `seals(after, digest=)`.

**What has no fix.** A bare number is the same in both histories, so `after=` alone cannot be checked. Nor can a seal that has expired.

**Tests.** `tests/replica/test_lost_numbers.py` and `tests/web/test_event_ids.py`. The script holds.

**Cost.** One seal is read and decoded for each page, as a rule from memory. `seals(follow=False)` makes one more call. Event ids and cursors are longer, and old ones are still taken.
