# Bug 514: one team could shut others out, pass its priority, and read their totals

**Found by** an independent model tester of the operator's tools, partly by reading.

| How it showed | Cause | Fix | Test in `tests/teams` |
| --- | --- | --- | --- |
| 4,000 streams left `/healthz` unanswered. | Connections with no token yet counted toward that limit, and the newcomer was cut. | They have only their own limit. Past the other, a request gets a 503. | `test_shared_limits.py` |
| A front's clients, calls, bodies and renderers could all be held by one team. | Each had one bound for all. | A quarter more is kept for those who hold little: `has_little` in `model/teams.py`. There is one renderer more than a team may use. | Likewise |
| So could a shard's saved states and queues. | They were shared only by job. | The same reserve. In memory, each team has 4 MiB of it. | `test_shared_shard.py` |
| A token with `--max-priority 0` drove its team's job of priority 9. | Only a priority that a call named was checked. | The shard checks the job's own, for any call that adds work. | `test_highest_priority.py` |
| `/metrics` gave any team all teams' seals, results and times. So did the counters in `status`. | They were kept only by shard. | They are also kept by team. | `test_own_metrics.py` |
| One team could use up a shard's jobs, periodic seats, open seats and disk for queues. | Each had one bound for all. | The same reserve, in the catalog too. Shards share a disk, so there a team's reserve is an eighth of what is free. | `test_reserves.py` |
| With 2,048 events, a token pushed out the record of its own delete, and its team mates' events. | The busiest team lost its oldest. | The action that one token has done most gives way, and joins a total that stays. | `test_flooded_audit.py` |
| Every team saw each shard's counts of jobs, open rounds and seats, and each node's of requests. | They were counted only in all. | They are counted for the viewer. | `test_own_metrics.py` |
| One team's workers or relays could take all of a gateway's connections. | Each limit was for all. | Its last 16th is for teams that hold few. | `test_shared_gateway.py` |

But for a gateway's, the reserve lies beyond each limit, so that a lone team can still use all that the manual states.

**What no fix can do.**
- `serve --trust-view` takes an operator's word for a view that names no cluster. A foreign one can be byte for byte what the lost catalog last made, and its replicas' logs may lack that entry.
  The option needs the node's folder, which holds the secret that signs every token. The `recover` that follows puts back every revocation in the surviving log: see the last test in `tests/catalog/test_recovered.py`.
- A secret of no known shape or name cannot be told from other text in a handler's error. Only dropping the errors would hide it. To send only an error's type and place has not been tried, and the bug is still open in 0.9.0. `explain` would lose its quotes, and `map` the text by which it knows a provider's outage.
- A deleted job's name stays in the audit log, since that must say what was deleted.
- A bounded log cannot name the subjects of unboundedly many events. A token that deletes thousands of jobs leaves their number and times, and only the latest names.

`tests/known/test_514_what_is_left.py` shows the first two.

**Tried, and undone.** One team's seals can still fill the disk, which the same file shows. Half of the last 256 MiB was opened to teams that had lately stored little.
An independent model tester of that change had such a team open a batch of large rounds, which filled every disk and stopped the shard, deletes included.
A round's size is not known when it opens, and even one can take 64 MiB in each of the log, the snapshot and history. So a safe share must stop a lone team far sooner than today, and count history's bytes by team.

**Cost.** With several teams, a front or a shard may hold a quarter more. The room for inputs in memory holds from shard format 7, and that for jobs, and the audit's totals, from shard format 8 and catalog format 7.
A reader with no team no longer gets other teams' totals or counts. One team gets 15/16 of a gateway. Speed was not measured.
