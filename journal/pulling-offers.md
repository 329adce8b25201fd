# Offers pulled by free slots

## The problem

0.1.0 opened every submitted round at once, and asked gateways again and again for seats that no worker was free for, each time with
the whole input. Deadlines ran while seats waited, so 128 of 200 plain submits were short. A hundred inputs of 1 MB stopped a shard.

## Where seats wait

| Option | For | Against |
| --- | --- | --- |
| At the leader, with gateways granting credits | Exact, and no seat waits at the wrong gateway | A round trip for each freed slot. Two shards that each hold half of a round's credits would wait for each other. |
| **At the gateway, in one queue for all shards** | A freed slot takes a seat at once, and priorities and weights apply across shards | A seat can wait at a busy gateway while another is idle, so the leader withdraws it |

Only the second was built. Each queued round has been tried on every worker that is free, so the queue is read only when another comes free.

## When an input starts

| Rule | What became of it |
| --- | --- |
| When the job's last round has all its workers | Rejected on paper. With one slot a worker, each round waits a whole task with its deadline running. |
| While waiting seats are under 0.1 s of the fleet's turnover | Rejected alone, on paper. A fleet that frees in bursts looks fast, and four rounds then wait a whole task. |
| **When a quorum of slots is free** | The main rule. Free slots are counted for 1, 2, 4 and on to 256 rounds, since a worker takes one seat of each. |
| **Also the second rule, for a job whose rounds take under a third of their deadline** | It keeps slots busy, and turns itself off if waiting starts to matter. |
| **Also once others have taken as many slots as it would have queued for** | Without it, narrow rounds on one shard could keep a wide one on another waiting for ever. |

| Case | 0.1.0 | Now |
| --- | --- | --- |
| 500 drivers on 9,600 slots | 2,697 of 2,728 seals under the quorum | 8,967 seals, none under it, of 9,600 that the slots allow |
| Three judges, one slow with 4 slots | Mean grade 7 | 6, as every full panel gives |
| One job of fan-out 5 on 6,400 slots, in 45 s | 65 panels | 27,907 of 28,444 |
| 100 inputs of 1 MB before their workers | No task ran | 67 accepted and complete, the rest refused at once |

## What it does not do

- **Weights across shards were loose,** until [claims](claims.md). Two leaders see the same free slots, and a gateway can weigh only seats that are both waiting.
  The bench holds 3 to 1 within a tenth on one shard, and only within 70% on two. Leaders would have to learn their share of the turnover.
- Two leaders can each start a round on the same free slots. One then waits for a task with its deadline running.
- Silent seats of a submitted round that carries no late work are retried past the quorum's slack. Without that, 291 of 3,000 grades
  that ran beside a poison item had only 3 or 4 of their 5 judges. With it, 32 did.
