# Bug 3068: two ways in which a live worker is left out

**Found by** a model's audit, from reading. **Open.** Both are now shown on a made-up clock, in `tests/known/test_3068_left_out.py`. Neither was shown on real processes, and no fix was run.

**A node that was lost before the job was created.** Its worker is awaited for 3 s, and not for the job's patience, so a round can be `complete` without it.
Gateways name their workers only for the needs of jobs that exist. The lost one never named any for this job, so the leader cannot tell that one is missing.

- The audit proposed to use the last briefing's names. That has only workers that some earlier job needed.
- The leader could take such workers for unnamed. Then every new job with more seats than workers would wait out its patience, of up to 60 s, after any restart of a gateway.
- Ending that wait once as many workers are connected as before would avoid most of the cost. A new leader would need that number in its briefing. This is the fix to try.

**A known count that lacks 1%.** The count stays known while the workers of lagging relays are at most a hundredth of it.
With no such allowance it was unknown for up to 2% of a storm, since among hundreds of relays one is always late. Giving the number in doubt beside the count would be honest, and changes the interface.
