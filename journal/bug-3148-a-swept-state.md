# Bug 3148: after a forced recovery, a swept state used up its round

**Found by** an independent model tester of the operator's tools.

**How it showed.** A task saved a state in the store. The majority sealed its round and swept the state, and was then lost. The survivor had the round open, and every worker failed it without running the handler.

**Cause.** A worker took any missing object for a failed task.

**Fix.** A state is only a head start. If it is missing or damaged, the worker logs that and starts afresh. Sweeping only once every replica has the seal was the other way, but one dead node would then fill the store.

**What is left.** A stored input that the lost history had swept is gone, and its round fails with that cause. So does a blob inside a state that the handler fetches itself. Nothing lists these after a recovery.

**Test.** `tests/worker/test_missing_states.py`. The script holds.

**Cost.** None.
