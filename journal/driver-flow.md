# How much a driver may have in hand

**The problem.** `map` kept 8 rounds open and a job could have 256, so one job of fan-out 5 finished 65 panels in 45 s on
a fleet that could do 28,000. At the other end, nothing bounded the inputs of open rounds, one job's backlog used up the
whole shard's bytes, and a flood of submits ended in timeouts. All figures here are from one shared 32-core machine
with a load average of 12 to 25, so they are rough.

**The window.** Sizing it from a count of free slots fails twice. Hundreds of drivers would each claim the same slots,
and since rounds seal in order, most of a window is rounds that have finished behind a slow one. The shard already opens a
round only when slots are free, so the number of open rounds measures both. The window is 16, plus the open rounds, plus as
many again in the queue, up to 4,096. It doubles until the fleet is full and then stays.

| Load | Result |
| --- | --- |
| One job of fan-out 5 on 6,400 slots, 2% of tasks slow | 27,907 panels in 45 s, of 28,444 that the slots allow |
| 500 drivers of fan-out 20 on 9,600 slots | 8,967 seals in 40 s, of 9,600; none under its quorum |
| One job of fan-out 3, instant handlers | 1,600 to 1,700 rounds a second, each sealed within 0.45 s |

The rule depends on the shard holding inputs back. Against a leader that opened every input at once, the window ran
away and rounds missed their deadlines.

**Whether the fleet is there** comes from the shard's leader with each batch, and not from the live count. The leader
knows that a round needs workers of one version, and it can refuse a new round while still answering a key that has its
seal. So a finished file can be read back with no workers at all.

**A flood.** 4,000 single submits a second, beside a small periodic job on the same shard:

| Submits are batched | Slowest accepted call | Slowest refusal | The other job's longest gap, with a period of 1 s |
| --- | --- | --- | --- |
| At the leader only (5d0ad94), one run | 15.9 s | 0.6 s | 2.7 s |
| At the front too, three runs | 2.5 to 6.2 s | 0.4 s | 1.3 to 1.5 s |

I had expected a line at the leader to be enough. But the leader spent its loop on reading and answering calls, so the
backlog sat in its sockets, where no line could time it. No call timed out in any run. The shard still changed its leader in
two of the three later runs, on this busy machine.

**Bytes.** A job may hold 64 MiB of inputs. Letting each job take a fixed part of what is free, as switches share their
buffers, leaves too little after a dozen backlogs when that part is large enough to give one job 64 MiB. So there are two
steps: backlogs share the first 128 MiB, and after that a job may hold a 64th of what is left of 256 MiB. A test fills
100 jobs with 50 KB inputs, and another job can still queue over 250 small ones.

**Rounds in memory.** With a faster driver the limit moved to sealed rounds, which stayed until their deadline and late
window had passed. 100,000 rounds in memory took 0.16 s of the loop for a snapshot, and a deadline of ten
minutes would keep a million. A submitted round that can have no late work now retires 3 s after its seal, and history gives
its outcomes for as long as before. My first measurement said 0.9 s, but most of that was Python's collector, which nodes turn off.
