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

## A host that withholds CPU

One run took 62 minutes, and failed seven steps and 58 tests on real processes, which passed on a quiet machine. There were two causes.

- **The host withheld 20 to 55% of the CPU** whenever all cores were busy, in stalls of seconds. So the simulator now runs first, as a probe. If a tenth is withheld from it, the steps that judge time run one group at a time. No test is run again or excused.
- **The grading run compiled NumPy,** twice, on the cores of the newest Python's tests: the pinned version had no wheel for it. I had taken those timeouts for the host's too. It now installs the versions that its own Python has.

## Too dense for a quiet host too

With every step of the last stage at once, 95% of the cores were busy, and six tests on real processes failed with nothing withheld. One showed a real fault: with none of its workers back yet, a new leader gave an old version's stored grades.
The other five judge time. So that stage is now two, with a test process for every two cores, and two more tests have the mark `timed`. CI then took 39 minutes.

`test_a_wave_of_silence_then_nearly_all_then_a_new_fleet` failed one run of four at full scale, and refused a landing. [Its cause](short-pauses.md) was the collector of its workers' process.

## Less work for the same checks

Of those 39 minutes, the sanitizers took 12.5, nearly all for `tests/seats`, and two stages of real processes took 21. The figures below are from four cores of a busy machine,
where the same run's CPU time varied by half. So variants ran side by side.

| Change | Gain by itself |
| --- | --- |
| The bench steps a gateway as its server does: when something has arrived, or at `wake_at`. It had stepped each one every 5 ms. | A sample of 71 tests went from 67 s to 24. All of `tests/seats` took 970 s, against 3,160 in the last whole run. |
| Counting supply names workers in C, and skips the bench's cases when nobody is benched. | About a sixth of that sample, with all 71 traces the same. Real gateways gain too. |
| Tests fork a node's first run from a template that has its imports (`tests/node/forking.py`). | About 3.5 of the 5 CPU-seconds of each cluster's start. There are some 700. |
| `tallyhouse serve` imports with the collector off. | 0.16 s of about 1. |
| The tests are compiled once. With `PYTHONDONTWRITEBYTECODE` set, each of pytest's processes had rewritten them all. | Collecting went from 24 s to 8, in every step. |
| Each release's sample runs beside the others, and the grading run installs once. | The longest group of `test-lowest` was 376 s. The install took 60 s. |
| AddressSanitizer records no stack for each allocation. It detects the same. | 7% of a profile, which is less than the noise. |
| Real processes have one stage, with three tests for five cores, not one for two. | Those of clients and workers took 0.87 core each, and those of faults about 1.05. So the stage should be under 60% busy. |

Under the bench's new rule, 41 of the 71 traces are the same, 14 differ only in their times, and the rest in order too. The stories now also depend on `wake_at`.
Four tests of throughput and shares missed their bounds, so they keep a step at each tick, and their old stories. One shows a small cost on real gateways that are otherwise idle:
a far-off budget left 86% of the tasks, not 89%.

| Tried or weighed | Result |
| --- | --- |
| Skipping only the steps of gateways with no round open | 69 traces of 71 were the same, but it took 46 s, not 24. |
| Keeping a count until something changes | Not built. Every later input to the count would have to be remembered in its key. |
| A quarantine of 1 or 16 MB, not 256 | No gain above the noise, and it would miss later uses of freed memory. `PYTHONMALLOC=malloc` stays for the same reason. |
| `-O2` under the sanitizers | Not tried: our C is under 1% of their time. The interpreter has half, and the sanitizer's allocator a third. |
| A Python built with profile feedback | 5 to 20% quicker. Not used, so that CI runs the Python that `make` finds. |
| The simulator's `monotonic`, at 14% of a sampled profile | A wrong guess. py-spy stops a process at its system calls, and `perf` gave the whole kernel 2%. The rest is flat. |

Denser runs found three tests that assumed an order. One planted a live count of 60 among 70, which is no error if seven workers were slow to move. One expected an update
that is rightly refused when its third round has had to wait. One read `status` before the live count was known.

Forked nodes also showed bug 2100. `test_recovered_splits` then killed two nodes of four while leaders were still changing, and failed 11 runs of 14, most on starved cores. In the three logs that were read,
the group that ignored the order to recover had a survivor that had just led it. A second order was taken. [The cause](steady-fault-tests.md) was slow syncs.

`test_dead_machines` still fails beside load, in 3 runs of 10 on saturated cores. In the two whose logs show anything, a node stalled and live relays left it. Rounds that were open then kept 20 seats `unknown` until their deadline,
though every live worker had answered.

Run whole on 32 cores, it took 1,159 s and passed. The run before it failed only on the newest Python, where isolated processes warned of a deprecated call.

