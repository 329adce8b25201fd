# CI's steps side by side

**The problem.** CI took 27 minutes. Its nine steps ran in turn, and only one used over ten processes.

All of 5c343fb's tests in one run of 22 processes took 7 minutes, 4,500 CPU-seconds and 7,460 test-seconds. About 2,100 of the last are pure code. The rest mostly
wait for real processes, and the longest test waits 191 s. Five tests failed in that run, all on bounds of time, at a load of about 50.

| Option | Verdict |
| --- | --- |
| One pool for everything | The run above: quickest, and it fails tests that judge time. |
| Pure tests at idle priority beside the rest | Not tried. Virtual cores share real ones, so priority would not keep them apart. |
| **Two stages: what needs CPU, and then what waits. Each step has its own cores.** | Chosen. Its first run took 12 minutes 16 s, with 1,195 more tests, on Python 3.15. |

The tests that ask for a longer timeout start first, which needs no list of durations.

I expected the first stage to take 100 s. It takes about 230, of which the sanitizers take 180.

## What the denser run found

The test of flipped bytes in a history failed about one time in eight on busy cores. I guessed at a slow disk, and then that a write still running had found more damage.
A change for the second guess still failed 9 runs of 40. The test's helper cancelled one archive and waited for it, and in that wait the other started a write.
With all cancelled first, 24 runs of 24 passed.
