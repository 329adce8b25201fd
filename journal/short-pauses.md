# Short pauses of many workers

## The problem

`test_a_wave_of_silence_then_nearly_all_then_a_new_fleet` failed one run of four at full scale, on 0.8.0 too, and every run beside other load.
It failed in three ways: a live count that was too low, a `partial` seal, and held seats that were called silent.

## Wrong guesses

- **The workers start too slowly.** Starting 500 went from 3.0 s to 1.9, and it failed as before.
- **One process is too few.** With more processes it failed two runs of six. That trial was spoilt: with `PYTHONDONTWRITEBYTECODE` set, each new process compiled the source again.

## The cause

A callback on Python's collector timed each collection in the workers' processes. Each was stamped with the record's clock.

| Workers in a process | Longest collection | Runs that failed |
| --- | --- | --- |
| 690 | 0.26 to 0.31 s, always 3.0 s after the job's start | 1 of 4: the one of 0.31 s, when the count fell by 54 just after it |
| 690, with the heap frozen after the start | 0.17 to 0.25 s | 0 of 4 |
| 250, likewise | 0.06 to 0.11 s | 1 of 4: a collection of **61 ms** left 29 live workers out of a `complete` round |

A collection stops every thread, so all of a process's workers miss a beat together, and the [crowd rule](detector.md) believes that at once.
On loopback the learned margin falls to its least, 30 ms. The job's period is two beats, so all beats are due at one moment, and a pause of 40 ms at that moment is enough.
The contract allows this at a patience of 0.1 s. But the trials' checker holds every running worker to be heard, and excuses only waits for a core of over 0.1 s.

Every async task also left about six objects in a cycle, through the record of its calls on threads.

## What was changed

- **A gateway's margin is at least 0.1 s.** One machine with eight direct workers could pass for a wave by a pause that is routine in Python. A wave is now seen up to 70 ms later on a quiet network, and as before on a busy one.
  [A fixed timeout of that length](detector.md#in-a-storm) cost the storm nothing. A relay keeps 30 ms: it notices its own machine's pauses, and the storms' tails rest on it.
- **The cycle is gone.**
- **The trials' workers run with no collector,** and that test has at most 250 in a process. Its fleet, waves, times and assertions are as they were.

With all three, it passed 8 runs of 8 on nine cores, beside other load.
