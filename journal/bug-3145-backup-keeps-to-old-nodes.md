# Bug 3145: `backup --follow` stopped once the first nodes had been replaced

**Found by** an independent model tester of the operator's tools.

**How it showed.** After all three nodes were replaced, its calls followed the change, but no stored object could be copied again.

**Cause and fix.** Both kinds of backup took the store's nodes from the profile as it was at the start. They now take them from the client's connection, as `Job.put` does.

**Cost.** None. **Test.** `test_a_backup_fetches_objects_from_nodes_that_its_profile_does_not_list` in `tests/transfers/test_large_values.py`. It covers a backup to a file, and the tester's script the continuous one.
