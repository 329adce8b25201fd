# How the client leaves a node

**The problem.** A seal is due in its reader's hands one second after the deadline, and an election takes part of
that. A frozen node keeps its sockets open, so a reader's long poll looks the same as a round still running.

**What was built.** A front beats every 40 ms while it holds a call. After about 150 ms of silence the call moves
to a link that is already open. Every call is idempotent, so one retry loop serves them all.

A fixed 150 ms would livelock against fronts that are all too busy to beat: each would be left before it answered.
So a call's patience doubles with each move, and it moves only to a node that is not also under suspicion. With
three scripted fronts that each take 500 ms in silence, a call is answered within four attempts. With a real node
frozen or killed, twelve readers see every round once, and no wait passes the period plus one second.

Sending the call to a second node while keeping the first in flight would also avoid the livelock. It was not
built, as it doubles the load on fronts exactly when they are slow.

**A reader that hung for 1.3 s.** The independent check saw it once, and I suspected the doubled patience. It was the
leader's history. A reply named the newest record as of its end but held records as of its start, so one added in
between looked like a gap. The leader asked its peers, the live one was behind, and the frozen one got its full second.
Only a reader that is a round behind reads history, as every reader is after a failover. With a follower frozen, 1 of 209 reads of an old
round took 1,089 ms; with both figures taken at one moment, the slowest of 237 took 19 ms.

Three more ways to wait too long were found by reading, and each has a test:

- A handshake that had waited for a frozen or starting node set that link's patience for good. One call now times it again.
- A long poll kept its doubled patience, and a front's one allowance for an election, for its whole 20 s. So a quiet HTTP
  stream ended at its second election. Both now start afresh once the call has been held for a while.
- A front that calls had just left did not beat for up to a second, and stayed under suspicion for that long.

The longest gap between 20 ms rounds, in 16 freezes of the leader's node, for six roaming readers and for HTTP streams through the other nodes:

| | Readers, ms | Streams, ms |
| --- | --- | --- |
| Before | 172 to 331, and once 1,270 | 171 to 333, once 1,266, and one stream ended |
| After | 158 to 306 | 162 to 304 |

The gaps fall in two groups, near 170 and near 280 ms. They differ by about the 120 ms for which a new leader holds an overdue
round while gateways claim its seats. Readers on the frozen node were no later than streams that never touched it.

**A start that moved.** `resume(start_at=)` sent a duration, so any wait in a socket or for the leader's next entry shifted
the whole schedule. It now reads the shard's clock three times, keeps the lowest offset, and sends a time on that clock.
The midpoint of a trip would be closer on average, but could start a round early. Creating a job and HTTP still send a duration.

**What a front costs.** Wake-ups, mostly: with no calls but the drill's probes, one woke 171 times a second and used 0.03 core. With `calm.toml`'s
500 jobs at a fan-out of 10, run side by side twice, three fronts went from 0.22 and 0.21 core and 960 wake-ups a second to
0.17 and 0.16 and 600. The steps were measured only together:

- The calls and replies of one turn of a loop share a write.
- A reader that is caught up, and far from its job's next start, waits up to 200 ms to ask again with the client's other readers.
  That saves most of what pushed seals would, with no second protocol and no flow control.
- The drill's driver tops up its jobs' inputs together. This changes the load and not the product.

The aim was 0.12. What is left is leaders' beats, timers, and the seals themselves, which could be batched only by delaying them.

**One loop for the sync client.** It runs the async client on a background thread, so its links stay alive between
calls. `map` could not simply wrap the async generator: that would read the caller's iterator on the loop's thread,
where a slow one stalls failover and one that calls the client deadlocks. The two share a `Window` of futures instead.

**The worst gap.** Exporting 6,260 rounds took 0.6 s without contributors and 8.5 s with them, at one call a round.
Reading 64 lists at once made that 2.9 s. `map` is bound by the cluster and not the client: at 270 rounds a second the
client used 0.12 of a core.

**A wrong guess.** NumPy's BLAS threads cost a command 2 s of CPU at start-up, which looked like the reason that it
takes 0.28 s. With one thread it took 0.26 s, so they were left alone.
