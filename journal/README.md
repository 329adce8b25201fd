# Journal

Each file records one decision: the problem, the options and their figures, the choice, and the wrong guesses. An entry describes
the code of its day, so file names and figures in it may be old. [The manual](../README.md#manual) describes today's product.

## Replication and storage

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [Why several machines](several-machines.md) | Stateless gateways in front of several Raft groups, with a separate process for clients. | Yes |
| [Our own Raft](own-raft.md) | A pure core of our own, since the rules for voting had to change. | Yes |
| [Recovery](recovery.md) | A replica with an unproven disk takes a new identity. If too few are proven, all must vote. | Yes |
| [Model-checking recovery](model-checking.md) | A model found three ways to lose an entry, and each was mended. | Yes |
| [What is replicated](what-is-replicated.md) | Every contribution. Logging only seals was built, and saved CPU only for vectors. | Yes |
| [One entry in flight](one-entry-in-flight.md) | The leader decides, followers only record, and signed tickets replace tables of offers. | Yes, but [every round is now checked](rules-in-python.md) for a worker that counts twice |
| [The log](log-storage.md) | Plain append files, which had a better tail than SQLite and LMDB. | Yes |
| [Sealed history](history-storage.md) | SQLite, with checksums and two indexes that must agree. | Yes |
| [Damage or trouble](damage-or-trouble.md) | Only listed errors count as damage. Any other stops the replica with an alarm. | Yes |
| [Deleting data](deleting-data.md) | History zeroes its unused bytes, and a snapshot replaces the log's old files. | Yes |
| [The shard's clock](shard-clock.md) | It counts only time that has provably passed, so no wall clock can expire anything. | Yes |
| [Backup and restore](backup.md) | A backup copies records, and cuts each job at its last seal. | Yes |
| [Large values](bulky-results.md) | Replicas store them in pages, and the reader combines a result of over 4 MiB. | Yes |

## Seats and rounds

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [The quorum rule](quorum-rule.md) | A share of the living, above a fixed floor. The quorum rises again when a suspect returns. | The formula does. [Facts about seats](facts-about-seats.md) changed which seats are in the base |
| [Silent, or never offered](silent-or-unoffered.md) | The log kept a bit for each seat that had been offered. | No: replaced by [seats as state](seats-as-state.md) |
| [Seats as state](seats-as-state.md) | Gateways report whole sets of seats, and one pure function derives each label. | The design does. [Facts about seats](facts-about-seats.md) replaced its evidence and its count of attempts |
| [Facts about seats](facts-about-seats.md) | Workers acknowledge tasks and attempts have numbers. A seat needs a worker unless one is known to have taken it. | Yes |
| [Partial partitions](partial-partitions.md) | A leader reaches a gateway through a follower when the direct link is cut. | The routes do. Its rules for a lost gateway's seats were [replaced](facts-about-seats.md) |
| [Late work](late-work.md) | It waits in the gateway, behind fresh work. | Yes |
| [Who is silent](detector.md) | A learned margin and a rule for crowds. A fixed timeout was built, and made more mistakes under loss. | Yes |
| [The live count](live-count.md) | Gateways send the changes in their workers to every catalog replica. A worker counts until its last frame is 1.9 s old. | Yes |
| [Benching](benching.md) | Strikes belong to a handler, a version and a deadline. | Yes |
| [Panels](panels.md) | Each tag's seats follow the rules of a whole round. | Yes |
| [Costly aggregates](costly-aggregates.md) | C scans values without decoding them, and a leader combines them in timed pieces. | Yes |

## Sharing workers, and overload

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [Pulling offers](pulling-offers.md) | Seats wait at gateways, and an input starts when a quorum of slots is free. | Yes, and [claims](claims.md) closed its gap between shards |
| [Providers](providers.md) | The leader throttles a job's starts from its workers' retries and failures. | Yes |
| [Passing the head](passing-the-head.md) | The head of a line saves free slots for 0.75 s, and other jobs may then pass it. | Within one priority. [Claims](claims.md) save for longer against a lower one |
| [Claims](claims.md) | A line's head leaves a claim at the gateways, so priorities and weights hold across shards. | Yes |
| [A driver's window](driver-flow.md) | It grows with the job's open rounds, and submits travel in batches. | Yes |
| [Refusing new jobs](capacity.md) | Fixed limits on the load of a shard and of a gateway, in which a round counts as 800 seats. | Yes |
| [Overload](overload.md) | Timeouts stretch under starvation, and a leader sheds new starts by the lag that it measures. | Yes |
| [Many open rounds](many-open-rounds.md) | A leader's step and a gateway's report are bounded, and jobs take turns. | Yes |
| [Signals for sizing a fleet](signals.md) | Free slots come from the census, and waiting seats are counted on request. | Yes |

## Workers and drivers

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [The worker library](worker-library.md) | Connections have a thread of their own, and a small process forks isolated handlers. | Yes |
| [A worker as a guest](worker-as-guest.md) | A slot is free only when its code has stopped, and a drain ends on time. | Yes |
| [What isolation inherits](isolated-state.md) | Processes share only what goes one way, and anything else is refused at the start. | Yes. Its first choice, to run some hooks again, was taken out |
| [A command's replies](command-replies.md) | A process is kept for another task only if its reply repeats the task's id. | Yes |
| [When a worker sends](holding-results.md) | Results that cannot decide a round wait to share a frame. Sending at once was built, and cost more. | Yes |
| [Credentials in errors](credentials-in-errors.md) | The worker and the leader redact known values and known shapes. | Yes |
| [Leaving a node](client.md) | A client moves its call after about 150 ms of silence, with a patience that doubles. | Yes |
| [Keys and retries](keys-and-retries.md) | A key records its version and status, and `map` tells an outage from a poison item. | Retries do. [Questions](questions.md) replaced what a key records |
| [Questions](questions.md) | A key lists its earlier rounds, and each call keeps to one version. | Yes |
| [Users' data](users-data.md) | Values travel as they were sent, and a file's content never chooses how it is read. | For values. [Whole files](whole-files.md) replaced the rule for files |
| [Whole files](whole-files.md) | A file with one sound reading is read, and any other is refused with the cause. | Yes |
| [HTTP](http-api.md) | It shares the front's process, and large bodies go to a thread or a child. | Yes |
| [An install for workers and drivers](client-install.md) | A second build of the same source, with no C and none of the server's libraries. | Yes |

## Speed

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [What each step bought](speed.md) | Larger batches and native loops took the nodes from 8 cores to about 4. | The changes do, but exact seat labels have cost more since |
| [A gateway in C](native-gateway.md) | Loops over results moved to C, which halved the gateways' CPU. | Yes, and its rules now have [definitions in Python](rules-in-python.md) |
| [What a shard costs](shard-cost.md) | Results are decided in C and logged in runs. The aim for CPU was missed. | Yes |
| [Rules in Python](rules-in-python.md) | Plain Python defines each rule, and tests hold the C to it. | Yes |
| [Resting](resting.md) | Idle groups beat slowly, and chores share their wake-ups. | Yes |
| [Failover](failover.md) | Garbage is collected in small steps, and the election timeout stays at 130 ms. | Yes |
| [Direct TLS](direct-tls.md) | Encrypting in bulk saves a tenth of a gateway. The aim was missed. | Yes |
| [Relays](relay.md) | One link carries all of a machine's workers, and sends less than they would. | Yes, but [acknowledged tasks](facts-about-seats.md) replaced its guess at what had arrived |
| [One node a round](one-node-a-round.md) | A relayed round goes to a few gateways on its leader's node, so a lost node delays only its own shards. | Yes |
| [Every shard and every gateway](bystanders.md) | Gateways with no stake report rarely, which cuts messages at 48 nodes to under a quarter. All groups share one port. | Yes, though the cost is not yet flat |
| [Small rounds](small-rounds.md) | Fewer looks and shared deals cut a round's cost by a quarter. One leader seals about 1,400 a second, against an aim of 4,000. | Still open |

## Operating

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [Balancing](balancing.md) | A steward moves leaders and workers by measured load and speed. Jobs stay in their shards. | Yes |
| [The supervisor](supervisor.md) | It imports once and forks, and no child can outlive it. | Yes |
| [Secrets on disk](secrets-on-disk.md) | Secrets get a `.gitignore`, and a token never goes to another machine in the clear by default. | Yes |
| [Host names](host-names.md) | Lookups are shared, and the last answer serves while name servers are slow. | Yes |
| [Dependencies](dependencies.md) | A library must take a hot loop out of Python, or do a job that is risky to write again. | Yes |

## Checking

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [The simulator](simulator.md) | The real servers run on a fake event loop, network and disk. | Yes |
| [Exhaustive search](exhaustive-search.md) | Every pair of faults is tried on the real cores, and only seals are judged. | Yes |
| [The drill](drill.md) | A synthetic fleet on the real worker core, with an audit of its records. | Yes, with [a stricter audit](drill-audit.md) |
| [The drill's audit](drill-audit.md) | A living worker's seat must be owed, except as the promises allow. | Yes |
| [One record](one-record.md) | Tests on real processes share one checker. Three checkers remain, against an aim of two. | Yes |
| [An independent check](independent-check.md) | A checker written from the promises alone, with real workers in processes. | Yes |

## Records of runs and reviews

These decide nothing by themselves. [Performance](../docs/performance.md) has the current figures.

| Record | Outcome | Does it stand? |
| --- | --- | --- |
| [The baseline](baseline.md) | The first whole system carried the storm on 9 cores, with a p99 of 1.7 s or more. | As a point of comparison |
| [The figures of 0.1.0](figures-0.1.0.md) | The storm had a p99 of 934 ms on 4.1 cores. | No: those seat labels were cheaper, and sometimes wrong |
| [Figures from before 0.2.0](figures-before-0.2.0.md) | Behind relays, three machines carried the storm with a p99 of 1.0 to 1.6 s. | The figures are old |
| [The figures of 0.2.0](figures-0.2.0.md) | On one machine with TLS, the storm's p99 was 1,046 ms behind relays. Direct, it was slower than on 0.1.0. Two harder scenarios broke promises. | Yes |
| [The soak](soak.md) | Twenty minutes found a gateway that never caught up, uneven gateways and growing memory. | The fixes do, and the figures are old |
| [Real machines](real-machines.md) | No fault lost a receipt or counted a result twice. Some gave wrong labels and counts. | The fixes do, and the figures are old |
| [Scaling out](scaling-out.md) | Capacity grew with machines. Ten times the load was not run. | The figures are old |
| [Large runs](large-runs.md) | Five times the storm kept every promise on 12 nodes. Ten times did not fit, and a fleet on 997 machines broke promises. | Yes |
| [A review of the design](design-review.md) | It removed import cycles and found four bugs. A test now holds the layers. | Yes |
| [First use](first-use.md) | A trial from the manual alone led to better errors and quicker commands. | Yes |
| [A newcomer's review](newcomer-review.md) | It led to a glossary, a theory on each hard module, and two missing tests. | Yes, and it lists what is still open |
