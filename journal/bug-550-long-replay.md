# Bug 550: a shard with bulk inputs had no leader for seconds after a restart, and needless elections while it drained

**Found in** the project's own records, by a model reviewer.

**Cause of the first.** No replica leads until it has applied its log again. Snapshots came by bytes and entries, and a small round has few of either.
With 133,000 sealed and every node killed, the other groups had leaders 6.5 s before this one. A profile had all of that time in apply.

**Fix.** A snapshot is also due after 150,000 records, which is about 50,000 seals. `tests/replica/test_replays.py` shows it.
In one run each on a busy host, work resumed 10.8 s after the restart without that, and 4.0 s with it.

**Cost.** More snapshots under bulk work, and a follower that was away needs one sooner.

**The elections.** A queue of 400,000 was half drained and then cancelled, with each gap of over 0.11 s between a replica's steps traced.
There were three elections, while the host's load was over 100. In the leaders' gaps then, they had run for 0.01 to 0.03 s, so the cause was the host.
Cancelling 200,000 had none, but its first entry took the leader 0.11 s, where 0.13 s of silence starts an election. That is not changed. An election then breaks no promise.
