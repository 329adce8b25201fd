# Bug 183: one job with a wide panel made another job's seals late and skipped its starts

**Found by** two independent model testers, of the seats and of the guards.

**How it showed.** Beside a periodic panel of 60 or 64 tags whose workers were busy, a small job with workers of its own lost a
third of its starts. Some of its seals were 5 s late, and the shard changed leader four times in 25 s.

**Cause.** Every bound on work counted rounds or needs, and a panel costs as much as one of those for each tag.

- An entry looked at 32 rounds however long they took, and opened up to 200. A look at 60 tags takes about 10 ms.
- A gateway counted the supply of every tag and version for every report, and set each against 32 claims. Under a profiler that took 70 ms.
- Shedding took a wide round for a cheap one, so it fell on the other job as well.

**Fix.**

- Looks, openings and shedding count tags (`capacity.parts_of`, `cost_of`). A wide panel is looked at less often while its seats wait.
- Wide panels are counted apart from other needs, in turn, with a rest in proportion to the cost (`SupplyCounter`). No grace ends while
  a count lacks a worker that has come, so an old count cannot take a returning worker's seat out of the base.
- A job whose own rounds wait over half a second for the leader starts no more (`arrears.py`).

**A wrong guess.** That bounding each step was enough. The leader still spent two thirds of its time on idle looks, and lost elections.

**Not done.** The fixed limit of 700,000 seats a second still counts a panel as one round, since it would otherwise refuse jobs that were legal.
One count of 64 tags at 32 versions is still one step of a gateway.

**Test.** `tests/seats/test_costly_jobs.py`.

**Cost.** A leader's news of free workers for a panel of 8 tags or more is older: by 50 ms for 64 tags, and by up to half a second with three versions
and many claims. Several wide panels add up. With no news, a round of 64 tags is looked at every 0.2 s, and one behind it as many
times less often as its job has open rounds, so its waiting seats move to another gateway later. The effect on such a job's throughput was not measured.