The next whole run failed `test_dead_machines`, and a test whose HAProxy bound a fixed port, which is mended. The first needs no load: it failed 7 runs of 50 with little beside it.
I guessed that a gateway had lost all its relays, but such runs passed. In three of the four failures that were logged, a gateway with a silent relay then lost one from its count, as by a move for balance.
A move earns 3 s of grace, which is about how long the dead's seats stayed `unknown`. It was [bug 2200](bug-2200-a-move-beside-dead-machines.md).

## A long tail of rare failures

Each whole run still showed about one new test that failed by chance, so repeats alone would have taken days. Three things found more.

| Method | Found |
| --- | --- |
| Freezing processes, holding syncs and delaying dials | Incidental deadlines, and figures that were read while unknown: see [clients](steady-client-tests.md), [faults](steady-fault-tests.md) and [interfaces](steady-interface-tests.md). |
| Tracing each failure to its cause | Five bugs in the product: a move beside dead machines, an old version's grade, a lapsed order to recover, a round declined after a restore, and a poison's neighbour. |
| Reading every test on real processes, and asking what makes each assertion true | 34 tests that assumed an order. Few of them could be made to fail, so that gain is not measured. |

I guessed that heavy tests' writes stalled the others' syncs, and thought of moving their folders to memory. A probe that synced every 50 ms saw up to 1.4 s while ten environments were being installed,
but at most 0.4 s in a whole run of CI. So the tests keep their real disk.

Before the reading, a whole run took 1,131 s. It failed one test by chance, and one that a move of code had broken. The next passed, in 1,112 s.

## Steady before quick

Four landings in a row were refused, each by a different test. A run has about 1,400 cases on real clusters, so mending them singly could not end that. An independent review found the last stage's cores 88 to 100% busy.

| Change | Why |
| --- | --- |
| Every build ends before any test starts. | Five environments had compiled beside the first tests, and a copy of `src` could overlap the install that writes there. |
| The lowest and the newest environments are pinned, as are Helm, etcd and Kubernetes. | Six packages had drifted, NumPy and Hypothesis among them. |
| Tests on real processes have two cores each, and one large step runs at a time. | The review's `shake` gave four failures on 14 cores and two on 23. |
| Each such stage first waits until the host withholds under 5% of the CPU, for 30 minutes in all at most. | One refusal came with 20 to 55% withheld. No test is run again, and each step prints the share without excusing anything by it. |

Lanes of two cores, one for each test process, were not taken: in the review's one run they failed five tests.

The first whole run of this layout took 2,013 s, with up to 16% withheld during the tests on real processes, and none of those failed by chance. The simulator and the sanitizers now share a stage, since the second's last tests left most cores idle for 90 s.

`test_strangers_past_the_limit_push_out_the_oldest` failed once outside CI, beside 24 other test processes. Its crowd must connect within the time allowed for a greeting, and did not. It failed again in the second whole run, while the host withheld 35% of the CPU. Running it alone was no cure.
Its nodes now wait ten minutes for a greeting, so only the limit can cut the oldest off. It passed 10 runs of 10 under injected stalls, and one in which the crowd came 6 s late. With 20 fewer strangers it fails at each port.

The second run failed one test, whose new node found its port taken. The folders of that step showed the same port in a test that had begun three seconds earlier, and which gave up its claim on a block just before it served there.
That line is gone. One other test restarted a cluster after `stop` had given its ports back, and now only kills the node. Clashes that had been put down to other checkouts may have had this cause too.

## The suite under injected stalls

Each core was taken for 15% of the time, in bursts of 40 ms on average and 160 at most. Three tests ran at once on five cores, which is a little denser than CI. Each part ran once, on the latest commit of its time.

| Of `make test-processes` | Commit | Passed |
| --- | --- | --- |
| `faults` | 0d112bf6, before its last rebase | 82 of 82 |
| `client`, but for the grading run | 92c5cd3f | 278 of 278 |
| `drill`, `promises`, `relay`, `front` | 92c5cd3f | 128 of 128 |
| `operations`, `node`, `catalog`, `cli`, `teams` | ea711cda | 115 of 115, and 4 skipped |
| `upgrade`, `web`, `following`, `transfers`, `tasks` | 93925d4c | 150 of 150, and 1 skipped |
| The grading run and `test_following.py`, two at once on four cores | b94ee5f1 | All |

`worker`, `store` and one test of `rounds` did not run. Nor did the `timed` tests or `make test`.

| Seen to fail by chance before | What was found |
| --- | --- |
| `test_large_states` | [Partly traced, and still open](bug-1124-large-entries-depose-a-leader.md). |
| `test_grading_run` | Both cases passed, once each. Its one failure came before [a likely cause](bug-3030-cut-and-thin-rounds.md) was mended. |
| `test_a_backlog_outlasts_keep…` | 20 of 20 passed, five at once on five cores. Its 4,596 rounds sealed steadily, mostly in 12 to 20 s of the 60 allowed. So its failure was probably slowness on far more crowded cores, and no hang. It is unchanged. |
| `test_the_testing_page` | 20 of 20 passed in the same run. No output of its failure was kept, so it stays untraced. |
