# Bug 3181: a rerun of `map` gave short for keys that had a cut grade

**Found by** an independent model tester of the fix of [bug 3030](bug-3030-cut-and-thin-rounds.md), which caused it.

**How it showed.** A timeout cut rounds at four judges of five. The rerun's rounds were short, and it gave those.

**Cause and fix.** `map` looked for an earlier grade only under `retry="thin"`. The shard now tells it which new rounds follow a cut one, and it looks again for those that do not end complete. To look again after every short round would double the calls of a run in an outage.

**What is left.** That news is lost if the leader changes during the submit. `seal(key=)` is right even then.

**Cost.** A dict entry for each submit of a batch in hand. **Test.** The last in `tests/client/test_fullest_round.py`.
