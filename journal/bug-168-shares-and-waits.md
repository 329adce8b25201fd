# Bug 168: an input waited beside idle workers, or one job got every seat or start

**Found by** independent model testers of seats and of a recorded run, and by three seeds of the simulator.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An input waited 45 s and more for slots held only by overdue tasks. | A worker counted as busy until the latest deadline of any task since it was last idle, ended ones included. | For a worker that stays full and ends nothing, `gateway/stuck.py` works that out again from the open rounds. |
| Of two periodic jobs with equal weights, one got 967 results and the other 0. | A job was charged for its seats as they arrived, and never let off those that expired unserved. | The dispatcher refunds them. |
| Each `update` or `cancel` cost a backlogged job one turn. | It was charged on joining its line. | It is charged when it starts a round. |
| Under overload, one job took every start. | Lines were served in a fixed order from one purse. | Lines take turns, by seats started and weight. |

**Wrong guess.** Seeds 9604, 12155 and 12252 were listed as this bug, but the last two were the checker's fault. Their rounds opened at once. The job was
then deleted before anybody read their seals, and the checker dated each opening by the deletion. It now notes when a leader proposed it.

**Tests.** `tests/seats/test_shares.py`, and those seeds.

**Cost.** While some worker is stuck, a gateway reads all of its open rounds' holds four times a second. Not measured apart.

**Left.** A stuck worker that has *answered* a seat of a round which is still open counts as busy until that round seals.
