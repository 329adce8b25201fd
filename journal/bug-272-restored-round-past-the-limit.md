# Bug 272: a restored round could pass the limit on its input times its fan-out

**Found by** an independent model tester of earlier leads, by reading.

**How it showed.** On a bench, a round with an input of 1 MiB opened with 5,000 seats, where 256 is the limit.

**Cause.** `update(fanout=)` checks queued inputs, but not those of open rounds, which keep their settings. A restore puts those back in the queue.

**Fix.** Such a round opens with as many seats as its input allows, which is at least as many as it first had. A panel shrinks in proportion.

**Set aside.** Restoring each round's own settings. Earlier backups lack them, and a round that is asked again is a queued input, which runs under the job's present settings. Its seal states them.

**Test.** `tests/rounds/test_room.py`.

**Cost.** None.
