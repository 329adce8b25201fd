# Seats as state, with a derived label

This replaces the claims of [silent-or-unoffered.md](silent-or-unoffered.md). [docs/seats.md](../docs/seats.md) describes the result.

## The problem

0.1.0 stored each seat's label and sent edits to it. Edits from two gateways do not commute, a seat belonged to a socket, and no
news counted as death. Ten checks each patched a hole with another side table. With no worker dead, a two-second loss of majority
still sealed 120 of 200 votes as `complete`, and a backlog put 2,697 of 2,728 seals under their quorum.

## The design

Gateways report whole bitmaps for each changed round, the leader takes unions, and `labels.label` derives every label.

| Question | Options | Choice |
| --- | --- | --- |
| What is a set of seats? | NumPy masks, about 1 µs an operation and 5 cold. Python integers, about 0.1 µs for 2,000 seats. | Integers. That let the rule leave C and stay plain. I did not build the masks. |
| What does a seat name? | The worker's id, looked up in a sorted column. A lease that lasts one connection. | Both: the id says who is seated, and the lease says whether the seat is owed. With the id alone, a task lost with a connection is owed until the deadline once its worker is back. |
| When is "this worker has gone" believed? | At once (0.1.0). Never while any gateway lags. Once every gateway has reported since. | The last, which we call the horizon. The second is simpler, but in a large cluster some gateway always lags, and no seat would ever be silent. |
| How is a report dated? | By differences of the gateway's own stamps, as the live count does. By the gateway's reading of the shard's clock. | The shard's clock. With stamps, a machine whose clock paused for a second would look behind for twenty. The price is an update to each gateway every 0.2 s while rounds are open. |
| Who knows that there was an outage? | The new leader, from its election. The gateways, which say how long they have been taking workers. | The gateways. Any later leader then works out the same grace, and a majority of gateways down counts too. |
| Where are zones kept? | With workers' names. In the log, as a bitmap for each zone. | The log, since a silent seat has no result to look its worker up by. About 1 KB, twice a round. |

A seat dealt to a gateway that is then lost has used an attempt, since a worker may have had it. That keeps `attempts` a hard
bound. The price is that a seat can run out of attempts with no worker at fault. It then stays unknown until the deadline, which is
honest and slow. The independent check saw that in 7 rounds through 28 faults.

## What the labels cost

`storm.toml`, direct and without TLS, on one 32-core machine. Hosts differed, so the fleet's cores are given as a yardstick.

| Commit | Change | p50, ms | p99, ms | Cores | Fleet's cores |
| --- | --- | --- | --- | --- | --- |
| 50255a9 | 0.1.0 | 857, 855, 854 | 934, 931, 927 | 4.4, 4.1, 4.0 | 11.5 |
| c0089d4 | As first written | 887, 885, 883 | 1,142, 1,114, 1,129 | 7.0, 7.1, 6.8 | 12.7 |
| 049cd3c | A round goes to 3 gateways | 911 | 1,179 | 7.5 | 15.0 |
| The same | to 6 | 900 | 1,146 | 7.4 | 14.2 |
| The same | to all 12 | 898 | 1,162 | 7.4 | 14.3 |
| 50255a9 | 0.1.0, beside the next row | 859 | 938 | 4.6 | 12.4 |
| 9351763 | Only changes in what is owed go at once; silent seats of keyed rounds retried | 876 | 1,502 | 6.2 | 11.9 |
| 99b8707 | That retry only with no period; native passes over holds | 869 | 1,055 | 6.2 | 12.8 |
| 50255a9 | 0.1.0, beside the next row | 856, 853, 855 | 935, 927, 934 | 4.4, 3.9, 4.2 | 11.5, 10.6, 11.5 |
| 987ae14 | A closer horizon; news of lost workers gathers. My command cut off the answer times. | | over 1,000 in all three | 5.4, 5.4, 5.2 | 11.5, 11.4, 11.0 |
| 50255a9 | 0.1.0 on a busier host, beside the next row | 876, 861, 857 | 1,003, 961, 938 | 5.1, 4.7, 4.4 | 13.3, 12.8, 12.3 |
| 00e8c61 | Nearly the same code | 866, 867, 860 | 1,049, 1,057, 977 | 5.4, 5.7, 4.9 | 12.0, 12.5, 10.8 |

In two of those last six runs of the new code the live count was unknown for 1% and 2% of the time, which 0.1.0 never was. I did not find why.

**Wrong guesses**

- I estimated 10 µs to describe a round and 0.1 core in all. Thirty small NumPy calls run cold took about 100 µs, and describing was
  20% of a gateway's time, and 25% behind relays. Three passes went to C (`_holds.c`), and it fell to 4% and 8%.
- I blamed the fixed cost of each gateway's part in a round, and dealt rounds to fewer gateways. For direct workers that gained
  nothing, and parts of 700 seats cost 15% more frames. Behind relays it took gateways from 4.5 to 3.9 cores, so parts of 350 stay.
- The real driver was rebalancing. One moving worker had all 12 of its rounds described four times: when told to move, at the
  close, at the end of its grace, and when a newcomer took its connection's number. None of those changes what is owed, so they now
  gather for up to 0.25 s. Answers in the rebalancing seconds fell from about 1,000 ms to 875.
- Seats that waited only for their round's start were reported as waiting whenever any worker changed. The leader took them for
  blocked, and moved them to other gateways.
- Retrying a keyed round's silent seats helps graders, but the storm's periodic rounds have keys too. It put a second wave of tasks
  behind every partition, and p99 at 1,502 ms.

**What is left** is the contract's own price. A killed node's workers get 200 ms, so rounds that would have sealed in that time wait.
Measured from the kill, they waited about 420 ms: 100 for the dying processes to close their links, 200 of grace, and the rest for the
horizon to get through the flood that the storm sends at the same moment. The grace now counts from the report that a gateway missed,
and the horizon follows the results that the leader has read, where any unread report used to hold it back entirely.

## Bugs that the joined bench did not find

- A round whose opening committed after its deadline had no timer, and never sealed. A test with 10 ms deadlines on real processes found it.
- Strikes landed at the seal while good results cleared them at the receipt. When many rounds sealed at once, healthy workers were benched.
- [simulator.md](simulator.md), [drill-audit.md](drill-audit.md) and [independent-check.md](independent-check.md) have the rest. The largest
  kind was a worker that had answered and then moved, whose new gateway took it for a candidate. That needed a table after all (`returners.py`).
