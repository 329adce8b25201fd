# Zones

**The problem** (bug 1317). A model tester grew three nodes to six. None of the 15 ways to pair them into three zones was safe, and killing
one pair stopped 9 of 13 jobs. The layout counted replicas for each node, and knew nothing else.

**The rule.** A group's **surplus** is how many of its replicas must change zone before no zone has a majority. It is 0 for a safe group,
and with only two zones it still prefers two and one to three and none. A limit for each zone makes the groups the bases of a matroid.
So taking nodes greedily gives the least surplus, and any group can get there by one replica at a time, which is how groups change already. No search is needed.

| Step | What zones change |
| --- | --- |
| `init` | It keeps its rotation if that is safe. Otherwise each shard takes the emptiest nodes that the zones allow. The default is three replicas where five could not be safe, as with zones of 3, 1 and 1. |
| A new step, before balancing | A sound group with a surplus makes a move that lowers it. |
| Balancing, and following the catalog | They try each source in turn, and only targets that do not raise the surplus. |
| Removing a node | It takes the safest target, and waits if a safer one is only down. |

With no zones every surplus is 0. On 45,000 random steps, of which 23,549 changed the view, the old code and the new gave the same views.

**Options that lost.** These were judged by argument, and not built.

| Option | Why not |
| --- | --- |
| A zone in each node's own settings | A dead node cannot say where it is, and a running cluster would need a restart to get zones. |
| Refusing a removal or a layout that is unsafe | Nobody could remove the nodes of a zone that is lost for good. The commands warn instead. |
| Always waiting for a safe target | The first of two dead nodes in one zone would wait for the second. |
| Holding back a new shard while a zone is down | The new node would get other replicas meanwhile, and then no shard would be added for it. |

**A wrong guess.** A move was first allowed the least surplus that any other node could give. That is right for a leaving node. But when a joiner
failed and no other node of its zone was spare, it let a safe group become unsafe. The seeded test found that within 40 seeds. A failed move may now only be
undone, or passed to a node that is as safe.

**Results,** on real processes on one machine, with six periodic jobs and 60 workers. Each zone was killed for 3 s in turn, and the checker of promises read the whole record.

| Cluster | Outcome |
| --- | --- |
| Three nodes grown to six under load, three replicas | No promise broken: `tests/promises/test_zones.py` |
| Six from the start, five replicas, one run | No promise broken. All 181 seals were complete, and the latest came 507 ms before its deadline. |
| The tester's script, with zones given to the running cluster, one run | 0 of 12 jobs stopped |

The first of these runs some 45 processes. On three cores they stall for 0.1 to 0.3 s throughout, which the checker of times allows for, so there it shows mainly that no job stops and no answer is wrong.
The replicas had spread 6 s after the last node joined. On two cores of a host that withheld half of its CPU, that once took over a minute, and the test failed.

**What is left.** A move adds a seat before it drops one, so for a commit or a hand-over a group of three has four seats, and two are in one zone.
Dropping first would leave two seats, which is worse. Joint consensus would close the gap, but would need the model of recovery checked again.
