# Bug 209: drivers that awaited all their rounds locked other jobs' readers out

**Found by** an independent model tester of the clients.

Six drivers each gathered 9,500 results, and most reads of another job were refused. Each `result()` was a long poll, and a front shared its 15,000 calls by job only for submits.

Past eight waits on a job, a client's waits now share one poll: `client/waiters.py`. A front gives each job's reads a share, apart from that of its submits.

**Tests.** `test_many_results_are_awaited_with_few_calls`, and `tests/front/test_shared_room.py`.

**Cost.** Shared waits for scattered rounds are read one after another. Not measured.
