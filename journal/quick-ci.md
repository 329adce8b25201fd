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

## Getting back under 12 minutes

New tests brought it to 774 s: about 90 for builds, 280 for the first stage and 405 for the second. The second is bound by its work, not by its longest test.
On a busy host its main step had 5,050 test-seconds for 12 processes, of which 870 were set-up. The gains below are estimates from that run. None was timed by itself.

| Change | Gain |
| --- | --- |
| One install before the first stage, where there were three in a row. The examples' libraries get an environment of their own, built meanwhile. | 55 s |
| Three tests that only wait, for 444 s in all, run beside the 12 processes. That adds three idle clusters to their 17 cores. | 35 s |
| Tests that share a cluster run in one process. Before, each process started its own. | 10 s, and 50 on the newest Python |
| The simulator and the sanitizers run side by side, so neither waits for the other's last test. | 20 s |

Together they gave 677 s in one run, with about 250 more tests. The sanitizers then ended 76 s after the rest of their stage, so they were given two more cores.

| Tried and dropped | Result |
| --- | --- |
| No stack traces for AddressSanitizer's allocations | 94 CPU-seconds against 96 for one file, which takes 33 without the sanitizers. |
| Compiling the native modules in parallel | I guessed that they were the build's cost. Resolving the examples' libraries took 35 s of 57, and setuptools calls the setting experimental. |
| Stepping idle gateways less often in `tests/seats` | Not built. Counting supply is 40% of one file's time, but the stories would change. |

## Intermittent failures

The real-process tests ran in a loop for an hour, four or five at once on three cores. That is about twice CI's density.

| Failure | Cause | Change |
| --- | --- | --- |
| `map` ran no canaries | The product: just after a job's creation, only some gateways had counted its workers, so one version was unseen. | The call waits for the others. |
| A seat had four workers and three attempts | The product: a new leader counted a refused seat's moves from zero. | It goes by the log. |
| A client was answered by a server that had stopped | Probably another test's server, on the freed port. Three tests gave up ports that they still needed. | They keep them. |
| A planted cancel was not caught | No input had waited, as the driver was slower than the job's rate. | The plant makes one wait. |
| A periodic sum was 6, not 3 | It rightly held late work. | The test counts that. |

These failed only on starved cores, and their bounds stand: the grading run, whose poison's neighbours take about 4 s of their 5 on a busy host; the rewards example, which
takes 2.6 s of 4; and the queues' trial, whose backup must end while a 20 s input still runs.
