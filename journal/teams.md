# Teams: a claim in the token, checked where the job lives

**The problem.** In a trial with two teams, one read the other's grades, ran at priority 100 on its workers and deleted its job, and no log
said who had. Both named a handler `grade`, and a seal was `complete` at 3.1 where the job's own judges gave 9.

## Where the boundary is checked

Clients name a job by shard and id, and ids are small numbers, so hiding names is no boundary.

| Option | Verdict |
| --- | --- |
| Each front keeps a table from id to team | Not built. A miss needs the shard's leader, so the first read through each front would cost a commit, also in a cluster with no teams. |
| **The front passes the token's team with the call, and the replica compares it with the job's** | Chosen. The envelope already existed for revocations. It costs one lookup, and covers every call that names a job, later ones too. |

A replica that lacks the job first shows that it is current, and only then compares. Checking only the jobs that it had would let through a call
that arrives just before its job is created.

The team is a field of the job's definition, so snapshots, backups and restores carry it with no new code. The catalog lists a team's job
under the team, a newline and the name. No name has a newline, so no older name can clash, which `team/name` could not promise.

A reserved tag would have matched workers with no change to any message. We chose a field on `Need` and `Kind`, since a job with no team must
also *exclude* teams' workers, which tags cannot say, and every list of tags shown to users would have needed a filter.

## Equal shares

Lines of inputs already take turns by a virtual clock, across shards. With one clock for each job, a team of 100 jobs gets 100 shares.

| Option | Verdict |
| --- | --- |
| Divide each job's weight by its team's total | Worked out, not built. It is fair on average, but the 100 jobs have the same turn, so the other team waits for 100 rounds at a time. |
| **While another team waits, a line's turn advances with every seat that the line gets** | Chosen. Claims carry each line's weight, so a team's lines on several shards split one share. With no other team nothing changes. |

`tests/seats/test_teams.py` holds the lone job between 43% and 57% of the tasks, against 100 jobs on one shard or two.
Seats that already wait at gateways still go job by job, which matters only for periodic jobs on a full pool.

## The audit log

One log in the catalog would be simplest to read. But the front would write it after the change, so a crash or a lost catalog would leave a change
with no record, and 500 jobs that set their inputs every round would put the catalog on their path. So each group logs its own, in the same entry.
Those same jobs would flush any bounded log in seconds, so repeats share an event.

A deleted job's name used to leave every disk. An audit that cannot say what was deleted is of little use, so the name now stays, and the changelog says so.
Keeping a hash of it would have let one ask about a known name, but not list what a token had deleted.

## One address

With one name for a balancer, drivers were refused by every node but the one that the name promised. Workers connected, and then dialled the nodes' own addresses, which they could not reach.

| Option for a driver | Verdict |
| --- | --- |
| Keep a link for each node's name, and redial until the balancer picks that node | Not built. It would keep calls on the leader's node, but while a node is down every driver would shake hands several times a second for ever. |
| **Three links to any node, each redialled a few times if it lands beside another** | Chosen. A call may take one more hop. |

A worker instead gives every node's name the balancer's address. Its patience, its count of bad nodes and its majority of refusals then work unchanged.

The proxy is used only with TLS. Go's rule, that loopback is never proxied, was the other choice. But a local cluster has no TLS unless asked, so it is exempt already,
and a token should never pass a proxy in the clear.
