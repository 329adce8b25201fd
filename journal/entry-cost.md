# What an entry costs, and a quicker failover

An entry cost 6.3 ms of CPU over three replicas, which is 0.8 core in the storm. A prototype with no elections or snapshots, which blocked
its loop on the disk, took 4.2 ms. The floor that the hardware sets is about 1.5 ms: three synced appends at 0.33 ms each, and four TLS messages at about 0.11 ms.

## Method

`tools/time_entries.py` commits 60 KB every 24 ms on three real nodes with TLS, and reads each thread's CPU. The host was shared, with a load of 30 to 110,
and one build's figure drifted from 5.5 to 6.4 ms. So builds ran **side by side on the same three cores**, three times. The figures include the call that
makes each entry. None of this was measured in a full storm by itself.

| Change | ms an entry, before | After | Gain | Kept |
| --- | --- | --- | --- | --- |
| The write and its mark in one native call | 5.51, 5.73, 6.41 | 5.18, 5.31, 6.06 | 6% | Yes |
| No step for a sync that commits nothing | 5.18, 5.31, 6.06 | 5.09, 5.23, 5.91 | 2% | Yes |
| Links keep their decoders, and copy a long frame once | 5.59, 5.84, 5.93 | 5.53, 5.81, 6.06 | None | No |
| Fewer chores: the time is told five times a second, history's thread is woken once, and timers move less | 5.53, 5.81, 6.06 | 5.16, 5.48, 5.71 | 6% | Yes |
| Followers apply every 200 ms, not 80 | 5.16, 5.48, 5.71 | 5.36, 5.53, 6.01 | None | No |
| Fronts with no recent call get slow beats | 5.02, 5.15, 5.52 | 4.99, 5.37, 5.61 | None in the replicas | No |

That is 14% in all, and well short of the prototype. Of the replicas' samples under a light fleet, 56% were in the interpreter, 20% in the kernel, 3% in TLS and 1% in SQLite,
and no function of consensus had over 1% to itself. So slower batches of history have nothing to gain. What is left is wake-ups that run cold code, and only fewer entries would cut those.

**Files.** One synced write of 80 KB after an 8 ms sleep, 150 times each in turn:

| | As it was | Its mark | Kept open | `fallocate` | Over zeros | Over zeros, `O_DIRECT` |
| --- | --- | --- | --- | --- | --- | --- |
| CPU, µs | 413 | 197 | 329 | 312 | 247 | 243 |

Each synced write took 3.6 to 3.9 ms. The mark, in memory, cost half as much as the write, since it checked its folder each time. The native call still opens both files by name, so a deleted
log fails as before, and it falls back to those checks if the mark's file is missing or not its own. Writing over zeros would save 80 µs more, and write every byte twice.

**A wrong guess.** I expected a dozen system calls from Python to wait a millisecond each for a busy loop. Beside a spinning thread a write took 2.3 to 2.6 ms before, and 2.1 to 3.1 after.

## Snapshots

On a slower disk, commits stretched to 60 to 190 ms around each snapshot. I suspected the interpreter. With a storm's 2,672 rounds, the copy holds the loop for 6 to 11 ms,
and a spinning loop keeps 90% of its time during the rest. Saving 12 MB did not slow other files' syncs here. But each of the next eight writes removed two old segments before it was
acknowledged, at 4.8 ms each and up to 12. The snapshots' thread now removes a quarter of them each second. Whether that was all of the stretch is not known.
Rarer snapshots would hide it, and multiply the time and memory that a restart takes.

## Failover

A frozen leader cost the whole timeout of 130 ms, which [cannot be shorter](failover.md) because healthy leaders' loops are late by up to 115 ms. But their nodes' other processes are not.
After 48 ms of silence a follower now probes that node's front and gateways, and if nothing from the node is heard in 20 ms it acts as on a reset.

| Longest wait for a commit, ms, side by side | Before | After |
| --- | --- | --- |
| Frozen node, first try | 143, 148, 148, 160, 172, 175 | 116, 141, 146, 148, 154, 169 |
| With the shortest round trip in place of the mean, which delayed acknowledgements had made 8 to 16 ms | 145, 147, 147, 148, 156, 159 | 90, 98, 125, 126, 127, 131 |
| With a timer for the 48 ms, which any step had put off | 147, 150, 156, 164, 166, 167 | **86, 90, 96, 98, 106, 109** |
| Killed node, before that timer | 59, 66, 67, 76, 87, 95 | 60, 64, 67, 76, 94, 118 |

**The danger** is a node that only stalls as a whole, as under a CPU quota. It costs one needless election: a follower that hears the node again within 0.5 s stops probing for 5 minutes.
Nor does it probe while it or its leader is starved, or after a slow leader. A frozen replica on a live node still takes the full timeout.
