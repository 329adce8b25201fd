# The storm without relays, and what a lost node costs a gateway

This describes commit 88e5298f, which was [held back](held-back.md).

## The problem

Plain `tallyhouse drill scenarios/storm.toml` had a p99 of 1,161 and 1,250 ms on 5.8 cores, where the aim is 1,100. It counted 97% of late work, against a bound of 98%.
With its faults packed into 24 s it had once collapsed. The suspects were leaders, which heard too many descriptions of each round.

**The aim has not been shown.** On 32 quiet cores, one metered, unaudited run of the first 50 s, before writes had threads, had a p99 of 1,158 ms and 158 rounds over 1,100. A whole storm allows 150.
The only audited run had 16 cores of a busy host, and its fleet lagged by 574 ms. It failed: p99 was 2,326 ms, 2 seals were late, 251 starts were skipped outside the timed minute, and 96.8% of late work counted.

With the faults packed, on 16 cores that the fleet and nodes filled, one metered run before these changes and one after had a p99 of 1,736 and 1,382 ms, and 613 and 215 rounds over 1,100.
The second has other work too.

## What the traces showed

Runs under `tools/storm/traced.py` also counted each description by its cause, and each write by its kind.

| Finding | Change | Figure | Before | After |
| --- | --- | --- | --- | --- |
| A round had a share on all six gateways, and each share is described four times. | A node's share goes to one gateway. | Shares a second; writes of tasks | 1,500; 56,000 | 750; 56,000 |
| After a node returned, 2,000 workers a second were moved to it, each with five seats. Every open round was described again and again. | A worker **winds down** before it is moved. | Descriptions a second for brought seats | 2,500 to 12,800 | 250 to 1,050 |
| A frozen node's seats of the last 0.4 s were not known to have reached their workers, so they were dealt again. The first workers' results were then refused. | Where no worker can be back within the patience, acknowledgements are told every 0.125 s. That is one more description a share. | Results refused as `seat_taken` after the freeze | 71,000 | 27,000, 29,000 |
| Dead and cut-off workers were each sent a beat every 0.9 s, for 15 s. | A silent crowd gets none. | Such writes a second in the partition | 26,000 | 8,600 |
| Writes were a third of the longest steps, nearly all of it in the kernel. | Three threads share any run of 500. | Rounds over 1,100 ms at the kill; p50, ms | 147, 146; 864, 862 | 118; 858 |

The first four were counted on 16 cores, and the last on 32 quiet ones, with one run for each figure. The threads did not change the gateways' CPU.

Four small changes have no figure of their own. A gateway that is behind hurries no direct worker, and puts 15 tasks in a frame, not 9. A crowd's hellos are read by the poll that accepts them.
The table of files is grown at the start, since it passed 8,192 in the middle of the crowd.

## What is left at the kill

Nearly all rounds over 1,100 ms were due within 0.6 s of the kill. They wait for that node's 6,000 workers, who come behind the 10,000 that the partition has just let go.

| One run each, on 32 quiet cores | Welcomes in each 0.2 s from the end of the partition, in hundreds | Rounds over 1,100 ms | Gateways' cores |
| --- | --- | --- | --- |
| Two gateways a node | 41, 40, 53, 27 | 147 | 2.7 |
| With three threads for writes (as built) | 5, 70, 63, 26 | 118 | 2.7 |
| Four gateways a node | 5, 61, 67, 31 | 158 | 3.5 |
| Workers pause for up to 0.1 s before they dial, not 0.3 | 0, 65, 63, 32 | 146 | 2.7 |

The last welcome comes at the same time however many gateways there are. So the limit is probably the synthetic fleet, whose 27 processes make all those connections.

## A relay's switch

A recording of the kill, with one gateway a node, showed two faults that a profile had spread over thirty places.

- **A switch did not fit in one read.** It is about 380 KB for 400 workers. A standby's TCP window was 128 KB, a poll read 256 KB of a socket, and past 4 MB in all it read less than one TLS record.
  So a switch took three steps or more, up to 25 links seemed to lag, and their workers' rounds were described at every change: 221 ms of one gateway's 802. A link's buffer is now 1 MB from its hello, and a poll reads that much.
- **Each JOIN or LEAVE restarted the parse.** Only a switching relay needs that, since any other's workers wait for their welcomes. In a replay of the kill's second, 343 passes became 57, and 435 ms became 394.

A node still starts two gateways. After these changes, in one metered run each of the first 23 s, one gateway took 2.86 cores with the replicas, and had 125 rounds over 1,000 ms. Two took 3.33, and had 83.

## What did not work, and wrong guesses

- **That leaders should read descriptions only when they look.** `OpenRounds.hear` had been 40% of a starved leader. In a new trace of every node starving it was 2%: the limit was the gateways, whose steps took a second, two thirds of it in sockets.
  In the storm, halving the shares and winding down removed most of what was there to save. It was not built for wide rounds.
- **That larger shares cost 15% more frames,** as [they once did](seats-as-state.md). They cost none now.
- **A crowd's hellos as columns,** with one shared `Hello` and no object for each worker: about 8% of a greeting, within the noise. The time is cache misses in the tables that each worker must enter. Not kept.
- **NumPy for the latest frame of a round's silent workers** was slower, cold, than the lists that it replaced. It is now in C.
- **Telling a closing round of losses less often** (after 2% of the workers have changed or 0.25 s, not 0.5% or 0.1 s) cut a replay of the wave from 5,278 descriptions to 4,111.
  Each untold seat delays its round by about 1.3 ms, so it was not kept.
- **A second gateway that holds only standbys** was weighed again. Relays would have to move back after each fault, about 100 times in a storm, and by estimate that leaves 0.15 core of the saving.
