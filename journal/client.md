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

**One loop for the sync client.** It runs the async client on a background thread, so its links stay alive between
calls. `map` could not simply wrap the async generator: that would read the caller's iterator on the loop's thread,
where a slow one stalls failover and one that calls the client deadlocks. The two share a `Window` of futures instead.

**The worst gap.** Exporting 6,260 rounds took 0.6 s without contributors and 8.5 s with them, at one call a round.
Reading 64 lists at once made that 2.9 s. `map` is bound by the cluster and not the client: at 270 rounds a second the
client used 0.12 of a core.

**A wrong guess.** NumPy's BLAS threads cost a command 2 s of CPU at start-up, which looked like the reason that it
takes 0.28 s. With one thread it took 0.26 s, so they were left alone.
