# Priorities and weights between shards

## The problem

Each leader orders its own inputs, and a gateway orders only seats that are already waiting. Few ever are, since an input waits at its leader so that
its deadline does not run. So two leaders raced for the same free slots. A priority of 5 got 51% of them against 0 on another shard. The same held
on one shard for jobs with different handlers, which stand in different lines. There the lower one also started rounds that starved and sealed partial.

## Options

| Option | Why not |
| --- | --- |
| Start more rounds, so that the gateway's queue decides | Their deadlines run while they wait |
| One scheduler for the cluster | Another role to elect, and a round trip in every start |
| Each leader counts the tasks that other jobs get | Two leaders count from different moments, and each can believe that it is ahead and wait for the other |
| **A line's head leaves a claim at the gateways** | Built |

A claim carries the line's own virtual time, so every leader compares the same numbers, and the earliest always goes. A clock that is far behind jumps
forward to its rivals', and never back. Gateways know which workers two needs share, so a job takes at once the slots that its rival cannot use.

## Figures

Eight worker processes with 8 slots each, and weights 3 and 1 on two shards, on a machine with a load of 20 to 30 on 32 cores.

| Calls take | Deadline | Ratio before | After | Slots in use before | After |
| --- | --- | --- | --- | --- | --- |
| 0.02 to 0.1 s | 10 s | 1.10 | 3.00 and 2.99 | 83% | 65% and 80% |
| 0.2 to 1 s | 10 s | 2.26 | 3.00 | 97% | 93% |
| 0.2 to 1 s | 2.5 s | 1.06 | 3.00 | 95% | 86% |

That is the price: a slot that comes free is now left for the job whose turn it is. A higher priority on another shard had its first call after 0.06 s,
and then 99.9% of the calls.

On the pure cores, the wide backlogs of [passing the head](passing-the-head.md) now get 100% of the tasks in every row that was tried, in one line, in
two, or on two shards. The worst row had 49%. That was while slots were saved from a lower priority for 1.25 times the head's usual round.

The simulator showed that this broke promise 3: an input waited 1.8 s beside idle slots. Saving for 0.75 s only, the higher priority got 47 to 72% in 9 of the
18 rows of `tests/seats/test_rivals.py`. So a head that can save no longer now starts, and its seats wait at gateways, if its own open rounds will free
the rest in time. That mended 5 rows. The other 4 get 48 to 64%: rounds of 10 on 12 workers, whose deadline is under twice their time. A longer deadline restores it.

Two heads in a row could still save for 0.75 s each (seed 9810). Against a lower priority in the same line, the time now runs from when a slot was first
left free. Doing that for every job turned a ratio of weights of 0.2 into 0.32, so equal priorities and other lines can still wait for several heads.

## Wrong guesses

- **That a rival need only be left as many free slots as its round has seats.** A wide round needs them on different workers, and got 70 to 84%.
  It now saves all the slots that it is short of, and that many of any other tag in its panel.
- **That each job may run ahead by a tenth of a second of the fleet, at its own weight.** The lighter job's allowance is then the larger, and over 6 s
  the ratio was 2.68. Two jobs now allow each other the smaller one.

## One slow call

One slow call idled the fleet if inputs were large. A job may hold 64 MiB of inputs, rounds seal in order, and an answered round kept its input
until its seal, because a backup asks open rounds again. With 100 KB inputs and one call of 40 s, 319 of 320 slots waited for it.

| Option | Why not |
| --- | --- |
| Drop an answered round's input | A backup would lose it |
| Raise the limit | It bounds snapshots, and any limit fills behind a long enough call |
| Move every input to history when its round opens | It doubles the writes of every job, and a second try would wait for the disk |
| **Move it once no seat can be dealt again, if the job has used a quarter of its room** | Built. A backup reads such inputs from history. |

The record expires a minute after the latest deadline of the job's open rounds. Deleting it at the seal would have left it for ever on a replica that missed the order.
A round with a silent seat, or a failed one that may be tried again, keeps its input.

The cluster was only half of it. `map` keeps each input until its seal, in case it must ask again, and it stopped at 64 MiB too. It now counts only inputs that
have yet to start toward that, and holds 1 GiB at most.
