# Bug 162: a snapshot copied a job's definition for every round

**Found by** two independent model testers, of storage and of workers.

**How it showed.** With a `Histogram` of 4,097 edges or a `Vote` of 1,000 choices, and 6,000 rounds in memory, a restarted
replica took 7 to 20 s and a gigabyte to load its snapshot. If a second node failed meanwhile, other jobs sealed nothing.

**Cause.** Rounds share their job's definition in memory, but `capture` encoded it for each, on the loop, and `restore`
decoded and checked each copy. An update of a job also copied its aggregate.

**Fix.** The loop now only collects references. The snapshot's thread stores each distinct aggregate once, and each
distinct rest of a definition once, so a job that is updated often costs little too. An earlier format's copies are decoded
through a cache keyed by their bytes. An update keeps the aggregate's object.

**Tests.** `tests/rounds/test_large_definitions.py`, and `tests/upgrade` for the released formats.

**Cost.** A new field in the snapshot of format 4. Speed was not measured, beyond the two scripts: the longest gap between
another job's seals was 0.6 s, with or without the restart. Loading still takes about 2 ms for each distinct large aggregate.
