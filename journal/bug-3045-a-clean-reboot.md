# Bug 3045: with one node down, a clean reboot of another stops the group

**Open.** Nothing was built or model-checked. `tests/known/test_3045_clean_reboot.py` shows it.

**Found by** a model's audit of the promises, on real processes.

**How it shows.** A is down. B stops cleanly and reboots. B and C seal nothing until A returns, and `status` names the command that loses data.

**Cause.** A reboot clears the mark, so B cannot show that its disk is current.

**Why the plain fix is unsafe.** Let B leave its mark with C as it stops, and let C vouch once for a disk that matches. C sees the same in these two runs:

1. B stops, reboots, and asks C.
2. B stops, and restarts with no reboot while it cannot reach C. It commits with A. A dies. B's disk goes back to its image at the stop, B reboots, and asks C.

In the second, only one disk is bad, and B and C would lose what A and B confirmed. An image of a stopped machine is the commonest old disk. So once B has left a mark, it may not vote after a plain restart until C has given that mark up. But promise 7 also has a restarted process in the majority at once. Both cannot hold for the same stop, and B must choose as it stops. For the same reason the mark can go to one peer only.

| B leaves a mark | It gains | It loses |
| --- | --- | --- |
| At every clean stop | This case | A plain restart needs C, so a rolling restart with one more fault stops the group. |
| Only while a replica is down | This case, unless A dies during the reboot | After a whole cluster is stopped, some pairs can no longer start without the third. |
| For a time, by C's clock | Reboots within it | A plain restart waits that long if C is away. Safety then rests on clocks. |
| Only if the machine is shutting down | Real reboots, at no cost to restarts | It needs the init system's word, which a container lacks. |

The last is the one to build. The model needs a mark that a peer holds, and a check that run 2 is found without the rule.
