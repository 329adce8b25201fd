# Bug 1003: a periodic job was refused while other shards had room

**Found by** an independent model tester of the operator's tools.

**How it showed.** Three shards held 1,600 idle jobs, and a fourth was added. Of 560 periodic jobs, 60 got `Overloaded`.

**Cause.** The catalog weighs an idle job as if it ran, so it chose the new shard every time. That shard's refusal was final.

**Fix.** The front tries up to four shards.

**What is left.** It gives the first refusal if a later job is deleted or refused meanwhile: `tests/known/test_1003_refused_during_a_delete.py`.

**Test.** The last in `tests/teams/test_reserves.py`.

**Cost.** A refusal takes up to four times the calls.
