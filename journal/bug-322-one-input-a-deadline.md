# Bug 322: inputs started one for each deadline, behind a sealed round's task

**Found by** an independent model tester of the seats. Bug 245's fix caused it.

**How it showed.** A worker was stuck in a cancelled task with 300 s to run. Another job needed all three workers, and had a deadline of 1 s. It started one input a second,
and each was `partial`. Promise 3 lets an input wait only for open rounds.

**Cause.** Such a slot is room for one round at a time, until the task's own deadline has passed.

**Fix.** Once a job's last round has run to its deadline under its quorum, admission counts such workers as overdue for that job, if the others can fill its floor.

**Still open.** If the floor needs the stuck worker, inputs still start one for each deadline. Nothing tells its task from one that is about to end. Starting them all
would seal the whole backlog `short`, with no value, whenever a cancelled job's plain handlers took longer than one deadline to end. That is bug 245 again, so the wait was kept.

**Tests.** The last two of `tests/seats/test_held_slots.py`. What is left: `tests/known/test_322_stuck_below_the_floor.py`.

**Cost.** If the task ends a little later, inputs that would have waited and been `complete` are `partial`.
