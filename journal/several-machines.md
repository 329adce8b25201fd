# Why several machines

## The problem

One process could hold 500 jobs' tallies in a few hundred megabytes, and would be far simpler. Three things in
the contract rule it out.

- **A receipt must outlive a machine.** A preemptible worker forgets its result once it has a receipt. With one
  disk, a lost machine loses confirmed work.
- **An answer is due within the deadline plus one second.** A lone coordinator that restarts has to load its
  state and take 40,000 connections again. At the measured cost of a TLS handshake, that alone is many seconds.
- **One Python process cannot read the frames.** A worker sends about five frames a second, and reading one costs
  some microseconds in any language, so the customer's load is more than a core before any logic.

## Options

| Option | Why not |
| --- | --- |
| One coordinator and a warm standby | Two machines cannot tell a dead peer from a cut link, so either both seal or neither does. |
| Stateless coordinators over Valkey or etcd | Each result becomes a request. The side-by-side figure is with [those of 0.1.0](figures-0.1.0.md#against-the-baseline-and-valkey). Neither survives a rolled-back disk. |
| One Raft group for all jobs | Its leader is on every round's path, and an election stops every job. |
| Every node a full peer, with workers connected to leaders | A worker is in 25 jobs, so it would need a connection to each leader, and each leader its own detector. |

## The choice

Stateless gateways in front of several Raft groups. Connections and liveness scale with gateways; tallies scale
with shards; an election stops a third of the jobs at most.

Clients got a process of their own, the front, which the first design did not have. The gateway's loop is then raw
epoll with no coroutines in it, and a large history read or a dashboard cannot delay a heartbeat.
