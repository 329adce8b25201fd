# Journal

Each file records one decision: the problem, the options and their figures, the choice, and the wrong guesses. An entry describes
the code of its day, so file names and figures in it may be old. [The manual](../README.md#manual) describes today's product.

The steps from 0.8.0 to 0.9.0 are one commit here, 0e34fe30, but for the fixes of bugs from 3001 on. Entries that name a commit which this history lacks, such as 7fef2f91, use it only to tell measured builds apart.

## Replication and storage

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [Why several machines](several-machines.md) | Stateless gateways in front of several Raft groups, with a separate process for clients. | Yes |
| [Our own Raft](own-raft.md) | A pure core of our own, since the rules for voting had to change. | Yes |
| [Recovery](recovery.md) | A replica with an unproven disk takes a new identity. If too few are proven, all must vote. | Yes |
| [Model-checking recovery](model-checking.md) | A model found three ways to lose an entry, and each was mended. | Yes |
| [Timers that follow the hardware](measured-timers.md) | Waits for votes and hand-overs grow with the measured round trip and sync, and neither is taken for overload. | Yes |
| [One round trip for each entry](one-round-trip.md) | Followers count an entry's holders themselves, so its digests come back with its acknowledgements. | Yes |
| [Zones](zones.md) | One number for each group, which no move for balance may raise. Replicas move until it is as low as the nodes allow. | Yes |
| [Refilling an empty replica](refilling.md) | It copies a peer's live files, at 191 MB a second where rows gave under 2. | Yes |
| [Bounded disks](bounded-disks.md) | A trim is a number in the job's state, sizes are kept with each commit, and large jobs stop first. | Yes |
| [Replacing dead nodes](replacing-dead-nodes.md) | After a time that the operator sets, a silent node loses its replicas, but stays listed. | Yes |
| [What is replicated](what-is-replicated.md) | Every contribution. Logging only seals was built, and saved CPU only for vectors. | Yes |
| [One entry in flight](one-entry-in-flight.md) | The leader decides, followers only record, and signed tickets replace tables of offers. | Yes, but [every round is now checked](rules-in-python.md) for a worker that counts twice |
| [The log](log-storage.md) | Plain append files, which had a better tail than SQLite and LMDB. | Yes |
| [Sealed history](history-storage.md) | SQLite, with checksums and two indexes that must agree. | Yes |
| [Damage or trouble](damage-or-trouble.md) | Only listed errors count as damage. Any other stops the replica with an alarm. | Yes |
| [Deleting data](deleting-data.md) | History zeroes its unused bytes, and a snapshot replaces the log's old files. | Yes |
| [The shard's clock](shard-clock.md) | It counts only time that has provably passed, so no wall clock can expire anything. | Yes, but a follower now [sets its clock back](bug-401-mixed-builds.md) only on proof |
| [An object store](object-store.md) | Nodes sign URLs, the log says which objects are needed, and a listing of the store finds the rest. | Yes |
| [Large values in programs](large-values-in-programs.md) | A worker leaves what an aggregate could look at, an outage is a `Retry`, and readers average tensors. | Yes |
| [Backup and restore](backup.md) | A backup copies records, and cuts each job at its last seal. | Yes |
| [Continuous backup](continuous-backup.md) | A replica sends what has changed since a copy that it keeps. No backup holds a secret. | Yes |
| [Large values](bulky-results.md) | Replicas store them in pages, and the reader combines a result of over 4 MiB. | Yes |

## Seats and rounds

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [Random streams](random-streams.md) | Each part of the simulator draws from its own, so a change of timing leaves a seed its faults. | Yes |
| [Checks put back](checks-put-back.md) | The excuses that the simulator and the drill had gained are gone, and a workload of judges finds false seals. | Yes |
| [Settled rounds](settled-rounds.md) | A round that no late work can join has its seal logged early. Readers keep their own cursors. | Yes |
| [Waves, and a round seat by seat](waves.md) | A round's own fan-out grows by an entry, so no other rule knows of waves. | Yes |
| [The quorum rule](quorum-rule.md) | A share of the living, above a fixed floor. The quorum rises again when a suspect returns. | The formula does. [Facts about seats](facts-about-seats.md) changed which seats are in the base |
| [Silent, or never offered](silent-or-unoffered.md) | The log kept a bit for each seat that had been offered. | No: replaced by [seats as state](seats-as-state.md) |
| [Seats as state](seats-as-state.md) | Gateways report whole sets of seats, and one pure function derives each label. | The design does. [Facts about seats](facts-about-seats.md) replaced its evidence and its count of attempts |
| [Facts about seats](facts-about-seats.md) | Workers acknowledge tasks and attempts have numbers. A seat needs a worker unless one is known to have taken it. | The facts do. [Patience](patience.md) replaced its graces |
| [Patience](patience.md) | An unheard worker keeps its seat in proportion to the deadline, on one clock that stops while the cluster cannot hear, and outlives a leader. | Yes. [Every silence](every-silence.md) changed its default |
| [Every silence gets the patience](every-silence.md) | One wait for a silent worker, link, relay or machine. It is at least 3 s where a round is its input's only chance. | Yes |
| [A process's own stalls](stalls.md) | One record of them in each gateway, replica and front. | Yes |
| [Partial partitions](partial-partitions.md) | A leader reaches a gateway through a follower when the direct link is cut. | The routes do. Its rules for a lost gateway's seats were [replaced](facts-about-seats.md) |
| [Late work](late-work.md) | It waits in the gateway, behind fresh work. | Yes |
| [Short pauses](short-pauses.md) | Workers that pause together for under 0.1 s are not a wave. The promise trials' workers run with no collector. | Yes |
| [Who is silent](detector.md) | A learned margin and a rule for crowds. A fixed timeout was built, and [made more mistakes](detectors.png) under loss. | Yes |
| [The live count](live-count.md) | Gateways send the changes in their workers to every catalog replica. A worker counts until its last frame is 1.9 s old. | Yes |
| [Benching](benching.md) | Strikes belong to a handler, a version and a deadline. | Yes |
| [Several seats for a worker](several-seats.md) | Workers are counted in places, and a seat is barred to a worker that has had it. | Yes |
| [Judges' weights](weights.md) | Exact totals, and a vote is decided only against a bound on the missing weights. | Yes |
| [Panels](panels.md) | Each tag's seats follow the rules of a whole round. | Yes |
| [Costly aggregates](costly-aggregates.md) | C scans values without decoding them, and a leader combines them in timed pieces. | Yes |
| [Bounds in a value's own type](bounds-in-narrow-floats.md) | An array is compared in its type. A bare number may also be exactly a bound as float32 or float16 rounds it. | Yes |
| [A job's last round](last-round.md) | Round numbers stay at 32 bits. At 4,294,967,039 a job takes no more. | Yes |

## Sharing workers, and overload

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [Pulling offers](pulling-offers.md) | Seats wait at gateways, and an input starts when a quorum of slots is free. | Yes, and [claims](claims.md) closed its gap between shards |
| [Providers](providers.md) | The leader throttles a job's starts from its workers' retries and failures. | Yes |
| [Passing the head](passing-the-head.md) | The head of a line saves free slots for 0.75 s, and other jobs may then pass it. | Within one priority. [Claims](claims.md) save for longer against a lower one |
| [Claims](claims.md) | A line's head leaves a claim at the gateways, so priorities and weights hold across shards. | Yes |
| [A driver's window](driver-flow.md) | It grows with the job's open rounds, and submits travel in batches. | Yes, but [finished answers](map-by-facts.md) now take no room in it |
| [`map` by facts](map-by-facts.md) | `map` reads settled rounds, tries a few canaries on an unproven version, and asks a failed input once more. A task that keeps asking to retry moves. | Yes, but [one rule](one-version-rule.md) replaced the canaries |
| [Refusing new jobs](capacity.md) | Fixed limits on the load of a shard and of a gateway, in which a round counts as 800 seats. | Yes |
| [Overload](overload.md) | Timeouts stretch under starvation, and a leader sheds new starts by the lag that it measures. | In part. [A window](window.md) replaced its start rate |
| [One window, and calls that stay put](window.md) | Rounds start as others seal, and an overloaded shard holds no election and moves no call. | Yes |
| [Shards that wait for the same slots](shared-slots.md) | Each leaves its rivals the slots that they are about to take. | Yes |
| [Many open rounds](many-open-rounds.md) | A leader's step and a gateway's report are bounded, and jobs take turns. | The bounds do. [Quiet rounds](quiet-rounds.md) raised its limits |
| [Signals for sizing a fleet](signals.md) | Free slots come from the census, and waiting seats are counted on request. | Yes |
| [Readers share their front's call](shared-readers.md) | Readers who ask alike share one long poll and one rendering. The front keeps no seals. | Yes |
| [Following jobs](following-jobs.md) | A leader feeds a follower its source's seals at a logged cursor. Rival lines open in bulk. | Yes |

## Workers and drivers

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [The worker library](worker-library.md) | Connections have a thread of their own, and a small process starts isolated handlers. | Yes, but that process is now a [fresh interpreter](fresh-interpreters.md) |
| [Saved state, spend and timeouts](task-notes.md) | Notes go by the worker's connection, and are confirmed once synced. Spend is totals in short-lived accounts. | Yes |
| [A round's timeline](timeline.md) | Stalls and long waits in the queue are records beside the seal, so the calm stores nothing. | Yes |
| [Tables](tables.md) | Spend by seat is appended to history, outside the seal. Followers serve the pages, and a value is typed only where that loses nothing. | Yes |
| [Confirmed saves](confirmed-saves.md) | A save or spend is promised only once its future has ended. | Yes |
| [A budget without a price](budget-without-a-price.md) | No more tasks are out than slots, and a run that has spent asks before it repeats. | Yes |
| [A worker as a guest](worker-as-guest.md) | A slot is free only when its code has stopped, and a drain ends on time. | Yes |
| [What isolation inherits](isolated-state.md) | Processes share only what goes one way, and anything else is refused at the start. | No: replaced by [fresh interpreters](fresh-interpreters.md) |
| [Fresh interpreters](fresh-interpreters.md) | An isolated process inherits nothing. It is sent a copy of what its handler uses, and what cannot be copied is refused at the start. | It inherits nothing, but [nothing is copied now](running-again.md) |
| [Copied set-up](copied-set-up.md) | Nothing of the script runs again. Clients are copied with new locks, and libraries are compared with fresh imports. | No: replaced by [running again](running-again.md) |
| [Running the program again](running-again.md) | An isolated process starts from the worker's command line, under a guard, and `run` is its task loop. | Yes |
| [A command's replies](command-replies.md) | A process is kept for another task only if its reply repeats the task's id. | Yes |
| [When a worker sends](holding-results.md) | Results that cannot decide a round wait to share a frame. Sending at once was built, and cost more. | Yes |
| [Credentials in errors](credentials-in-errors.md) | The worker and the leader redact known values and known shapes. | Yes |
| [Leaving a node](client.md) | A client moves its call after about 150 ms of silence, with a patience that doubles. | Yes |
| [Keys and retries](keys-and-retries.md) | A key records its version and status, and `map` tells an outage from a poison item. | In part. [Questions](questions.md) replaced what a key records, and [`map` by facts](map-by-facts.md) when it asks again |
| [Questions](questions.md) | A key lists its earlier rounds, and each call keeps to one version. | Yes, but [one rule](one-version-rule.md) replaced its trial of versions |
| [One rule for versions](one-version-rule.md) | A call takes the only version served, or the only served one that has graded the job, and is otherwise refused. It replaces the fixes of bugs 142, 167, 380, 526, 860, 861, 1060, 1061 and 1241. | Yes |
| [A backlog waits](backlogs-wait.md) | Its inputs stay queued until their floor of workers is live. It replaces the timers of bugs 276, 350 and 524. | Yes |
| [Users' data](users-data.md) | Values travel as they were sent, and a file's content never chooses how it is read. | For values. [Whole files](whole-files.md) replaced the rule for files |
| [Whole files](whole-files.md) | A file with one sound reading is read, and any other is refused with the cause. | Yes |
| [HTTP](http-api.md) | It shares the front's process, and large bodies go to a thread or a child. | Yes |
| [An install for workers and drivers](client-install.md) | A second build of the same source, with no C and none of the server's libraries. | Yes |
| [A model's own dump](models-send-their-own-dump.md) | It is asked for once, with no arguments, and what it would lose in silence is refused. | Yes |
| [An overwrite names the state that it saw](if-match.md) | Over HTTP it needs `If-Match`, which the shard or the catalog judges. No request is timed. | Yes |

## Speed

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [What each step bought](speed.md) | Larger batches and native loops took the nodes from 8 cores to about 4. | The changes do, but exact seat labels have cost more since |
| [Bounded steps](bounded-steps.md) | A gateway puts off whatever can close no round. One gateway a node was built, and cannot take a lost node's workers. | Yes |
| [Seats' times as columns](times-as-columns.md) | A report has one column of times for each cause, so silent machines add no work. It has the storm's roofline, and the plan for named holders. | Yes |
| [The second after a node is lost](after-a-lost-node.md) | A new leader hears each round described about thirty times. Three small changes gave a p99 of 965 ms against 983 to 1,074. It has the ranked plan for the storm's tail. | Yes |
| [One shard a fault](one-shard-a-fault.md) | Relays move to mix zones and standbys, and a new leader commits and seals before it reads. p99 was 974 ms against 1,047 on one machine, and 952 and 1,019 on another. It says what keeps the storm from 915. | Yes |
| [Bursts in the tail](bursts-in-the-tail.md) | Handshakes run between a gateway's steps, which took about 55 ms from `storm-machines`' p99, and local links are not compressed. It lists the bursts that keep both storms from their aims. | Yes |
| [A leader that is catching up](catching-up.md) | A fault's backlog is no overload, and steps are bounded for jobs that start together and for small rounds. Loads that fill a leader's core still skip starts. | Yes |
| [Seals ahead of the state](seals-ahead.md) | A waiting reader gets its seal at the commit, before any replica applies it. It also has what a returning follower and a hand-back cost. | Yes |
| [Dead returners](dead-returners.md) | A lost shard's rounds needed more work because its dead workers' seats were dealt again. | Yes |
| [Crowds as columns](crowds-as-columns.md) | A gateway's burst at a lost node costs a quarter less. Handshakes cannot be made much cheaper. | Yes |
| [The storm's slowest rounds](storm-tail.md) | Crowds that waited to be greeted held up healthy shards' results. The order of the work mattered more than its cost. | Yes |
| [A gateway's table](gateway-table.md) | Native passes over one table, and news only of unanswered seats, took a fifth off gateways. Cold code keeps them far from the roofline. | Yes |
| [A gateway in C](native-gateway.md) | Loops over results moved to C, which halved the gateways' CPU. | Yes, and its rules now have [definitions in Python](rules-in-python.md) |
| [What a shard costs](shard-cost.md) | Results are decided in C and logged in runs. The aim for CPU was missed. | Yes |
| [Rules in Python](rules-in-python.md) | Plain Python defines each rule, and tests hold the C to it. | Yes |
| [Resting](resting.md) | Idle groups beat slowly, and chores share their wake-ups. | Yes |
| [What a tick costs the replicas](steady-replicas.md) | Followers that a commit can do without sync in batches. The replicas take an eighth to a fifth less, and twelve other ideas gained too little. | Yes |
| [An entry's cost](entry-cost.md) | One native call writes a record and its mark. A follower probes a late leader's node, and so need not wait out the timeout. | Yes |
| [Where an answer's time goes](answer-time.md) | p99 is p50 plus 63 ms, so the calm path counts as much as failover. The tick stays at 24 ms, and starved replicas stand last. | Yes |
| [A new leader's first second](new-leaders.md) | Rounds that may close are looked at first, and followers prepare what a leader's seals need. Why the replicas' CPU did not halve. | Yes |
| [Failover](failover.md) | Garbage is collected in small steps, and the election timeout stays at 130 ms. | Yes, but a follower [no longer waits that long](entry-cost.md) for a silent node |
| [Direct TLS](direct-tls.md) | Encrypting in bulk saves a tenth of a gateway. The aim was missed. | Yes |
| [Relays](relay.md) | One link carries all of a machine's workers, and sends less than they would. | Yes, but [acknowledged tasks](facts-about-seats.md) replaced its guess at what had arrived |
| [Tokens that expire](token-expiry.md) | The catalog counts a token's time down by no wall clock, and then revokes it. | Yes |
| [Teams](teams.md) | A token carries its team, and the replica that has a job checks it. Each group keeps its own audit log. | Yes |
| [One node a round](one-node-a-round.md) | A relayed round goes to a few gateways on its leader's node, so a lost node delays only its own shards. | Yes |
| [Mending relays](mending-relays.md) | A parent holds the socket and forks another, and a relay keeps its workers through an outage. | Yes |
| [A budget of packets](packet-budget.md) | Nodes space their relays' writes. It holds when calm, and the relays need a third less CPU. | Yes |
| [Every shard and every gateway](bystanders.md) | Leaders poll gateways with no stake from a budget, and backlogs divide the rest into cells. All groups share one port. | Yes |
| [Trays](trays.md) | Workers write to their relay through shared memory, since reading sockets was its largest cost. | Yes |
| [A queue on disk](queue-on-disk.md) | Inputs wait in blocks of history, with 16 bytes of each in memory. | Yes |
| [Large values at speed](large-values-at-speed.md) | Large records leave SQLite, and large results leave the log. Seals are not stored in blocks. | Yes |
| [Quiet rounds](quiet-rounds.md) | A small round has no seat table until it needs one, and no step goes through the open rounds. | Yes |
| [Bundles](bundles.md) | Small rounds share their deal, their holds and their reports until they differ. | Yes |
| [Rounds in columns](rounds-in-columns.md) | A job's like submits, openings and seals are logged and applied together, and history packs them. | Yes |
| [Small rounds](small-rounds.md) | Fewer looks and shared deals cut a round's cost by a quarter. One leader seals about 1,400 a second, against an aim of 4,000. | The changes do. [Quiet rounds](quiet-rounds.md) outdate its figures |
| [Many keys](many-keys.md) | Random keys wait in memory and enter the index in order, and a filter rules out new ones. | Yes |
| [Lone rounds, and inputs of 64 KiB](lone-rounds.md) | Two small changes took at most 7% off a round, and the aim of 5 ms was missed. A gateway's window for inputs follows its rate. | Yes |
| [Copies, garbage and serial reads](copies-and-garbage.md) | Large frames are copied less, a large input goes to one gateway, and exports read from a follower. A lone round gained nothing. | Yes |

## Operating

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [Balancing](balancing.md) | A steward moves leaders and workers by measured load and speed. Jobs stay in their shards. | Yes |
| [The format switch](format-switch.md) | A field is marked with its number, and left out until the catalog puts that in force. | Yes |
| [The supervisor](supervisor.md) | It imports once and forks, and no child can outlive it. | Yes |
| [Secrets on disk](secrets-on-disk.md) | Secrets get a `.gitignore`, and a token never goes to another machine in the clear by default. | Yes |
| [Host names](host-names.md) | Lookups are shared, and the last answer serves while name servers are slow. | Yes |
| [Dependencies](dependencies.md) | A library must take a hot loop out of Python, or do a job that is risky to write again. | Yes |
| [`--trust-view` allows only a recovery](trusting-a-view.md) | The view stays on trial, and the admin's token is checked against the node's log of the catalog. | Yes |

## Checking

| Decision | Outcome | Does it stand? |
| --- | --- | --- |
| [The simulator](simulator.md) | The real servers run on a fake event loop, network and disk. | Yes |
| [Exhaustive search](exhaustive-search.md) | Every pair of faults is tried on the real cores, and only seals are judged. | Yes |
| [The drill](drill.md) | A synthetic fleet on the real worker core, with an audit of its records. | Yes, with [a stricter audit](drill-audit.md) |
| [A cheaper fleet](steady-fleet.md) | Synthetic workers run in C while nothing happens to them, and in the real core otherwise. | Yes |
| [The drill's audit](drill-audit.md) | A living worker's seat must be owed, except as the promises allow. | Yes |
| [One record](one-record.md) | Tests on real processes share one checker. Three checkers remain, against an aim of two. | Yes |
| [An independent check](independent-check.md) | A checker written from the promises alone, with real workers in processes. | Yes |
| [CI's steps side by side](quick-ci.md) | Stages, with cores of its own for each step, and less work for the same checks. | Yes |
| [Steady client tests](steady-client-tests.md) | One test's garbage stopped a later test's workers for a second. Injected stalls and logged margins found the rest. | Yes |
| [Steady fault tests](steady-fault-tests.md) | Why tests on real processes failed by chance, and why `recover` did nothing on slow disks. | Yes |
| [Steady interface tests](steady-interface-tests.md) | Freezes and slow syncs found the tests that a stall could fail. The margins of the timed tests. | Yes |
| [Weaker tests?](steady-weaker-tests.md) | Which deleted tests showed something that is still promised. Six stories were put back, and none hid a bug. | Yes |
| [Helm](helm.md) | Founding a cluster once, with no seeding by hand. | Yes |
| [Batches](batches.md) | Each task is a coroutine that waits for its place in a call. | Yes |

## Records of runs and reviews

These decide nothing by themselves. [Performance](../docs/performance.md) has the current figures.

| Record | Outcome | Does it stand? |
| --- | --- | --- |
| [Why a quicker build was held back](held-back.md) | A p99 of 933 ms and several fixes, but fault tests failed. It lists that work's own entries. | No: its code is lost |
| [What the fixes of 0.6.0 cost](cost-of-0.6.0.md) | About 50 ms of p99, 0.3 cores and 130 ms of failover in the storm. | Yes, and [0.7.0's](cost-of-0.7.0.md) and [0.8.0's](cost-of-0.8.0.md) add to that. [0.9.0's](cost-of-0.9.0.md) do not show |
| [The baseline](baseline.md) | The first whole system carried the storm on 9 cores, with a p99 of 1.7 s or more. | As a point of comparison |
| [The figures of 0.1.0](figures-0.1.0.md) | [The storm](storm-0.1.0.png) had a p99 of 934 ms on 4.1 cores. | No: those seat labels were cheaper, and sometimes wrong |
| [The figures of 0.5.0](figures-0.5.0.md) | The relayed storm had a p99 of 938 to 996 ms on 3.9 to 4.6 cores. It also has 0.8.0's small rounds. | The figures are old |
| [Figures from before 0.4.0](figures-before-0.4.0.md) | The relayed storm had a p99 of 1.0 to 1.3 s on 4.5 to 6.2 cores. | The figures are old |
| [Figures from before 0.2.0](figures-before-0.2.0.md) | Behind relays, three machines carried the storm with a p99 of 1.0 to 1.6 s. | The figures are old |
| [The figures of 0.2.0](figures-0.2.0.md) | On one machine with TLS, the storm's p99 was 1,046 ms behind relays. Direct, it was slower than on 0.1.0. Two harder scenarios broke promises. | The figures are old |
| [The soak](soak.md) | Twenty minutes found a gateway that never caught up, uneven gateways and growing memory. | The fixes do, and the figures are old |
| [Real machines](real-machines.md) | No fault lost a receipt or counted a result twice. Some gave wrong labels and counts. | The fixes do, and the figures are old |
| [Scaling out](scaling-out.md) | Capacity grew with machines. Ten times the load was not run. | The figures are old |
| [Large runs](large-runs.md) | Five times the storm kept every promise on 12 nodes. A fleet on 100 machines keeps them, and those on 497 and 997 did not. | The first half is of 0.2.0 |
| [What 0.9.1 gained](gains-of-0.9.1.md) | The storm's p99 fell from 985 to 1,026 ms to 945 to 951. It has the storm on one machine, phase by phase, and what keeps it from 915. | Yes |
| [Where three nodes break](limits.md) | A shard's leader fills first, at about twice the storm. Past each limit nothing was lost, but seals were late. | Yes |
| [Where the time goes](where-the-time-goes.md) | The storm on 497 machines, phase by phase. Two runs of three kept every promise, with a p99 of 1,140 and 1,233 ms. | Yes |
| [A review of the design](design-review.md) | It removed import cycles and found four bugs. A test now holds the layers. | Yes |
| [First use](first-use.md) | A trial from the manual alone led to better errors and quicker commands. | Yes |
| [A newcomer's review](newcomer-review.md) | It led to a glossary, a theory on each hard module, and two missing tests. | Yes, and it lists what is still open |

### Older figures from the manual

These were measured on earlier releases, on a busy 32-core AMD EPYC virtual machine, and no entry holds them whole.

**Starvation,** on builds between 0.1.0 and 0.2.0, which did not count the network or a leader's backlog as lag. Each row is three runs of
`scenarios/starved.toml`, of 10,000 starts each. They came before the hand-over from a starved leader, and before a fix for seats that were called
silent while their relay changed gateway. In one direct run the live count was also too old.

| Options | Late seals | Seals with live workers' seats outside the base | Skipped (bound 20%) | Complete | Recovery |
| --- | --- | --- | --- | --- | --- |
| None | 0 to 33, by up to 0.4 s | 0 | 18.7 to 19.0% | 97.1 to 98.0% | 2.3 to 2.7 s |
| `--relay 400` | 53 to 120, by up to 3.4 s | 0 to 15 | 17.3 to 19.2% | 97.8 to 99.7% | 2.3 to 2.7 s |

**Goodput,** on the same builds, by `tools/goodput.py`, with all three nodes on two cores and rounds of 2,000 seats. It counts the fresh results of rounds that
were complete and on time, in 20 s after a warm-up of 36 s. Each point of [the plot](../docs/goodput.png) is one run on a quiet machine. At four times capacity,
goodput was 98% of its peak for periodic rounds and 99% for submitted ones. Of the periodic rounds, 16 sealed late at twice capacity and 65 at four times.
Beside other drills, three runs at four times gave 56,000 to 188,000 results a second with 630 to 1,588 late seals for periodic rounds, and
150,000 to 250,000 with up to 164 for submitted ones.

**A full network,** on a build of 0.3.0, by `tools/full_network.py`: 20 relays and 30 jobs sent each node about 5.5 Mbit/s, and the network was narrowed for 20 s or more.
Each row is one run.

| Narrowed | Late seals | Starts skipped meanwhile |
| --- | --- | --- |
| One node, to 2 Mbit/s | 0 | None |
| Every node, to 4 Mbit/s | 39, by up to 4.2 s | 61% |
| Every node, to 2 Mbit/s | 15, by up to 1.5 s | 85% |

**HTTP beside the Python client.** These are medians of 5 to 101 requests in turn on one loopback connection, to three nodes with 2,000 workers.
The last column is the longest that another client of that node waited for a trivial call. Beside the costliest bodies, such as an object of 199,000 keys, that was 15 ms.

| Request | HTTP, ms | Python client, ms | Longest wait, ms |
| --- | --- | --- | --- |
| Submit and wait for a round of one worker | 25 | 26 | 11 |
| Read one seal | 1.0 | 0.4 | 1 |
| Read 256 seals; 1,024 seals | 11; 31 | 7; 49 | 16 |
| Read 128 seals of 1,024 floats; one of 100,000 | 24; 17 | 15; 3 | 9 |
| Read 1 contributor; 2,000 | 1.2; 8 | 0.7; 6 | 7 |
| A round with 1 MiB of text; of bytes | 74; 59 | 60; 54 | 8 |

**The costliest rounds to combine,** on a build of 0.3.0 and one core, by `tools/time_aggregates.py`. The last column is for a leader that has kept up.

| Round | Seconds in all | Once it has closed |
| --- | --- | --- |
| `VectorMean` of 100 plain lists of 200,000 numbers | 0.08 | 0.08 |
| `Vote` of 65,000 different strings | 0.1 | 0.1 |
| `Collect` of 64 values of a million items each, 31 dicts deep | 0.14 | 0.14 |
| `VectorMean` of 65,000 weighted arrays | 0.4 | 0.4 |
| `TopK` of 64 equal scores, whose items are lists of a million | 1.1 | 0.3 |
| `TopK` of 64 equal scores, whose items are dicts of 145,000 keys | 2.4 | 0.1 |
| A dict of 64 `Stats`, with 65,000 seats | 2.4 | 0.1 |

## Bugs

Each page says who found the bug, how it showed, its cause, its fix and test, and what the fix cost.
[The limits of reboots](limits-of-reboots.md) argues that two others cannot be fixed. These fixes no longer stand as they are described:

| Bugs | Replaced by |
| --- | --- |
| 140, 147, 233, 236, 238, 293, 294, 296, 330, 332, 334 and 335 | [Fresh interpreters](fresh-interpreters.md), which share no file, queue or lock with the worker |
| 131, 137, 250 and 312, as far as they lengthened or renewed graces | [Patience](patience.md) |
| 167 (the HTTP batch), 342, 343 and 379 | [`map` by facts](map-by-facts.md) |
| 292 | A rule that uses only futures' public methods, in [231's entry](bug-231-background-task-keeps-a-slot.md) |

| Bug | What happened |
| --- | --- |
| [101](bug-101-consent.md) | A replica took its own cut-off for the others' death (the consent) |
| [101](bug-101-survey.md) | `recover` went by what one node happened to see (the survey) |
| [102](bug-102-slow-link.md) | A slow link passed for missing data |
| [103](bug-103-abandoned-history.md) | After a forced recovery, replicas served abandoned seals (history and drivers) |
| [103](bug-103-tickets-of-lost-rounds.md) | After a forced recovery, a lost round's results counted in the new round of that number |
| [104](bug-104-old-view-returns.md) | After a forced recovery, a returning node imposed its old view, and jobs lost their names and ids |
| [105](bug-105-delete-sheds-history.md) | Deleting a large job made every replica shed the same history, or filled the disks |
| [106](bug-106-unconfirmed-view.md) | A backup left out whole shards, and `node remove` returned early, by a cut-off node's view |
| [107](bug-107-delete-spoils-backup.md) | A job that was deleted during a backup was restored with holes |
| [108](bug-108-given-files-not-synced.md) | A power cut after a restore lost every restored seal |
| [109](bug-109-foreign-history.md) | A node served another cluster's history as its own |
| [110](bug-110-key-records.md) | A key lost its record while a round still needed it |
| [111](bug-111-catalog.md) | A late copy of a create brought back a deleted job (the catalog's side) |
| [111](bug-111-http.md) | An HTTP request that lay unread in a frozen node undid a later one. Overturned by [`If-Match`](if-match.md) |
| [111](bug-111-late-copies.md) | A late copy of a submit or a change undid a later call (the shard's side) |
| [112](bug-112-ctrl-c.md) | Ctrl-C of one `submit` withdrew another run's inputs |
| [113](bug-113-stale-replica-serves-deleted-job.md) | A replica that was behind served a deleted job |
| [114](bug-114-legal-calls.md) | Legal calls stopped a shard, even past a restart |
| [115](bug-115-marks-folder.md) | Any local user could make a node overwrite its own files |
| [116](bug-116-revoked-token-at-stale-node.md) | A revoked token's write took effect through a node that thawed |
| [117](bug-117-late-secrets-leak.md) | A key given to `add_secret` after the start reached seals from isolated handlers |
| [118](bug-118-strangers-unbounded.md) | Callers with no token could hold any amount of memory |
| [119](bug-119-retired-ca.md) | After a change of CA, `node add` signed with the retired one |
| [120](bug-120-damaged-view.md) | One flipped bit in `view.json` was believed |
| [121](bug-121-token-outlives-recovery.md) | A token whose issue a recovery lost still worked, and could not be listed or revoked |
| [130](bug-130-seats-without-a-witness.md) | A round was `complete` while a live worker that could have answered it had no seat |
| [131](bug-131-deaf-gateways-and-splits.md) | The cluster's own network trouble made live workers silent |
| [132](bug-132-benched-after-one-miss.md) | One missed deadline benched healthy judges, and votes were complete with the wrong winner |
| [133](bug-133-late-work-after-update.md) | Late work joined a round whose own policy refused it, or that was cancelled |
| [134](bug-134-worker-stops-its-heartbeats.md) | A worker stopped its own heartbeats, and rounds sealed `complete` without it |
| [135](bug-135-phantom-version.md) | A round sealed short beside idle workers, bound to a version that none had, or to none |
| [136](bug-136-live-count.md) | A filtered live count was half or twice the truth after a node was lost |
| [137](bug-137-endless-graces.md) | Graces started again without end, so seats stayed unknown and were never dealt |
| [138](bug-138-zones-left-out.md) | Behind relays, rounds left whole zones out |
| [139](bug-139-names.md) | A contributor list lost its workers' names while it could still be read |
| [140](bug-140-isolated-handlers-share-a-terminal.md) | Isolated handlers shared a pseudo-terminal, and seals held other inputs' answers |
| [141](bug-141-named-versions.md) | A caller that named a version got another's grade |
| [142](bug-142-file-changes-version.md) | A graded file moved to another version and was paid for again |
| [143](bug-143-current-input.md) | After input A was replaced by B, and B by A, the key gave B's grade |
| [144](bug-144-misread-files.md) | `submit` lost or garbled rows, and exited 0 |
| [145](bug-145-verify.md) | `verify` passed edited values, and failed sound exports |
| [146](bug-146-command-replies-lost.md) | A command's value was dropped, and a program that exited after its reply failed the next task |
| [147](bug-147-isolated-writes-lost.md) | What isolated handlers wrote to a queue or a compressed log was lost in silence |
| [148](bug-148-ready-while-behind.md) | `/readyz` passed on a node that was far behind, and a node upgraded alone advised `recover` |
| [149](bug-149-dashboard-and-explain.md) | The dashboard showed false figures, and `explain` blamed slow workers for a rate limit |
| [150](bug-150-pipes-closed-twice.md) | A child's pipes were closed twice, and a handler read another input's file |
| [151](bug-151-drain-cuts-outcome-hooks.md) | A drain cut `on_outcome` hooks short in silence |
| [151](bug-151-output-lost.md) | `job export` and `submit` lost output under `PYTHONUNBUFFERED`, and exited 0 |
| [152](bug-152-subprocess-gets-sockets.md) | Under `run()`, a graded program could not open `/dev/stdin` |
| [153](bug-153-rounds-of-0-1-0.md) | Rounds that were open in an upgrade from 0.1.0 mixed versions, or were graded twice |
| [154](bug-154-sealed-in-the-future.md) | After a reboot, a leader's first seals had a `sealed_at` in the future |
| [160](bug-160-error-burst-stalls-leader.md) | A burst of errors or refused arrays stalled one leader after another |
| [161](bug-161-held-seats.md) | One job's sealed rounds stopped its whole shard, even once it was deleted |
| [162](bug-162-definitions-in-snapshots.md) | A snapshot copied a job's definition for every round |
| [163](bug-163-cancelled-dial.md) | A cancelled dial left a dead link, so a replica crashed or stayed cut off |
| [164](bug-164-changes-of-nodes-hang.md) | Changes of nodes never finished |
| [165](bug-165-machine-assumptions.md) | A cluster stayed down after a late name server or a stray `up`, and a node crashed on musl |
| [166](bug-166-backup-never-ends.md) | A backup never ended, and a restored job ran when it should have waited |
| [167](bug-167-http-batch.md) | An HTTP batch was short when it was the first to use a broken version |
| [167](bug-167-throttle.md) | The throttle stopped a job after an outage, ignored a raised rate, and missed an outage in a roll-out |
| [168](bug-168-behind-another-version.md) | An input waits behind its own job's inputs for another version (open) |
| [168](bug-168-overlapping-tags.md) | A panel was short though workers with overlapping tags could fill it |
| [168](bug-168-shares-and-waits.md) | An input waited beside idle workers, or one job got every seat or start |
| [169](bug-169-workers-end-or-stay-useless.md) | One input ended every worker that got it, or left a worker live and useless |
| [170](bug-170-drains-and-slots.md) | A drain outlasted its grace or lost a task, threads escaped their slots, and Python 3.14 broke hooks |
| [171](bug-171-batch-of-one-key.md) | A batch of one key's revisions stalled, and changes outlasted their timeout |
| [171](bug-171-client-calls.md) | The client hung under gevent, and gave up after its own suspension |
| [171](bug-171-closed-stdin.md) | Programs aborted when started with standard input closed |
| [171](bug-171-expired-read-hangs.md) | On one node, a read past retention never ended |
| [172](bug-172-expired-key.md) | A key that outlived its seal stopped a whole file |
| [172](bug-172-key-case.md) | `--key id` refused a file whose column is `ID` |
| [172](bug-172-large-record.md) | One large record stopped a file part-way, and was not named |
| [173](bug-173-never-settles.md) | A simulated cluster never settled (seed 19367) |
| [173](bug-173-recall-through-a-follower.md) | A very late result got no outcome while its gateway's link to the leader was cut |
| [174](bug-174-map-after-cancel.md) | `map` went on submitting after `cancel()` |
| [174](bug-174-uncancelled-tasks.md) | Tasks of sealed rounds were never cancelled, and filled their workers |
| [175](bug-175-live-but-grading-nothing.md) | Six more ways for a worker to stay live and grade nothing |
| [176](bug-176-small-client-faults.md) | `map` held back ready seals, a last reply was cut, and `needs` had an order |
| [177](bug-177-restore-blocks-and-forgets.md) | A restored job's inputs blocked its shard, and `restore` had three smaller faults |
| [178](bug-178-split-blocks-new-readers.md) | In a split, no new reader could open a job whose shard was on the other side from the catalog |
| [180](bug-180-starved-leader.md) | One starved node made seals late, though a majority was well |
| [181](bug-181-links-wait-for-tcp.md) | After a cut of 2 s healed, seals were up to 1.5 s past their deadlines |
| [182](bug-182-grace-adds-up.md) | `grace` added up over a job's open rounds |
| [182](bug-182-second-power-cut.md) | A second power cut shifted a periodic job's schedule |
| [182](bug-182-shorter-deadline.md) | After `update` to a shorter deadline, seals came up to 18 s past it |
| [182](bug-182-slow-create.md) | A slow create shifted a job's whole schedule |
| [183](bug-183-http-conversions.md) | Over HTTP, one job's costly seal held up another job's |
| [183](bug-183-long-job-list.md) | A long list of jobs failed other drivers' calls |
| [183](bug-183-stalled-leaders.md) | One job's load cost its shard the leader |
| [183](bug-183-waiting-late-values.md) | One job's waiting late values made gateways throw out every job's workers |
| [183](bug-183-wide-panels.md) | One job with a wide panel made another job's seals late and skipped its starts |
| [184](bug-184-overload.md) | Past its capacity the cluster opened rounds that it could not seal on time |
| [185](bug-185-costly-seals.md) | The costliest legal rounds seal late |
| [186](bug-186-no-count-on-a-well-node.md) | A well node with a majority had no live count |
| [187](bug-187-kept-values.md) | Kept values never expired if the aggregate had a `Collect` |
| [188](bug-188-frozen-stream.md) | An HTTP stream goes silent while its node's front is frozen |
| [188](bug-188-odd-arguments.md) | Unusual arguments gave bare errors, or could not be used |
| [188](bug-188-stream-ids.md) | A stream could not be resumed from round 1,000,000,000 on |
| [201](bug-201-failed-delete-lies-in-wait.md) | A delete that failed lay in wait, and a later read destroyed the job with all that it had sealed since |
| [202](bug-202-http-unversioned.md) | Over HTTP a file could not be kept to workers that state no version |
| [203](bug-203-more-misread-files.md) | `submit` graded zeros, a second header row and a Markdown rule, and flattened tensors |
| [204](bug-204-short-hides-grade.md) | `map` gave a short seal for a key that had a grade |
| [205](bug-205-narrow-uplink.md) | On a narrow uplink the client sent each large call four times |
| [206](bug-206-closed-job-short-key.md) | On a closed job, `map` stopped at the first short key |
| [207](bug-207-decorated-async-handler-not-cancelled.md) | An async handler behind a plain decorator was never cancelled |
| [208](bug-208-slow-large-seal.md) | A legal large seal could never be read over HTTP |
| [209](bug-209-waiting-results.md) | Drivers that awaited all their rounds locked other jobs' readers out |
| [210](bug-210-undecided-while-draining.md) | The fix for bug 135 stranded draining workers' late results |
| [211](bug-211-undecided-while-benched.md) | The fix for bug 135 left a round empty if it opened while all of its workers were benched |
| [212](bug-212-relister-deletes-a-sound-job.md) | After a recovery of the catalog, the relister deleted a sound shard's job |
| [213](bug-213-foreign-view.md) | A node on another cluster's data folder deleted it, or imposed its view |
| [214](bug-214-departed-node-takes-workers.md) | A node that had left took workers again |
| [215](bug-215-same-name-new-address.md) | Running workers and drivers never reached a node that took an earlier one's name |
| [216](bug-216-rewritten-folder-never-rejoins.md) | A node whose folder `node add` had written again never rejoined an added shard |
| [217](bug-217-restored-open-rounds-dropped.md) | A paused job's open rounds were not asked again after a restore, and a close dropped them |
| [218](bug-218-longer-way-taken-for-overload.md) | After its near follower was lost, an idle shard called itself overloaded for good |
| [219](bug-219-chosen-start.md) | `update(every=)` started a job an hour before its `start_at` |
| [220](bug-220-tied-to-draining-version.md) | The fix for bug 210 tied inputs to a draining version |
| [221](bug-221-false-overloaded-at-create.md) | Drivers that created one large job at the same time got a false `Overloaded` |
| [222](bug-222-one-task-two-strikes.md) | The fix for bug 132 made one unanswered task two strikes |
| [223](bug-223-no-count-after-recovery.md) | After a forced recovery the live count was unknown for good, and dead nodes could not be replaced |
| [224](bug-224-endless-split-after-recovery.md) | After a forced recovery, rounds waited out their deadlines for workers that did not exist |
| [225](bug-225-idle-workers-on-trial.md) | The fix for bug 132 struck idle workers in rounds that nobody answered |
| [226](bug-226-renamed-job-over-http.md) | After a recovery renamed a job, one node went on serving it under its old name |
| [227](bug-227-relisting-too-large.md) | After a recovery of the catalog, no job could be created if one shard's definitions passed 80 MiB |
| [228](bug-228-full-disks-give-no-cause.md) | When too few disks took writes, calls timed out with no cause |
| [229](bug-229-tasks-told-the-old-deadline.md) | After `update` to a shorter deadline, tasks were still told the long one |
| [230](bug-230-one-slot-two-threads.md) | With one slot, a plain handler ran on two threads in turn |
| [231](bug-231-background-task-keeps-a-slot.md) | A background task that an async handler started kept that task's slot for good |
| [232](bug-232-stuck-worker-stays-live.md) | A worker that was stuck on the GIL stayed live, and made other jobs' rounds short |
| [233](bug-233-shared-value-stays-locked.md) | A cancel while an isolated handler set a `multiprocessing.Value` hung all later tasks |
| [234](bug-234-two-descriptors-a-worker.md) | Each worker took two descriptors, so 700 in one process no longer fitted a limit of 1,024 |
| [235](bug-235-command-runs-twice.md) | With `attempts=1`, a command that exited with status 0 and no reply ran twice for one seat |
| [236](bug-236-queue-with-a-new-thread.md) | A `queue.Queue` whose thread was started again after each fork failed every isolated task |
| [237](bug-237-record-like-the-header.md) | A record with the header's words in another order refused its file, even with `--header` |
| [238](bug-238-reader-of-another-queue.md) | A thread that served another queue passed for the reader of the worker's |
| [239](bug-239-storm-costs-more.md) | The fixes since 0.2.0 cost enough CPU that the relayed storm breaks promise 3 |
| [240](bug-240-roll-and-two-tags.md) | A worker with two of a panel's tags kept a vacant seat unknown, so the round was `partial` |
| [241](bug-241-panel-waits-for-old-version.md) | The fix for bug 142 made calls hang in a panel's roll-out |
| [242](bug-242-stretch-handed-on.md) | The fix for bug 182 handed a long deadline on from round to round |
| [243](bug-243-expired-current-input.md) | With `keep`, a key that had gone back from B to A gave B's grade once A's seal expired |
| [244](bug-244-early-opening-taken-for-chosen-start.md) | The fix for bug 219 put off a new period that came just before a start |
| [245](bug-245-backlog-behind-stragglers.md) | A backlog opened at once behind stragglers, and sealed short |
| [246](bug-246-stalling-leader-hears-everyone.md) | In a one-way cut, a leader that was short of CPU kept a node's workers from leaving it |
| [247](bug-247-gapped-reads-one-at-a-time.md) | The fix for bug 209 read sealed rounds one at a time |
| [250](bug-250-no-slack-on-the-way-back.md) | A round was `complete` without workers whose relay and a node froze together |
| [251](bug-251-thawed-leader-vouches.md) | After a thaw, the live count was unknown for 3 s beside a node that stayed frozen |
| [252](bug-252-old-cut-spares-an-attempt.md) | A seat ran three times in a job that allows two attempts |
| [253](bug-253-count-too-low-under-loss.md) | Under packet loss the live count was too low |
| [254](bug-254-task-in-a-frozen-relay.md) | Tasks that lay in a frozen relay counted as taken, and their round was `complete` without live workers |
| [260](bug-260-idle-wide-panels.md) | Idle wide panels made other jobs wait for dead workers |
| [261](bug-261-bad-rows-asked-again.md) | A driver's retries lined up a file's bad rows, and the run crawled |
| [262](bug-262-old-counts-of-wide-panels.md) | An old count of a wide panel gave a false `complete` |
| [263](bug-263-wide-panels-looked-at-too-seldom.md) | One death under a backlog of wide panels made rounds short beside a spare |
| [270](bug-270-updates-pass-the-rate.md) | Updates that came together passed the limit on seats a second |
| [271](bug-271-periodic-rounds-in-memory.md) | A fast periodic job with a long `late_window` kept 360,000 rounds in memory |
| [272](bug-272-restored-round-past-the-limit.md) | A restored round could pass the limit on its input times its fan-out |
| [273](bug-273-earlier-node-of-a-name.md) | A removed node was let back in once its name had been used again |
| [274](bug-274-stale-line-for-a-reused-name.md) | Nodes went on dialling an earlier node's address for a name that was used again |
| [275](bug-275-one-cut-link.md) | With one link cut, a node answered for none of the jobs that the other end led |
| [276](bug-276-restored-job-awaits-a-retired-version.md) | A job that was restored after its fleet changed version never ran again |
| [277](bug-277-chosen-start-outlives-its-time.md) | A chosen start that had passed in a pause put off a shorter period |
| [278](bug-278-other-peoples-files.md) | A node overwrote another cluster's view, and `renew` another CA in a profile |
| [280](bug-280-client-backoff.md) | After a cut, a client waited for the kernel's resends |
| [281](bug-281-left-generator.md) | Leaving an async `map` ended its generator, and the other inputs vanished |
| [282](bug-282-stale-for-ever.md) | A slow call was stale for ever beside another driver |
| [283](bug-283-cancel-hides-grades.md) | After a cancel, `map` raised `Cancelled` for a key that had its grade |
| [284](bug-284-sound-files-refused.md) | Two kinds of sound file were refused |
| [290](bug-290-drain-runs-a-task-twice.md) | With `attempts=1`, a command that exited during a drain ran twice for one seat |
| [291](bug-291-heap-search-breaks-tuples.md) | As PID 1, a search of the heap made sound handlers raise `SystemError` |
| [292](bug-292-unawaited-gather-keeps-a-slot.md) | Background loops that a handler started with `gather` kept its slot for good |
| [293](bug-293-cancel-uses-up-a-queue.md) | Each cancel could use up a place in a bounded `multiprocessing.Queue`, until every isolated task hung |
| [294](bug-294-queue-with-a-slow-reader.md) | A `queue.Queue` whose thread loaded for over a second failed isolated tasks |
| [295](bug-295-blank-line-kills-a-command.md) | A command whose reply came with a blank or repeated line was killed after every task |
| [296](bug-296-isolated-writes-lost.md) | Some of an isolated handler's writes to the worker's files were lost in silence |
| [297](bug-297-worker-under-gevent.md) | Under gevent a worker crashed, or stayed live and graded nothing |
| [298](bug-298-open-files-of-a-worker.md) | A worker with many slots ran out of open files |
| [300](bug-300-seals-before-the-news.md) | `map` gave sound rows as short when an outage failed the last of its rounds |
| [301](bug-301-poison-among-unknown-seats.md) | On a busy host, the inputs that ran beside a poison input stayed short |
| [302](bug-302-refusals-on-a-busy-host.md) | On an overloaded host, a rate limit costs more refused calls |
| [1220](bug-1220-rate-lost-in-a-stall.md) | A stall made a slowed job call its provider in a burst |
| [310](bug-310-low-count-after-an-outage.md) | Just after an outage, the live count was a fraction of the fleet |
| [311](bug-311-second-seats-behind-relays.md) | After a relay changed gateway, one seat was run by worker after worker |
| [312](bug-312-a-fault-every-three-seconds.md) | With a node fault every 3 s, a seat stays unknown beside an idle worker |
| [320](bug-320-elections-in-a-row.md) | Elections under 3 s apart kept a lost task from an idle worker |
| [321](bug-321-floors-at-gateways.md) | A gateway's matching of a panel ignored floors, zones and turns |
| [322](bug-322-one-input-a-deadline.md) | Inputs started one for each deadline, behind a sealed round's task |
| [323](bug-323-unheard-but-staying.md) | Behind a flapping link, workers stayed with a node that could not hear them |
| [330](bug-330-semaphore-kept-across-tasks.md) | A semaphore that an isolated process kept across tasks was not given back at its death |
| [331](bug-331-gevent-reaps-children.md) | Under gevent, a worker died when its commands or isolated processes ended |
| [332](bug-332-isolated-side-writes-lost.md) | What an isolated handler left to a thread, a log's buffer or a queue was lost in silence |
| [333](bug-333-null-value-retried.md) | A command's null value was taken for a retry |
| [334](bug-334-item-over-the-file-size-limit.md) | An item over an isolated process's limit on file size vanished from a shared queue |
| [335](bug-335-counts-of-a-dead-writers-queue.md) | A crash can leave a shared queue's counts wrong |
| [340](bug-340-failing-source.md) | When `map`'s source raised, the inputs already taken were dropped |
| [341](bug-341-partial-asked-again.md) | A rerun asked again for keys that had a partial grade |
| [342](bug-342-draft-undoes-correction.md) | `map` with `replace` made a key's earlier input current again |
| [343](bug-343-left-map-drops-inputs.md) | Leaving `map` early dropped inputs that it had taken |
| [344](bug-344-stale-list-of-nodes.md) | A removed node made running clients forget the real ones |
| [350](bug-350-restored-backlog-short.md) | After a restore, one input for another version made the backlog seal short |
| [351](bug-351-head-starts-outlive-their-leader.md) | A replica kept its work on large rounds' values after it stopped leading |
| [352](bug-352-delete-before-relisting.md) | Just after a forced recovery, `delete()` returned and the job went on |
| [353](bug-353-empty-disk-in-a-power-cut.md) | After a power cut, a node with no view kept every group from electing |
| [354](bug-354-seal-skipped.md) | `seal.skipped` raised `AttributeError` |
| [355](bug-355-old-disk-of-a-lone-survivor.md) | One old disk led by itself, and sealed a round again |
| [360](bug-360-tests-on-a-busy-host.md) | Six tests failed now and then on a busy host |
| [361](bug-361-plants-that-few-seeds-catch.md) | Four of the simulator's planted bugs were caught by very few seeds |
| [370](bug-370-second-recovery-outranked.md) | A second recovery could be outranked by the first |
| [371](bug-371-full-node-ready-and-unremovable.md) | A node with a full disk passed for ready, or could not be removed |
| [372](bug-372-exhausted-behind-a-lagging-relay.md) | A round sealed `short` early while a lagging relay had its task |
| [373](bug-373-outcomes-from-abandoned-history.md) | A replica that had missed a recovery could give a very late result its outcome |
| [374](bug-374-live-before-it-could-fork.md) | A worker was live seconds before it could run an isolated task |
| [375](bug-375-freeze-taken-for-overload.md) | A freeze just after another was taken for an overload |
| [376](bug-376-node-back-for-a-moment.md) | A node that was back for a moment left the live count unknown (open) |
| [377](bug-377-version-chosen-as-a-link-goes.md) | A graded file was paid for again when a run began just as a node died |
| [378](bug-378-closed-connection-logged-as-fatal.md) | A closed TLS connection was logged as a fatal error |
| [379](bug-379-window-full-behind-a-retry.md) | `map` left the fleet idle while it asked one input again |
| [380](bug-380-drafts-outvote-a-file.md) | Drafts of a few keys moved a graded file to another version |
| [381](bug-381-cancel-with-a-generator.md) | `cancel` with a generator could hang a blocking client |
| [390](bug-390-bench-test-and-a-moved-worker.md) | The test of benching failed when a hung worker was told to move |
| [401](bug-401-mixed-builds.md) | Two builds under one format number lost seals; with kept values, views on trial, the shard's clock and `explain` |
| [500](bug-500-restart-deletes-history.md) | Restarts alone deleted confirmed seals and keys |
| [501](bug-501-replay-differs.md) | A replay differed from the first apply |
| [501](bug-501-spoilt-leader.md) | Sound replicas took the state of spoilt ones |
| [502](bug-502-expiry-before-the-seal.md) | Seals and inputs expired before anyone could read them |
| [503](bug-503-saves-lost-or-old.md) | Saved states were lost, or a seat's next worker got an old one |
| [504](bug-504-spend-lost.md) | Spend was lost, so budgets were passed |
| [505](bug-505-restore-forgets-rounds.md) | A restore forgot what an open round was |
| [506](bug-506-close-drops-settled-rounds.md) | Closing a paused job dropped rounds that had settled |
| [507](bug-507-shelved-input-crashes-leaders.md) | A panel round with a shelved input crashed every leader in turn |
| [508](bug-508-backlog-fills-followers.md) | A backlog filled the followers' disks, and could not be deleted |
| [509](bug-509-cancel-by-hash.md) | A cancel by key could withdraw another input |
| [509](bug-509-cancel-spoils-an-archive.md) | A cancel spoilt an archive that an isolated handler kept open |
| [509](bug-509-negative-nan.md) | An old key with a negative NaN was not found by its plain twin |
| [510](bug-510-revoked-token-beyond-the-catalog.md) | A revoked token still worked at a node that was cut off from the catalog |
| [511](bug-511-wrong-audit.md) | The audit missed a copied token, and named the wrong token for a cancel |
| [512](bug-512-dashboard-keeps-last-team.md) | The dashboard showed the last team's data to the next |
| [513](bug-513-token-in-errors.md) | Errors printed a whole token |
| [514](bug-514-one-team-shuts-others-out.md) | One team could shut others out, pass its priority, and read their totals |
| [520](bug-520-retry-takes-a-seat.md) | `Retry` took a seat from a live judge, and nobody got it |
| [521](bug-521-drain-hides-a-worker.md) | A drain gave a false `complete` |
| [522](bug-522-vote-closes-too-soon.md) | A vote closed while a seat could still change it |
| [523](bug-523-own-trouble-in-short-rounds.md) | In 2 s rounds, the cluster's own trouble passed for workers' silence |
| [524](bug-524-restart-opens-the-queue.md) | A restart of the workers opened a job's whole queue. Its margin by price is [overturned](budget-without-a-price.md). |
| [525](bug-525-isolated-handlers-differ.md) | An isolated handler silently gave another answer than it did unisolated |
| [526](bug-526-one-chooser.md) | Graded keys were paid for again, or a run went to the wrong version |
| [527](bug-527-changing-files.md) | `submit` graded text that no file held, or lost a first record |
| [528](bug-528-wrong-round.md) | A key or a read gave the wrong round |
| [529](bug-529-late-work-skips-a-round.md) | Late work skipped the next open round |
| [530](bug-530-outage-among-the-last-inputs.md) | An outage among a run's last inputs left sound rows short |
| [530](bug-530-timeout-counted-loading.md) | `task_timeout` counted the loading of a task's process |
| [531](bug-531-frozen-uploader-stays-live.md) | A frozen worker stayed live while its upload arrived |
| [532](bug-532-capacity-and-dashboard.md) | `capacity()` and the dashboard gave false figures |
| [532](bug-532-submit-reports.md) | The command line and the client made false reports |
| [540](bug-540-missed-cancels.md) | A worker that was away never heard of a cancel or a delete |
| [541](bug-541-timeouts.md) | `map(timeout=)` did not hold |
| [542](bug-542-old-sqlite.md) | An older SQLite was taken for damage on every node |
| [543](bug-543-large-job-fails-backup.md) | One job within every limit made every backup fail |
| [544](bug-544-proxies-and-balancers.md) | Workers behind a proxy or a balancer gave up, or never got back |
| [545](bug-545-useless-relays.md) | A failed take-over or a full log left a relay useless |
| [546](bug-546-type-variables.md) | On Python 3.12 and later, a `TypeVar` stopped an isolated worker from starting |
| [547](bug-547-clients-waits.md) | Clients' waits ended late or wrongly |
| [548](bug-548-spend-accounts.md) | Spend accounts outlived their workers and jobs |
| [548](bug-548-spent-blocks.md) | Each spent block of a queue on disk left a row |
| [549](bug-549-late-results-wait-for-minutes.md) | Under overload, late results had no outcome for minutes |
| [550](bug-550-generator-in-a-read.md) | An idle async generator cannot be closed once its `map` is left |
| [550](bug-550-long-replay.md) | A shard with bulk inputs had no leader for seconds after a restart, and needless elections while it drained |
| [550](bug-550-search-for-garbage.md) | A search for garbage deposed a leader with many open rounds |
| [550](bug-550-slots-commands-and-the-gil.md) | A worker lacks a slot, a command never grades, or a busy worker leaves the count |
| [550](bug-550-slow-arrays-over-http.md) | A seal of many small arrays was very slow to read over HTTP |
| [550](bug-550-splits-and-frozen-streams.md) | A create waits out some splits, and an HTTP stream is silent while its node is frozen |
| [560](bug-560-deaf-gateway-keeps-seats.md) | Seats stayed `unknown` at a gateway that could not hear |
| [561](bug-561-late-seals-in-overload.md) | Accepted rounds sealed late under overload |
| [562](bug-562-one-job-slows-another.md) | One job's large values make another's seals late, or skip its starts |
| [563](bug-563-rate-passed.md) | A job passed its rate at each election, and after each lull |
| [564](bug-564-unequal-shares-for-teams.md) | Teams did not get equal shares of their workers |
| [565](bug-565-waits-that-stay.md) | Work waits beside idle workers (open in six cases) |
| [570](bug-570-manual.md) | The manual promised less than the brief, or contradicted itself |
| [701](bug-701-read-error-deletes-body.md) | One read error deleted a replica's sound copy of a large record |
| [702](bug-702-deleted-segment.md) | A replica could not write for minutes after its log's last file was deleted |
| [720](bug-720-false-handler-error.md) | A good result was told `handler_error` |
| [721](bug-721-false-reports-of-seats.md) | A seal misreported its seats and its time |
| [722](bug-722-outage-at-the-founding.md) | An outage just after the founding did not count |
| [723](bug-723-recovery-gives-up-on-workers.md) | After a forced recovery, live workers lost their seats |
| [724](bug-724-spent-wave-waits.md) | A wave that had used every worker waited for its deadline |
| [740](bug-740-command-error-object.md) | A command's error was dropped, and its placeholder value sealed as a score |
| [741](bug-741-count-after-a-restart.md) | The live count was too low just after most nodes restarted |
| [760](bug-760-second-drivers-inputs.md) | One driver's Ctrl-C or timeout withdrew inputs that another had submitted too |
| [761](bug-761-pydantic-models.md) | A pydantic model was silently changed, and differed between runs |
| [762](bug-762-long-keys.md) | A rerun with long keys failed as too large |
| [763](bug-763-skimmed-files.md) | The skim of a large file passed what a small one is refused for |
| [764](bug-764-shuffled-parquet.md) | A shuffled frame, saved as Parquet, was paid for again |
| [765](bug-765-refused-yet-graded.md) | A submit that raised `Overloaded` was graded anyway |
| [766](bug-766-partial-beside-poison.md) | At the default patience, a poison input can leave a sound one partial |
| [767](bug-767-many-choices.md) | Small rounds with large results deposed leader after leader |
| [780](bug-780-export-always-refused.md) | An HTTP export within its limit was a 503 every time |
| [781](bug-781-long-name-with-its-team.md) | An admin could not name a team's job that had a long name |
| [801](bug-801-recover-prefers-empty-replicas.md) | `recover` started a shard empty beside a replica that had everything |
| [802](bug-802-full-new-node.md) | A node that was added with a full disk could not be removed |
| [803](bug-803-dead-joiner-blocks-removal.md) | `node remove` never ended if the node that was to take its replicas died |
| [804](bug-804-node-add-edits-balancer-profile.md) | `node add` turned a load balancer's profile into an ordinary one |
| [805](bug-805-round-leaves-a-bundle.md) | A gateway's memory grew with small rounds, and a round could get no workers |
| [806](bug-806-opened-in-a-lookup.md) | A key was graded twice if its round opened during a lookup |
| [807](bug-807-old-backups-states.md) | An old backup's saved states were dropped or misplaced in silence |
| [808](bug-808-halted-periodic-job.md) | A halted periodic job never sealed its withdrawn inputs |
| [809](bug-809-restore-drops-a-timeout.md) | A restore dropped a run's timeout |
| [810](bug-810-keep-changed-before-the-upgrade.md) | `backup` misses seals that an old release was asked to expire |
| [811](bug-811-red-seeds.md) | Seeds that the stricter checkers turn red |
| [812](bug-812-cancel-during-a-guess.md) | A cancel made `map` raise `NotFound` |
| [813](bug-813-leads-from-a-crowded-host.md) | Untraced findings from a crowded host |
| [820](bug-820-moved-seat-is-lost.md) | A seat left the base beside a worker that had changed gateway twice |
| [821](bug-821-shared-seat-awaited-in-vain.md) | A seat that both its workers had failed was awaited for the whole patience |
| [840](bug-840-thawed-node-undoes-a-save.md) | A thawed node rolled a seat's saved state back |
| [841](bug-841-retried-task-waits-for-its-slot.md) | A task that had raised `Retry` waited behind a later one, and sealed short beside an idle worker |
| [842](bug-842-cancelled-serve-loses-results.md) | Cancelling `serve()` lost finished results |
| [843](bug-843-isolated-reload-undone.md) | An isolated task's reload was undone, sound programs were refused, and stubs were missed |
| [860](bug-860-queue-bound-to-a-failing-version.md) | `enqueue` bound its queue to a version that was failing the job |
| [861](bug-861-run-split-by-a-late-version.md) | An `enqueue` was split when the job's last version came up late |
| [862](bug-862-misleading-accounts-of-short-rounds.md) | Two accounts of a short round misled |
| [863](bug-863-queued-keys-taken-for-old-grades.md) | Keys that were queued with no version made a call choose `(none)` |
| [864](bug-864-ctrl-c-left-a-timeout.md) | Ctrl-C in `submit --timeout` lost the rounds that had started |
| [865](bug-865-run-given-away-in-a-fault.md) | One frozen node gave a run of new keys to a broken version |
| [866](bug-866-queue-kept-a-removed-version.md) | Removing a job's version left its queue bound to that version |
| [867](bug-867-nanoseconds-before-1970.md) | An INT96 column with a time before 1970 lost its nanoseconds |
| [868](bug-868-close-hung-under-gevent.md) | Closing a client could hang under gevent |
| [900](bug-900-silent-review.md) | An upgrade could pass over a replica that was still checking its log, and advised giving up data |
| [921](bug-921-paced-behind-the-gil.md) | Pacing made a busy worker's large results late |
| [1120](bug-1120-period-index-dropped.md) | A frame's index of periods was dropped as row numbers |
| [1121](bug-1121-model-with-date-and-binary.md) | A model with a date beside binary data was refused. Overturned by [a model's own dump](models-send-their-own-dump.md) |
| [1122](bug-1122-example-worker-behind-a-balancer.md) | The JavaScript worker lost its seats behind a load balancer |
| [1060](bug-1060-run-split-over-versions.md) | One run was graded by two sound versions |
| [1061](bug-1061-smoke-test-draws-a-file.md) | A smoke test drew a graded file to its version |
| [1062](bug-1062-parquet-index-lost.md) | A Parquet file's named index was dropped |
| [1063](bug-1063-sigterm-withdraws-nothing.md) | SIGTERM left a run's queued inputs to be graded |
| [1064](bug-1064-timeout-hides-thin-grades.md) | A timeout hid the grades of thin keys |
| [1000](bug-1000-old-snapshots-stop-a-shard.md) | After an upgrade from 0.1.0, replicas that differed harmlessly stopped their shard |
| [1080](bug-1080-seats-held-with-no-worker.md) | Rounds that no worker had held their seats for late work |
| [1020](bug-1020-sound-workers-benched.md) | Sound workers were benched, and later votes were complete without them |
| [1021](bug-1021-election-restarts-grace.md) | An election started a round's `grace` again |
| [1123](bug-1123-dead-machines-awaited.md) | A dead machine's seats were awaited past the patience |
| [1001](bug-1001-spare-that-cannot-join.md) | `node remove` waited for ever on a spare that could run no replica |
| [1002](bug-1002-audit-past-its-limit.md) | One team's events hid all others from an admin |
| [1003](bug-1003-refused-beside-idle-shards.md) | A periodic job was refused while other shards had room |
| [1240](bug-1240-subclass-fields-dropped.md) | A pydantic model dropped the fields of a subclass that it held. Overturned by [a model's own dump](models-send-their-own-dump.md) |
| [1241](bug-1241-version-of-a-stopped-round.md) | `(as round N)` took any version if that round got none |
| [1242](bug-1242-iterable-sent-empty.md) | A pydantic model's `Iterable` field was sent empty |
| [1004](bug-1004-recover-waits-for-a-new-node.md) | `recover` refused because of a sound new node |
| [1065](bug-1065-intervals-as-bytes.md) | Parquet intervals reached the handler as bytes |
| [1040](bug-1040-held-up-save-undid-a-later-one.md) | A save that the network held up undid a later worker's |
| [1041](bug-1041-drain-waited-for-a-dead-relay.md) | A draining worker waited for a dead relay, and lost its last save and spend |
| [1042](bug-1042-last-reply-with-no-newline.md) | A command's last reply was dropped if it had no newline |
| [1260](bug-1260-result-behind-a-blocked-loop.md) | An async handler's result waited while the next handler blocked the loop |
| [1261](bug-1261-stall-at-the-end-of-a-drain.md) | A short stall of the gateways at a drain's end lost saves and spend. What was left is [traced](confirmed-saves.md#stale-states-after-a-short-stall). |
| [1301](bug-1301-oversize-results-drawn-again.md) | A result over 1 MiB was drawn again, and its round was `complete` |
| [1305](bug-1305-drain-at-a-limit-on-threads.md) | SIGTERM crashed a worker that was at its limit on threads |
| [1100](bug-1100-panel-matched-with-some-workers.md) | A panel was matched with only some of its workers, and lost seats |
| [1400](bug-1400-awaited-again-after-an-election.md) | An election starts the wait for a seat's first worker again |
| [1401](bug-1401-drained-worker-awaited.md) | A seat with no worker awaited one that had drained |
| [1402](bug-1402-old-connection-awaited.md) | A seat awaits the connection that a worker left open |
| [2200](bug-2200-a-move-beside-dead-machines.md) | A relay's move made rounds wait for dead machines |
| [1440](bug-1440-idle-gateway-hid-an-outage.md) | A gateway with no workers missed its own freeze, and so hid an outage |
| [1540](bug-1540-silence-at-a-starved-gateway.md) | A silent worker on a starved gateway made the live count unknown |
| [1124](bug-1124-large-entries-depose-a-leader.md) | Large entries cost a sound leader its lead |
| [1318](bug-1318-batches-that-never-grew.md) | Inputs of 64 KiB went one for each commit |
| [1420](bug-1420-a-fourth-worker.md) | A seat can go to one worker more than its attempts |
| [1920](bug-1920-a-refill-copied-damage.md) | A refill copied damage that no scrub had found |
| [1980](bug-1980-queues-at-a-node.md) | A queue at a node made live workers silent |
| [1981](bug-1981-first-seconds.md) | A large fleet's first seconds of work skipped starts, and a starved node was passed more shards |
| [1921](bug-1921-batches-timeouts-and-order.md) | A batch's tasks timed out for other tasks' calls, and could get each other's results |
| [2300](bug-2300-late-starts.md) | Inputs start late beside idle workers |
| [2380](bug-2380-patience-with-no-gateway.md) | The patience ran while the leader had no gateway |
| [501](bug-501-a-spoilt-result.md) | A result that is spoilt in the leader's memory is sealed |
| [2002](bug-2002-rounds-open-at-an-outage.md) | Rounds that are open as the store fails seal short |
| [3001](bug-3001-a-snapshot-dropped-the-only-copy.md) | Installing a snapshot dropped the only copy of a seal |
| [3002](bug-3002-a-copy-replaced-the-log.md) | Storage took files that were not its own, and missed the loss of its own |
| [3003](bug-3003-deleted-history.md) | A deleted history went unnoticed |
| [3004](bug-3004-grown-cluster-has-one-copy.md) | A cluster that grew from one node kept one copy |
| [3005](bug-3005-drain-loses-saves.md) | A drain lost saves past a job's 48 MiB |
| [3006](bug-3006-timed-out-attempt-undoes-a-save.md) | A timed-out attempt undid its successor's save |
| [3007](bug-3007-close-drops-paused-inputs.md) | Closing a paused job dropped its confirmed inputs |
| [3008](bug-3008-longer-keep-is-ignored.md) | Seals expired at the old age after `keep` was raised |
| [3010](bug-3010-old-counts-beside-idle-jobs.md) | Beside idle jobs, an old count of workers was taken as whole |
| [3011](bug-3011-rounds-start-on-taken-slots.md) | Beside idle jobs, inputs started on slots that were taken |
| [3012](bug-3012-spare-workers-spoil-rounds.md) | With spare workers, rounds started on slots that they could not use |
| [3013](bug-3013-a-deaf-node.md) | A node that heard nothing lost its workers' seats |
| [3014](bug-3014-a-reset-is-no-death.md) | A relay took a reset for a death |
| [3015](bug-3015-a-relay-on-a-lossy-link.md) | A relay stayed with a node that could not hear it |
| [3016](bug-3016-many-dead-nodes.md) | A worker's way back allowed for only two dead nodes |
| [3017](bug-3017-late-ballots.md) | Stalled judges' ballots counted twice, or not at all |
| [3018](bug-3018-stalled-ballots.md) | Stalled judges' ballots joined no round |
| [3019](bug-3019-enums.md) | An enum with a label was sent as "" or 0 |
| [3020](bug-3020-alternating-jobs-split-the-judges.md) | Two jobs that were asked in turn each kept their own half of the judges |
| [3021](bug-3021-a-lost-round-counted-for-another.md) | After a forced recovery, one key sealed with another's results |
| [3022](bug-3022-readers-skipped-seals.md) | Readers skipped seals after a recovery or a restore |
| [3023](bug-3023-an-abandoned-majority-led.md) | An abandoned majority led again |
| [3024](bug-3024-absent-on-one-disks-word.md) | A graded key was absent, on one file's word |
| [3025](bug-3025-absent-during-a-mend.md) | A key was absent during a mend |
| [3026](bug-3026-replaced-inputs.md) | A corrected key went back to its draft |
| [3027](bug-3027-new-version-undoes-correction.md) | A change of version in `map` undid a correction |
| [3028](bug-3028-rerun-undoes-correction.md) | A rerun that was killed undid a correction |
| [3029](bug-3029-replaced-versions.md) | A key gave the grade of a version that its job had moved on from |
| [3030](bug-3030-cut-and-thin-rounds.md) | A cut round used up its key, and a thinner round replaced a fuller |
| [3031](bug-3031-thin-retry.md) | `retry="thin"` made grades thinner |
| [3032](bug-3032-order-of-keys.md) | Another order of a dict's keys reused the first order's grade |
| [3033](bug-3033-id-before-data.md) | A stream's reader skipped a seal |
| [3034](bug-3034-left-out.md) | Commands left out answers, or could not get past a gap |
| [3035](bug-3035-closed-job.md) | `submit` on a closed job hid most of its grades |
| [3036](bug-3036-late-save.md) | A command's late save became its next task's state |
| [3037](bug-3037-a-revoked-admin-forced-a-recovery.md) | Nodes followed epochs that they should not have |
| [3038](bug-3038-admins-revoke-each-other.md) | Two admins revoked each other |
| [3039](bug-3039-removed-node-signs-tokens.md) | A removed node's secret signs tokens |
| [3040](bug-3040-a-strangers-listener.md) | Whoever took a stopped relay's port got the workers' token |
| [3041](bug-3041-open-values-crash-loop.md) | One hung worker put every replica in a crash loop |
| [3042](bug-3042-paused-jobs-strand-an-input.md) | Paused jobs took the room that an accepted input needed |
| [3043](bug-3043-long-tags-wedge-a-shard.md) | Long tags made a report that no link would take |
| [3044](bug-3044-removed-marks.md) | Removed marks were not set again |
| [3045](bug-3045-a-clean-reboot.md) | With one node down, a clean reboot of another stops the group |
| [3046](bug-3046-late-flood-never-drains.md) | A flood of late values jammed the gateways |
| [3047](bug-3047-periodic-job-starves-a-backlog.md) | A backlog did not get its priority or its share |
| [3048](bug-3048-charged-for-seats-never-offered.md) | A job with waves was charged for seats that it never got |
| [3049](bug-3049-a-bad-first-block.md) | A bad first block kept a history from mending |
| [3050](bug-3050-old-uvloop.md) | Uvloop 0.21 and 0.22 close another descriptor |
| [3051](bug-3051-calls-end-on-time.md) | Calls that did not end, or ended with the wrong error |
| [3052](bug-3052-tasks-run-twice.md) | A lost node's tasks ran twice |
| [3053](bug-3053-readers-of-large-seals.md) | Readers of a large seal make other jobs late |
| [3054](bug-3054-creates-skip-starts.md) | Beside 10,000 jobs, creates made other jobs skip their starts |
| [3055](bug-3055-churn-stalls-a-new-job.md) | After heavy churn, a new job stalled its shard |
| [3056](bug-3056-rate-passed-after-a-hung-call.md) | Seats piled up behind a hung call, and then passed the rate |
| [3057](bug-3057-long-task-dropped-with-attempts-left.md) | A long task is dropped with attempts left (open) |
| [3058](bug-3058-settled-seals-outlive-keep.md) | A round that settled early outlived `keep` |
| [3059](bug-3059-export-chases-expiry.md) | `job export` could not catch up with expiry |
| [3060](bug-3060-edits-at-once.md) | `node add`, run twice at once, spoilt the profiles |
| [3061](bug-3061-interrupted-renewal.md) | An interrupted `renew` could not be run again |
| [3062](bug-3062-rsa-ca.md) | `node add` refused an RSA CA |
| [3063](bug-3063-early-clock-stops-tls.md) | Clocks that were a month early stopped TLS |
| [3064](bug-3064-unnamed-key-column.md) | `submit --key ""` did not check a large file for repeated keys |
| [3065](bug-3065-steps-guide.md) | The guide's `steps.py` stuck after a roll-out |
| [3066](bug-3066-what-the-drill-excuses.md) | The drill's audit excuses too much near a node's fault |
| [3068](bug-3068-left-out.md) | Two ways in which a live worker is left out |
| [3100](bug-3100-closed-follower-drops-inputs.md) | A closed third stage dropped inputs that its chain had accepted |
| [3101](bug-3101-paused-followers-use-up-objects.md) | Paused followers used up a shard's stored objects |
| [3102](bug-3102-new-follower-revives-expired-rounds.md) | A new follower was given expired rounds |
| [3103](bug-3103-expiring-object-record.md) | An object's record crashed every replica as it expired |
| [3104](bug-3104-cancelled-source.md) | A source's round that a cancel closed as `complete` left its follower's key short for good |
| [3106](bug-3106-wide-round-with-several-seats-each.md) | A wide round with `seats_per_worker` stalled its gateway |
| [3120](bug-3120-echoed-input-reads-a-file.md) | A command that echoed its input had its worker upload any file |
| [3121](bug-3121-saved-file-saved-again.md) | Saving a state again, with its file, stopped the worker |
| [3122](bug-3122-timeout-on-a-follower.md) | `map(timeout=)` over a following job overran by 30 s |
| [3123](bug-3123-stored-vector-left-the-base.md) | With a store, a vector that was too large left its round `complete` |
| [3124](bug-3124-map-spins.md) | `map` spun on an input that named another job's blob |
| [3125](bug-3125-saved-file-copied-late.md) | A command's checkpoint was copied while it was being rewritten |
| [3126](bug-3126-isolated-processes-mix-rubrics.md) | One isolated worker gave two rubrics' grades under one version |
| [3127](bug-3127-commands-weight-dropped.md) | A weight beside a command's value was dropped |
| [3128](bug-3128-new-token-fails-running-tasks.md) | Replacing the workers' token failed running tasks that used the store |
| [3129](bug-3129-needless-uploads.md) | Large inputs were uploaded in vain, and on the call's time |
| [3130](bug-3130-upload-time.md) | An upload's time counted as the cluster's silence |
| [3131](bug-3131-following-command-gets-base64.md) | A following command got its source's files as base64 |
| [3132](bug-3132-split-batches-pass-a-budget.md) | Split batch calls passed a budget |
| [3133](bug-3133-hung-batch-swallows-inputs.md) | A hung batch call swallowed inputs without end |
| [3134](bug-3134-model-in-a-dict.md) | A `TensorMean` inside a dict did not use the store |
| [3136](bug-3136-pause-and-budget.md) | After `pause()`, `update(budget=)` undid another's limits |
| [3137](bug-3137-emptied-batch-crosses-answers.md) | A batch handler that emptied its list got past the check of order |
| [3138](bug-3138-drain-waits-for-a-batch.md) | A drain waited out `batch_wait` |
| [3140](bug-3140-bare-mount-point.md) | A folder that was not the store took values |
| [3141](bug-3141-store-moves.md) | Moving a store as the manual said lost values |
| [3142](bug-3142-restored-rounds-lose-their-input.md) | After a restore, `set_input` let go of the input of reopened rounds |
| [3143](bug-3143-orphaned-follower.md) | A restore kept a follower without its source |
| [3145](bug-3145-backup-keeps-to-old-nodes.md) | `backup --follow` stopped once the first nodes had been replaced |
| [3147](bug-3147-backlog-fills-a-teams-share.md) | A queue on disk filled its team's share, and never ran |
| [3148](bug-3148-a-swept-state.md) | After a forced recovery, a swept state used up its round |
| [3149](bug-3149-a-trim-took-young-rounds.md) | After a restore, a trim by age took rounds that were seconds old |
| [3161](bug-3161-keep-lowered-and-put-back.md) | Lowering `keep` and putting it back extends older seals |
| [3162](bug-3162-a-deleted-log-folder.md) | A replica whose log's folder was deleted did not mend |
| [3181](bug-3181-rerun-hides-a-cut-grade.md) | A rerun of `map` gave short for keys that had a cut grade |
| [3182](bug-3182-follower-of-a-replaced-version.md) | A follower's key gives the second stage of a replaced version's grade |
| [3185](bug-3185-nameless-spend.md) | Spend with no `task_id` failed a task in each kept process |
| [3186](bug-3186-second-budget-update.md) | A second `update(budget=)` dropped a cap that its caller never saw |
| [3220](bug-3220-a-stalled-greeting-holds-an-input.md) | One stalled greeting held an input for 1.8 s |
| [3230](bug-3230-spool-and-old-numpy.md) | With NumPy 2.0, a submit to a job with a queue on disk could fail |
| [3300](bug-3300-a-full-audit-log.md) | A full audit log made each change of a job slow |
| [3301](bug-3301-a-full-leader-shed-nothing.md) | A full leader shed nothing |
| [3302](bug-3302-too-many-slow-rounds.md) | Slow rounds past a leader's capacity seal late |
| [3305](bug-3305-idle-readers.md) | Idle jobs' readers slowed their leader |
| [3420](bug-3420-far-workers.md) | Far workers' answers crept later |
| [3421](bug-3421-a-lost-task-hid-its-namesake.md) | A lost round's task hid the new round of its number |
