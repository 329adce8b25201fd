# Bounded steps in the storm

## The problem

0.3.0 carried the storm behind relays on 7.2 to 7.8 cores, and three of six runs broke promises. Results were 7% of that. The rest was paid
for each step, scan, round and message, and it grew just when a node was lost: rounds described went from 2,750 a second to 13,200.

Two tools found this out. `tools/storm/light.py` puts the full load on three real nodes from relays with no workers, for 0.6 core.
`tools/storm/traced.py` runs a drill under a meter, which names the calls that held up each burst of slow rounds.
Figures marked *light* are from six cores of a busy host, where the same build varied by 30%. The others are from the whole storm, with TLS and relays of 400,
on an otherwise idle virtual machine of 32 cores. The meter adds about a tenth to the CPU.

## The roofline

| | The limit | Why |
| --- | --- | --- |
| Answer p50 | 810 ms | The work's ninth decile. A tick of 24 ms adds 12, and two steps and a commit about 25. |
| Answer p99 | 870 ms | The same, with the noise of 2,000 seats, if every silence were known at once. With detection in 0.45 s and failover in 0.25 s it is 940. |
| Rounds that may be slower than p99 | 150 | A lost node stops one shard's 83 rounds a second, and a stall of every gateway stops 250. So all faults together may stall the cluster for 0.6 s. |
| CPU | 0.4 core | 500,000 results a second at 0.8 µs in C. A prototype with no front, failover or patience took 1.3. |

The profile is flat because code runs cold. One round's bookkeeping takes 122 µs back to back, and 493 µs after a sleep of 24 ms, or 503 µs when
compiled with mypyc. So cost follows the paths that each wake-up touches.

## What the trace showed

A first trial halved the CPU with one gateway a node, and did not lower p99. The meter showed why. At the kill, a partition has just healed.
Each surviving node must greet about 8,000 workers, half of them through relays that have lost their gateway, and take 50,000 late results.

1. One step greeted them all, in 330 to 380 ms. The gateway's own relays took it for dead, and moved to the other node, which was as busy.
2. Tasks in flight were lost with those links and dealt again. Taking a seat back cost 100 µs, so one update took 329 ms.
3. A new leader put each such result in its zone one by one, for 50 ms an entry.
4. About 1,100 returning workers got no welcome from their relays in 0.4 s, and dialled the nodes. Their handshakes took 0.45 core, and held
   the greeted time, and so every wait for a worker, 0.7 s back. Two seconds later they went back to their relays, and each brought ten seats, so every round was described again.

## What each change gained

Cores are the three nodes', from the meter's charge to the functions concerned. Changes were not timed one by one from outside, since the host's noise was larger than most.

| Change | Before | After |
| --- | --- | --- |
| Two gateways a node in place of four, and one step a tick (light, calm, per gateway) | 81 steps a second | 41 |
| A wide round hears of losses by how much they matter (light, wave and kill) | 3,950 descriptions a second, 0.43 core | 1,310, 0.13 |
| A description skips seats known to have arrived, and a failure waits for the next | 0.13 core | 0.07, on a slower host |
| An ample supply is counted ten times a second (light) | 0.06 core | 0.015 |
| Answers are kept for stuck workers only while some worker is nearly full (light) | 0.08 core of upkeep | 0.014 |
| A stack of new rounds is dealt once (light) | 0.082 core | 0.074, on a slower host |
| Results that can close no round go in five lanes (light) | 0.11 core to decide and settle | 0.09, and 0.015 more on the gateways |
| Greetings in columns (light) | 32 µs a worker | 25 to 28, so less than hoped: the cost is in fresh objects |
| A step greets 800 workers or so, and other crowds wait their turn | Longest step at the kill 380 ms | 170, with two gateways |
| Seats are taken back, and put in zones, by the set | Updates of 329 ms, and 50 ms an entry | Neither is among the longest calls |
| A serving relay tells a worker to wait for its welcome | 250 to 300 direct workers on a gateway | 95 to 140, on a slower host. Their handshakes still take 0.3 core. |

## One gateway or two

Both are in the history: one gateway at 0ec4b29, and then two at bc7a35a. One run each, under the meter:

| Gateways a node | Their cores | p50, ms | p99, ms |
| --- | --- | --- | --- |
| One, with the first trial's patches | 1.67 | 925 | 2,107 |
| Two, likewise | 2.21 | 914 | 1,196 |
| One, with bounded steps | 1.84 | 911 | 2,096 |
| Two, likewise | 2.15 | 884 | 1,160 |
| Three, likewise | 2.79 | 885 | 1,441 |

One gateway needs more than its core for two seconds, and bounding its steps only moves the queue: crowds waited 2.3 s for their turns.
It is slower when calm too, as all of a tick's work is in one line. Three gained nothing, since the leaders were then the limit. So a node starts with two.

A second gateway that costs nothing until it is needed was built as far as starting it on demand, and that is how a node now gets its third and fourth.
It cannot help at a failover. Relays switch over standby links that are already open, and a TLS session cannot pass to another process.

## What did not work

- **Bounding steps by a fixed number of workers.** When steps are long anyway, the crowd never clears. The budget now grows with the time since the last step.
- **The first build of all this, with one gateway, was worse than the trial:** p99 was 1.8 and 3.3 s. Starting more gateways for 500 direct workers did so in the middle of the flood.
- **Holding results for less long.** I guessed that the hold fed on itself and set p50. With 100 ms less, p50 was 877 ms against 876.
- **Opening rounds in batches** saved CPU in the trial, but it spends the margin that lets an election delay no start. It was left out, and so were bystanders on three nodes.
- From the trial: a tick of 36 ms saves 14 to 20% and adds 10 ms or more to every answer. mypyc gained 6% and crashed gateways. Leader and gateway in one process gained 0 to 6%.
  One table of all holds was not built: once rounds were described a quarter as often, descriptions were 7% of a gateway.

## Figures

[Performance](../docs/performance.md#figures) has three audited runs beside 0.3.0. They include the same release's cheaper log, relays and small rounds.
Only the last pair both had a quiet host: p99 was 1,026 ms against 1,050, on 4.7 cores against 6.7. Gateways took 1.9 against 3.5, and replicas 2.6 against 3.0.
So the CPU is 0.7 of what it was, where the aim was 0.4, and p99 is 86 ms above the model's 940. The slowest rounds are still those of the two seconds after the kill.

## What is left

[The storm's slowest rounds](storm-tail.md) goes on from here.

- The nodes' CPU is now mostly the replicas': the event loop, the log's threads, and 0.5 ms for each seal.
- Some workers still dial the nodes at a failover, and a handshake in progress still holds the greeted time back by 0.7 s.
- Without relays, gateways are busy with system calls, and one run in the trace had a p99 of 1,468 ms. A worker that died between its hello and its inventory held the
  greeted time back for 1.8 s. A shard with little patience now waits 0.5 s for such a worker. The gain is not measured: the one run since was on a starved host, and gave 2,336 ms.
- A new leader deals again the rounds that a lost gateway had yet to send, about 14 of them, only once the greeted time has passed their wait. They are the slowest of all.
