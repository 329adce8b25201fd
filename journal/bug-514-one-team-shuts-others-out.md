# Bug 514: one team could shut others out, pass its priority, and read their totals

**Found by** an independent model tester of the operator's tools, partly by reading.

| How it showed | Cause | Fix | Test in `tests/teams` |
| --- | --- | --- | --- |
| 4,000 streams left `/healthz` unanswered. | Connections with no token yet counted toward that limit, and the newcomer was cut. | They have only their own limit. Past the other, a request gets a 503. | `test_shared_limits.py` |
| A front's clients, calls, bodies and renderers could all be held by one team. | Each had one bound for all. | A quarter more is kept for those who hold little: `has_little` in `model/teams.py`. There is one renderer more than a team may use. | Likewise |
| So could a shard's saved states and queues. | They were shared only by job. | The same reserve. In memory, each team has 4 MiB of it. | `test_shared_shard.py` |
| A token with `--max-priority 0` drove its team's job of priority 9. | Only a priority that a call named was checked. | The shard checks the job's own, for any call that adds work. | `test_highest_priority.py` |
| `/metrics` gave any team all teams' seals, results and times. So did the counters in `status`. | They were kept only by shard. | They are also kept by team. | `test_own_metrics.py` |

The reserve lies beyond each limit, so that a lone team can still use all that the manual states.

**Left as they are.**
- The limits on jobs, on seats and on disk space, and a gateway's connections, are not divided by team.
- `serve --trust-view` takes an operator's word for a view. It needs the node's folder, which holds the secret that signs every token, so no check could bind that operator.
- A secret of no known shape or name cannot be told from other text in a handler's error.

**Cost.** With several teams, a front or a shard may hold a quarter more. The room for inputs in memory holds from shard format 7. A reader with no team no longer gets other teams' totals. Speed was not measured.
