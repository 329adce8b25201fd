# Bug 3046: a flood of late values jammed the gateways

**Found by** an independent model tester of the record.

**How it showed.** 3.8 GB of late values of 1 MB ended at once. After 60 s, 884 of 3,840 had outcomes, and the next round was partial.

**Cause.** A full gateway sent workers away, but their values kept their room until a grant was spent on each. The workers came back with the same values. And each had to cross to the leader only to be refused.

**Fix.** A crowded gateway drops the values of workers that have gone. Late values past their job's share go to the leader as rows with empty values, which need no grant.
The leader refuses such a row, repeats what it told before, or asks again if the round is still open. The gateway keeps the bytes until then, since it may not know every open round.

**Not chosen.** Freeing the room alone. At the 60 to 100 MiB a second that a shard takes, the flood would still outlast its window of 30 s. That was reckoned, not run.

**Result.** All 3,840 had outcomes within 30 s, and the next round was complete: one run, with the nodes and workers on three cores.

**Cost.** Late values past 32 MiB at one gateway are refused even if an open round has room. A gateway with over 256 MiB goes through its backlog ten times a second. One flag in link protocol 10, without which a gateway sends the bytes as before.

**Tests.** `tests/seats/test_gateway_room.py`.
