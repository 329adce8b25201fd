# Bug 263: one death under a backlog of wide panels made rounds short beside a spare

**Found by** an independent model tester of the core. The fix for bug 183 caused it, and no release has it.

**How it showed.** A job had 150 open rounds of 60 tags, with two workers for each tag. One worker was killed, and up to 59 rounds sealed `short` without trying the other.

**Cause.** Such a round was looked at less often for each tag and each of its job's open rounds: here every 27 s, with a deadline of 12 s. Only a look finds that a grace has ended.

**Fix.** A round with a grace running, or with a seat to deal, does not pay for its job's other rounds. Tags never add more than a fifth of the deadline.

**Test.** `test_a_death_under_a_backlog_of_wide_panels_is_made_good_in_every_round`.

**Cost.** More looks at such rounds. They take turns with other jobs', and a job that falls behind starts fewer. Not measured.
