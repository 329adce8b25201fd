# A relay is mended on its own machine

## The problem

A relay of 40 workers sends its node about 30 packets a second. The same workers send 280 by themselves, and need 40 TLS handshakes
first. So every way of losing a relay multiplied its load, at the moment when something was already wrong:

| What happened | What it cost |
| --- | --- |
| A relay crashed. Its unit restarted it after 1 s, and workers waited 0.4 s. | All of them dialled the nodes, and came back 1 to 4 s later. |
| The DaemonSet was upgraded, 5% at a time. | The same, for 2,000 of 40,000 workers at once. |
| No node answered for 10 s. Relays then sent their workers away, in case those could do better. | The whole fleet's handshakes met the cluster as it came back, which took over the promised 5 s. |
| A tenth of 1,000 relays were killed, on one 32-core host. | 4,000 handshakes in 0.3 s. The gateways went from 4.7 cores to 9.4, a node got 47,000 packets in one second, and 430 starts were skipped. |

Workers also dialled three times a second for as long as an outage lasted, and one with a round trip of 500 ms never connected at all.

## Decisions

### A parent, and no warm spare

The parent holds the listening socket, has imported everything, and forks. A worker whose connection breaks already dials its relay once more,
so it waits in the socket's queue while the new process links. Nothing in the worker or the protocol changed.

| Option | Against it |
| --- | --- |
| A quicker restart by systemd | The interpreter needs about 0.5 s to start, and the socket is gone meanwhile. It does not notice a freeze. |
| A spare process with its own links | Each node would hold twice the idle links, at 3.5 packets a second each, to save one handshake. |
| Passing the workers' sockets and tasks to the next process | A crashed process passes nothing. Workers already resend all that it held. |

Only the parent was built. It counts its own looks, not seconds, so a stall of the whole machine replaces nothing. A child that is runnable gets 3 s instead of 0.5 s,
since its successor would wait for the same core.

A drill's `kill_relays` and `pause_relays` still take the whole relay down for their whole time. They stand for the faults that a parent cannot mend.

### Upgrades

`--take-over` lets a new relay bind the old one's path. On SIGTERM the old one sees that the path is no longer its own, and closes its workers' connections
without a MOVE. Workers of every release then dial the same path again.

### No scouts in an outage

A relay now keeps its workers however long it has no link. That strands them if only the relay's way to the cluster is broken, as by a stale profile.
Sending one worker ahead every few seconds would find that out, but in a long outage it would send them all. The relay's health check fails meanwhile, and new workers still dial the nodes.

### Backing off inside 3 s

Promise 4 gives a worker 3 s from the end of an outage, in which it must get past every frozen node. So it cannot back off far. After 6 s of failures
its pauses take all the room that is left: 1.4 s with three nodes, 0.93 s with five, and less if it has a relay to try too. That is a quarter to a third of the dials.

The same sum had 1.5 s unused after a relay's connection broke, since nothing had to be noticed first. Workers now spend a random part of it trying the relay again.
A round with a patience under 1.7 s can lose their seats by that, where it would have kept them before. It happens only when the parent has died too.

### Distant workers

Once every node has failed, a dial gets longer to connect. The kernel's round trip then sets the wait for the welcome, and for the next dial.
Timing the dial in Python would have let a stalled worker learn a patience that broke its way back.

I first gave every worker 0.9 s to connect, and the test of the ways back found one of 3.06 s. A worker that has been welcomed now gets 0.6 s.
Through a tunnel device that added 500 ms, a direct worker joined in 3.3 s and one behind a relay in 0.9 s, and their rounds took 0.53 s.
A proxy near the worker hides the distance from the kernel, and such a worker has only the usual 1.8 s, or 0.9 s with five nodes.

### Relays first

A node cannot tell who is calling before TLS, and a second port would need a second route through every load balancer. So a relay offers an ALPN name,
and the node accepts connections ahead of their handshakes and looks for it in the first record.

## What went wrong

- **`signal.sigtimedwait` returns an uninitialised result** when a process is stopped past the timeout and then continued. The parent took that for SIGTERM, and
  a relay ended whenever it was thawed. It now uses the call only to sleep.
- **A thawed relay displaced its own workers.** Their last try had left a HELLO in its queue, which it joined, and the node then dropped their newer connections.
  A connection that has already closed is now not read.
