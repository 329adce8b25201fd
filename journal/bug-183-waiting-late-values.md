# Bug 183: one job's waiting late values made gateways throw out every job's workers

**Found by** an independent model tester of the seats.

**How it showed.** 60 workers answered 40 rounds too late, with 1 MB each, and the job had no next round. Gateways disconnected workers over
4,000 times in 40 s, and another job's rounds were partial or short.

**Cause.** Late work with no open round waits at its gateway, and had no limit. Past 512 MiB a gateway disconnected any worker that sent over 2 KiB,
for any job. The worker came back with the same values.

**Fix.** `gateway/room.py`. A gateway's reports name each job of which it holds more late values than one round can take. The leader then refuses
those that would wait, as `late_share`. A crowded gateway disconnects only senders for the jobs that hold more than their share.

**A wrong guess.** That the gateway could refuse them itself. A refusal must be as firm as a receipt, so it has to be logged.

**Later.** A job also starts no round while a gateway holds over 64 MiB of its fresh values, so a steady excess no longer fills the gateway.
That costs it starts. It was tried on the made-up clock only.

**Still open.** A job can fill a gateway with the fresh values of rounds that are open already, if they come faster than the log takes them. A worker that it shares with another job
is then disconnected, and its other seats wait for it. The cure is a frame that tells a worker to hold one job's results, which the protocol lacks.
Reading less from the connection would hold up the other job's results just the same. `tests/known/test_timing.py` shows it.

**Test.** `tests/seats/test_gateway_room.py`.

**Cost.** Late values past 32 MiB on one gateway are refused, where a few more of them might have joined the next round. A gateway may hold 640 MiB, not 512.
`Report` has a new field.
