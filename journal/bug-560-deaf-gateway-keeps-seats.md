# Bug 560: seats stayed `unknown` at a gateway that could not hear

**Found by** an independent model tester who checked a record of requests.

**How it showed.** Nothing reached one node, while what it sent still arrived. Of 20 rounds with a deadline of 6 s, 11 sealed `partial` beside idle workers.

**Cause.** The gateway's reports kept its session alive, so seats that it had never received stayed there for 8 s.

**Fix.** A gateway that takes no workers and has missed an update is lost, until either changes.

**Test.** `tests/seats/test_deaf_gateway.py`. **Still open:** large drills also find seats unknown too long. Those runs were not repeated, and may have other
causes.
On an overloaded host, 1 of those 20 rounds was still `partial`, which is not traced.

**Cost.** None known.

## Two more causes

| Found by | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| The simulator, seed 5002030 | A dead worker's seat was unknown for 27 s, with a patience of 7.5 s. | Its last task was never acknowledged, and the roll call took any worker that had reconnected for that task's. | It compares the name that the gateway gave. |
| An independent model tester of seats | Most workers froze beside ones that only send values over 1 KB, and rounds waited for 15 s. | Only bare beats, or frames from most workers, showed that the gateway could hear. | So does any task that is given and acknowledged after the silence began. |

**Test.** `tests/seats/test_long_unknown.py`. Its last test shows that a round under its floor already sealed once its silent seat had no attempt left.

**Left as it is.** Repeated losses of gateways, lost packets, and a lost gateway with too many workers to name still lengthen waits. Each is doubt about the cluster, so a shorter wait could give a false `complete`.

**Cost.** A gateway copies two columns in each step in which it hears only uploads. Not measured.
