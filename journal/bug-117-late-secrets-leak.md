# Bug 117: a key given to `add_secret` after the start reached seals from isolated handlers

**Found by** an independent model tester of the guards.

**How it showed.** After a key was rotated, a reader found the new one in an error, an abstention, a retry's reason and a refused value.
A key with a quote or an accent also survived being escaped twice.

**Cause.** Only the child redacted, with the secrets that it had at its fork. And only one layer of escaping was known.

**Fix.** Each task brings the secrets that its process lacks, so they are found before the text is cut to length. The worker searches the
reply again, for one that was added during the task. Spellings now go three layers deep, in any mix of Python's, JSON's and URLs'.
A variable whose name only hints at a secret now also counts if its value is one run of ten or more characters in mixed case or with digits.

**What is left.** A secret that nobody declared, with no known shape and no telling name, cannot be told from other text.

**Tests.** `test_a_secret_that_is_added_after_the_fork_is_redacted` in `tests/worker/test_sharing.py`, and
`test_a_rebound_environment_is_still_read` in `tests/worker/test_staying_useful.py`.

**Cost.** One more search of each isolated result of up to 64 KiB. Not measured alone.
