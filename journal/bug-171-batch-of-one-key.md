# Bug 171: a batch of one key's revisions stalled, and changes outlasted their timeout

**Found by** an independent model tester of drivers.

**How it showed.** 256 replacements of one key took 40 s and failed. Eight threads with `timeout=2` got their errors after 2 to 16 s.

**Cause.** Each commit took one revision, and then all the rest were looked up again. A change's timeout began only when its turn came.

**Fix.** A batch is cut where a key comes again with another question, and the parts are taken in order, so `after` later in the batch holds too. All the calls of one operation share a timeout, which starts at once.

**Tests.** `test_a_batch_of_one_keys_revisions_is_taken_in_order` in `tests/client/test_current_input.py`, and `test_changes_that_wait_their_turn_keep_to_the_timeout` in `tests/client/test_late_copies.py`.

**Cost.** Still a commit for each revision: 2.6 s for 256 on a busy machine.
