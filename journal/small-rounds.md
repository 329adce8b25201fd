# What a small round costs

## The aim, and the first miss

One driver with default settings, fan-out 3 and instant handlers should get 4,000 rounds a second by every path, twice what Ray does, and one round
on an idle cluster should take 8 ms. **None of these is met.** One job lives on one leader, and that leader is a whole core at 1,000 to 1,800 rounds a second.

`tools/time_small_rounds.py` measures it with 12 workers in 3 processes, and checks every sum. The 32-core machine had a load of 20 to 40 from
other work. That moved CPU time as well as wall time: the same commit cost its leader from 552 to 996 µs a round within two minutes.
A follower's cost moved in step, so the leader's cost over a follower's is the steadier measure. It is about 5.

Ray 2.61 ran straight after each run below, on the same 16 cores and with only loopback. It had 12 actors and 256 panels in flight, and it replicates and stores nothing.

| Input | Path | Rounds a second | Leader, µs a round | All servers and the driver, µs | Workers, µs |
| --- | --- | --- | --- | --- | --- |
| 100 bytes, 10,000 rounds | Python | 1,047 | 987 | 2,415 and under 139 | 201 |
| | HTTP | 990 | 988 | 2,569 and under 144 | 193 |
| | Command line | 943 | 1,007 | 2,526 and 233 | 191 |
| | Ray | 790 | | 74 and 2,418 | 5,457 |
| 64 KiB, 2,000 rounds | Python | 416 | 2,095 | 7,295 and under 525 | 1,000 |
| | HTTP | 341 | 2,190 | 8,780 and under 600 | 1,045 |
| | Command line | 295 | 2,035 | 7,745 and 1,737 | 1,015 |
| | Ray | 633 | | 75 and 2,830 | 6,150 |

Other runs of Python gave 990 to 1,771 on small inputs, and 231 on large ones. Ray's others gave 751 and 1,037, and 397 and 432.

One idle round took a median of 12.6 to 23.7 ms over all runs, the same in Python and HTTP, and 9.7 ms at the least. Ray's took 4.4 to 8.8 ms.

## Where the time goes

The first guess was the clients, since HTTP took a request for each round and the command line prints each seal. It was wrong: all three
paths now stop at the same rate, with the leader's core full and the driver at a quarter of one. HTTP did need a way to keep thousands of rounds in
flight without as many connections, so it gained `POST /v1/jobs/JOB/batch`.

The leader's profile is flat. No function has 5% to itself, and a round makes well over a thousand calls.

| Step | Share of the samples that held the interpreter |
| --- | --- |
| Looking at open rounds, labelling and sealing | 21% |
| Dealing a new round's seats | 12% |
| Writing history, on its thread | 9% |
| Applying entries, as every replica does | 8% |
| Hearing gateways' reports | 6% |
| Sending updates and storing seals | 5% |
| Taking submits, and logs of seats | 3% each |
| Samples whose stacks could not be read whole | 26% |

## What was tried

Dealing one round asked each gateway's session for its supply about four times, and built a key each time. Remembering the answer between reports took the leader
from 5.18, 4.95 and 4.97 followers' worth to 4.93, 4.85 and 5.00. That is within the noise, so it was not kept.

## A second pass

A sampler inside the leader showed what the flat profile had hidden: a round was labelled at its start, as gateways confirmed its deal, when its results came, and
again when the round before it sealed. Each row below adds one change to the row above. The commits ran in turn, three times, with 8,000 rounds from Python and a
load of 20 to 45 on 32 cores. The leader's CPU time is steadier than the rate.

| Change | Leader, µs a round: median (range) | Rounds a second: median (range) |
| --- | --- | --- |
| Before, 4aa0a7b | 918 (858 to 939) | 1,080 (1,055 to 1,130) |
| Keys looked up 240 to a statement, and cheaper accounts of pending records | 904 (886 to 986) | 995 (638 to 1,129) |
| No look when a gateway confirms a deal, and no labelling once every seat is fresh | 821 (789 to 891) | 1,099 (884 to 1,121) |
| Up to 18 of a job's rounds in one entry share a deal | 715 (712 to 736) | 1,257 (1,147 to 1,277) |
| A job's constants worked out once, and no search for its earliest due round | 676 (675 to 709) | 1,352 (1,148 to 1,379) |
| No NumPy in admission, a short way for one zone, and the idle round's change below | 668 (652 to 676) | 1,328 (1,248 to 1,442) |

I expected most from the first, since each statement hands the interpreter to another thread. It and the last are within the noise. [Performance](../docs/performance.md#small-rounds)
has the result beside Ray: 1.7 to 1.9 times its rate on small inputs, and 0.6 to 0.8 times on large ones, where nothing was gained. The storm was not run again.

**An idle round** took three entries where two will do. The first result was logged alone, and the others waited for that commit. A lone round that is under 20 ms old now
gathers its results for up to 3 ms. The median of six medians fell from 22.8 to 20.3 ms, with ranges that overlap, and that of the least times from 16.0 to 13.4 ms, on a loaded machine.
In a trace of one round, each entry took about 3 ms, each gateway over 1 ms from the deal to its write, and the hops to the workers and back 3 ms. That leaves no room for 8 ms here.

## What it would take

4,000 a second allows the leader 250 µs, and a follower alone takes 170. The rest is spread thinly. In the sampler's shares, sealing is 13%, starting a round 11%, other looks 10%,
applying entries 9%, and hearing of seats and logging them 6%. A round would have to stop being an object: one entry's rounds of a job as columns, from the submit to history.
A smaller step is to give a small round to one gateway, where it now goes to three. That saves two reports a round, but then one lost node can take all its seats. Neither was built.

With the leader slowed by a tracing profiler, it lost its leadership part of the way through both runs. No run without the profiler showed that. It happened once more under a sampler that stops the process. The likely
cause is the length of a step that opens and seals hundreds of rounds, which would leave little margin on a slow machine. It was not traced.
