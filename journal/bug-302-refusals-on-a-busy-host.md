# Bug 302: on an overloaded host, a rate limit costs more refused calls

**Found by** the project's own `test_a_rate_limit_gives_a_slower_run_with_full_panels_and_says_why`, on a busy host: 426 refusals, where it allows under 300. **Not fixed.**

**How it showed.** With several copies of the test on one core, a30c4bb passed the bound in 8 of 12 runs, and 55d8215 in 10 of 12. So the fixes between them are not the cause. Panels stayed full.

**Cause.** Timelines of the calls showed two bursts.

- `map` doubles its first batches by the clock. Where a refusal takes tenths of a second to reach the leader, up to 400 tasks start before the job slows.
- After a lull of a second or two, 400 or more tasks started within a second. By reading, steps that start little count as clean, so the rate grows untested and the job may go free.

**Tried.** Stretching each doubling to three times a batch's reply, up to 0.45 s. The bound was still broken in 4 of 10 runs, so it was dropped.
Growing only a rate that is used is left to try. Going free rests on that same growth.
