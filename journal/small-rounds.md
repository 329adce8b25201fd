# What a small round costs

## The aim, and the miss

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

## What it would take

4,000 a second allows the leader 250 µs, and a follower alone takes 100 to 200. Trimming cannot get there. Messages are already batched, but each round still
has its own seat table, deal, labels, log of seats and history rows. The next thing to try is one deal for all the rounds that an entry opens for a job, and a
seal that skips labelling when every seat is fresh.

With the leader slowed by a tracing profiler, it lost its leadership part of the way through both runs. No run without the profiler showed that. The likely
cause is the length of a step that opens and seals hundreds of rounds, which would leave little margin on a slow machine. It was not traced.
