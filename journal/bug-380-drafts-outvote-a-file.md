# Bug 380: drafts of a few keys moved a graded file to another version

**Found by** an independent model tester of the clients, in plain use.

**How it showed.** One version had graded 200 keys. Another was tried on five of them, in four wordings. A rerun that named no version took the second, and paid for 195 inputs again.

**Cause.** The leader counted each version's graded rounds among the first 16 keys, and not its keys: 20 against 16.

**Fix.** A key counts once for each version.

**Test.** `test_many_drafts_of_a_few_keys_do_not_outvote_a_file` in `tests/client/test_paid_once.py`.

**Cost.** None.
