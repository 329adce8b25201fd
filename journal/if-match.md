# An overwrite names the state that it saw

**Problem.** A request that the network held undid a later one (bugs 111, 528), and two `job update --budget` lost one change (532).
Three releases had timed requests: the front's own stalls, the first byte, the first TLS record, a close just behind. Each left a case, since a held request is byte for byte a new one. Only its sender can date it.

**Rule.** An overwrite or a delete carries a tag, and is refused where it is applied if the tag is stale. `web/stalls.py`, the timing of connections, `FindUse` and the leader's list of recent calls are gone.

| Question | Options | Choice |
| --- | --- | --- |
| What is in a tag | The count of changes, as in the first trial, which covered only `PATCH` | That, the job's id, and its highest round. A key's first input leaves no stamp, and to stamp each would cost every submit. |
| When it is stale | After anything; only after what the request would overwrite | After any setting, and after inputs only if the request could drop them. With the first, no busy job could be changed. With the second, one who paused a job from an old view of its settings would get 200, which no HTTP client expects. Periodic starts never count. |
| A cancel with an old tag | Spare the later inputs; refuse | Refuse. A 200 that left inputs queued would mislead a sender who is still there. |
| A plain submit | Require a tag | Optional. It overwrites nothing, and the first example in the manual would need two requests. |
| A create | Require a tag always; read the audit log, as before; remember deleted names | The catalog remembers 10,000, from format 9. The audit log goes by wall clocks. |
| A budget | Merge in the shard; read, change and write under the count | The second, in `Caller.change`. It needs nothing new in the log, and already takes turns under contention. |

`update(budget=)` was documented to replace the mapping. It now replaces what its handle saw. A repeated amount that somebody has changed may be a copy or may be meant, so that raises `Conflict`.

**What is left.** `*` and an untagged submit are obeyed whenever they arrive. A submit that only finds its key's queued round changes no state, so a held cancel may still withdraw that round.

**Tests.** `tests/web/test_tags.py` and `tests/client/test_budget_changes.py`. The simulator's mixed clients date a fifth of their calls.

**Cost.** A submit with `If-Match` takes one more call, for its new tag. A change no longer waits two round trips and 5 ms for a close. Not measured.
