# Bug 3161: lowering `keep` and putting it back extends older seals

**Open.** Found by an independent model tester of the fix for [3008](bug-3008-longer-keep-is-ignored.md): seals with `keep=10` lived 37 s.

**Cause.** A raise adds its difference to every earlier round, also to those from before the lowering, which never had the lower time.

**The cure** is for a job to note the rounds at each lowering too, and raise each span by its own difference. That changes the shard's format, and came too late to be tested.
The fix for 3008 stays, since this keeps seals for too long where that lost them.

**Test.** `tests/known/test_3161_keep_put_back.py`.
