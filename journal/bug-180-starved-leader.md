# Bug 180: one starved node made seals late, though a majority was well

**Found by** the drill `scenarios/starved.toml`, behind relays.

**How it showed.** 116 late seals in one run, by up to 4.3 s.

**Cause.** A starved leader asks its followers for patience, and so keeps a lead that it cannot serve.

**Fix.** The hand-over of 91f3de9, which [was dropped](overload.md) because it did harm where every process is short of CPU. There only the leader stalls, so the lead went round every 5 s.
Now a replica that was starved as leader asks not to lead for a minute, which leaves a group of three about two hand-overs a minute. Lack of disk outranks lack of CPU,
so a leader with a full disk still hands over to a starved replica.

**Test.** The two of starved leaders in `tests/replica/test_simulated_shard.py`.

**Cost.** Up to two elections a minute in each shard of a cluster that is starved throughout. The full drill was not run again.
