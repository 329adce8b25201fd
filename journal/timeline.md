# A round's timeline

After a frozen majority, `explain` showed a round that took seconds, just as it did for slow handlers. The seal's `disrupted` is set only for a short round, and has no times.

| Option | Why not, or why |
| --- | --- |
| Fields in the seal | A seal is made before its commit. A majority that freezes just then gives a seal with a small `elapsed`, which its reader waits seconds for. Every seal would also grow. |
| The clock that patience is counted on | It keeps four stops across an election, moves old ones together, and knows nothing of commits. |
| One log of stalls for the shard | History's records belong to jobs, which is how they are trimmed, deleted, backed up and kept from other teams. |
| **A record for each job that had rounds** | It costs a record for each job and stall, at most once a second. In the calm an entry grows by one byte, for an empty list. |

Stalls ride on an entry that is made anyway. An entry of their own would itself commit slowly on a slow disk, and the shard would never rest. The leader adds those still waiting to its answer.
A short stall waits a second, so that a failover's first entries have no more to do. If the leader is lost meanwhile, that stall is lost too.

A new leader knows since when there was none, from the last entry or clock reading that it had. A thawed leader gives one more reading before it is deposed, so a gap just before the last counts too.
After a restart of every node, the saved clock or the last entry stands in, whichever is later. The clock alone can be 10 s old, which charged the whole outage to rounds that had been read before it (bug 2163).

Charging every slow commit to the cluster would blame slow disks for the whole of a 30 s handler. So one counts only where the round waited for it.

With every gateway frozen for 4 s, a task of 0.5 s first showed as 4.6 s of workers (bug 2162): the leader gives a gateway up within 2 s, and was then waiting for none.
Counting a lost gateway for longer would blame the cluster for a slow handler whose worker has moved. So only a time with no gateway at all is always charged.

For the queue, a job keeps a few marks of when its inputs came, and stores them as rounds open, if those waited 50 ms. A record at the submit would have expired before a long backlog's seals.

On three nodes, with one task that ends as the fault begins:

| For 4 s | Workers | Cluster |
| --- | --- | --- |
| A slow handler, and no fault | 4.03 s | 0 |
| Both followers frozen | 0.08 s | 4.21 s, no leader |
| The leader and a follower frozen | 0.04 s | 4.02 s, the leader did not run |
| All frozen | 0.04 s | 4.02 s, likewise |
