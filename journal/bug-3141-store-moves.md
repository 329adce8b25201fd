# Bugs 3141, 3144 and 3160: moving a store as the manual said lost values

**Found by** an independent model tester, before stored values were released.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `init --store`, a move succeeded and the nodes went on using the old store. | `init` wrote it to the key with which a node overrides the cluster's. | The founding store has a key of its own. A node whose override has not changed with the store has an alarm. |
| Values that came after the copy were left behind. | A paused job still takes inputs, and its open rounds finish. | The command copies what the new store lacks, switches, waits 3 s, and copies again. |
| After that fix, a file that an interrupted copy had cut short passed for copied. | Only names were compared. | So are sizes. |

**Not chosen.** To refuse the move while anything is missing would never pass beside a running driver. To have nodes fall back on the old store would leave nobody knowing when it may go.

**What is left.** Contents are not compared. If the old folder is not on the operator's machine, the command says that it checked nothing.
A node that is frozen through the switch could confirm one upload in the old store as it wakes. None of these was run.

**Tests.** `tests/store/test_nodes.py`, between folders and with a bucket. Both of the tester's scripts held in one run each.
