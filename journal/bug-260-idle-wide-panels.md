# Bug 260: idle wide panels made other jobs wait for dead workers

**Found by** an independent model tester of the core. The fix for bug 183 caused it, and no release has it.

**How it showed.** Beside 100 idle jobs with panels of 8 tags, while any workers were joining, a plain job that lost 4 of 12 workers waited
to its deadline and sealed `partial`. Some of the panels' own rounds sealed empty beside idle workers.

**Cause.** A gateway counted one wide panel for each report, however rare its reports were. After any join, no grace ended until all had been counted.

**Fix.** It counts as many as their rests allow, first those with open rounds or new workers. A join outdates only the panels that could use
that worker, and holds up graces only on a shard that has an open round of one.

**Test.** `test_idle_wide_panels_lengthen_no_other_job_s_graces`.

**Cost.** Each update names its shard's wide panels that have open rounds. A step of a quiet gateway may count about 250 tags. Not measured.
