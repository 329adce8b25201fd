# Bug 3143: a restore kept a follower without its source

**Found by** an independent model tester of the operator's tools.

**How it showed.** A source and its follower were deleted, and the source's name was used again on another shard before the continuous backup heard of that. The backup could then not be restored to a working cluster.

**Cause.** Of two jobs with one name, a restore keeps the newer. It kept the older one's followers.

**Fix.** A source cannot be deleted before its followers, so those are left out with it, at any remove. Backups that exist are mended too.

**Cost.** None. **Test.** `test_followers_are_left_out_with_a_source_whose_name_was_used_again` in `tests/operations/test_whole_backups.py`.
