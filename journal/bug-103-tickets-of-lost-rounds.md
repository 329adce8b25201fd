# Bug 103: after a forced recovery, a lost round's results counted in the new round of that number

**Found by** two independent model testers, one following earlier leads and one reviewing remedies.

**How it showed.** Each judge gave the new input 1, and it sealed `complete` with a sum of 300, which was the lost input's.

**Cause.** A ticket named a job, round and seat, and a recovery uses rounds' numbers again.

**Fix.** A ticket's MAC covers its epoch, and carries a 16-bit tag for it, so any gateway can read the epoch without knowing the current one. Each job notes
its last round as an epoch ends. An older ticket stands only up to that round. Past it, the result is `unknown` and the task is cancelled. A gateway keeps
rows of an epoch that it does not know until it next hears a leader.

**Set aside.** Refusing every older ticket would take live workers' seats out of the rounds that survived.

**Limit.** If the recovered log holds an opening that was never committed, and the lost log gave that number to another input, the two cannot be told apart.

**Test.** `tests/gateway/test_epochs.py`.

**Cost.** After a recovery, a ticket has 48 bits of MAC and takes two blocks of AES to check. Tickets of epoch 0, and workers, are unchanged.
