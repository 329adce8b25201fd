# Bug 183: over HTTP, one job's costly seal held up another job's

**Found by** an independent model tester of workers and aggregates.

One read of a million small dicts left a gap of up to 7.6 s in another job's stream. A node had one thread for large replies, first come first served, and a reply's cost follows its items and not its bytes. There are now four threads of each kind, and a job uses one at a time.

**Test.** `test_one_jobs_costly_replies_hold_up_no_other_jobs`.

**Cost and limit.** The threads share the interpreter with the front's loop. Four jobs with costly seals at once on one node still make a fifth wait for its turn.
