# `map` goes by what is logged

## The problem

`map` read seals in order, so one slow input hid every later answer, and its finished inputs filled the window. In a 6 s
step, 497 of 512 inputs were graded and 14 could be read. It also guessed, in three places:

- `trial.py` held back 16 seals, counted their shorts, and started inputs over. HTTP had a second trial, with a 5 s timer.
  `corrections.py` existed to undo what those and other resends did to a key's current input.
- Any report of too few workers made it ask its partial rounds again. A new leader's report is often wrong. With 40,000
  slow slots that once left 3 busy.
- Eight adjacent bad inputs of 512 passed for an outage. Each was asked four times, and a 2 s run took 27 s.

## What replaced it

**One reader of settled rounds, for both orders** (`awaited.py`). It polls with a bitmap of the rounds that it does not want, and asks for
any later round too, so a new batch need not restart the poll. The window then puts answers in order, or does not. An answer that
waits for its turn gives up its input and takes no room. Keeping the ordered read for `ordered=True` was the other option. It would
have been a second path, and a short input would have been asked again only after every earlier round had sealed.

**A timeout is a cancel of the run's own inputs.** The run gets an owner id. Inputs that it had taken and not sent are submitted and cancelled,
so that each answer is a real seal. Making up a seal in the client would save a commit, but nobody else could read it.
Cancelling by key would also bound a round shared with another driver, and would stop that driver's work.

**The version is the one that the log shows grading these keys, or else the job.** The design review proposed one logged version for each job and no escape
from a broken one. That would have lost a file to a broken release whenever a new job met one. So a job with no grade, and
several versions to choose from, first runs eight canaries.

| Rule tried | Outcome |
| --- | --- |
| Three canaries, and the first grade decides | It kept a version that fails every second input. |
| Eight, and four grades with no short decide | The same: a failure takes three attempts, so the four grades came first. |
| Eight, and six decide. Short ones go to the other versions. | Chosen. Two hung canaries still hold nothing up. |

Reading an iterator ahead, for more of its keys, was deleted and came back as five lines: without it a graded file was paid for again.
HTTP's trial is gone, so a first batch on a broken version is short, and the next batch moves. The leader's `setbacks.py` stays, since periodic rounds and single submits have no driver to choose for them.

**A key's inputs go one batch after another** under `replace`. That is all that is left of the corrections.

**A failed input is asked once more, after a round that started later has a grade.** Both times are in the seals. The leader uses the
same fact, so those rounds do not slow the job. The eight bad inputs now cost 144 calls, not 288, and the run took 4 s on a busy host.
Asking every failed input twice would have needed no word of a slowdown from the leader, but doubles the bill for every bad row.

**A wrong guess:** that a seal's `eligible` could replace the report of too few workers. When a fleet is restarted before the deadline, the seal
shows it whole. The test with an outage and poison then left 52 of 2,999 inputs partial, and 20 short. A report now counts, but only beside a seal that lost seats.

## Leaving

Inputs taken from an iterator were dropped on Ctrl-C, a cancelled task, a cancel of one key, a lack of workers or room, and the end of `asyncio.run`.
Each had its own exit. Now every run ends by handing in what it holds, and `job.unsent()` has the rest.

- `asyncio.run` cancels the connection's tasks too, so a call made after that opens a connection of its own.
- After another driver's cancel, the inputs in hand go with the count of changes from before it. The shard refuses them as stale if that cancel was of everything, so the client need not guess.

## One worker with a limit of its own

One worker of four raised `Retry` for its own quota. A waiting task holds no slot, so that worker drew most new tasks, and kept them. The job gave 12 grades in 30 s, of 300.

| Option | Why not, or what it gave |
| --- | --- |
| The worker fails or releases a task after a few refusals | It cannot know whether another worker exists, or does better. |
| The gateway benches it | It may be alone on its gateway. Under a shared limit all would be benched, and their seats would leave the base. |
| The leader offers the seat to a second worker too | Both calls may succeed, and be paid for. |
| The leader moves the seat at its second refusal, and the first worker gets a strike if that helps | 61 and 199 grades in 30 s. The job stayed at 5 tasks a second for 12 s. |
| That, and the throttle is dropped once four moves in a row have helped and a worker is benched | All 300 in 15 s, twice. Chosen. |

The worker asks for 5 s between tries, so the first moves come after 5 s, and each of its probes delays one input as long.

## Large files

`submit` held each record several times over: 876 MiB and 11 s before the first seal of a million lines. Checking everything first costs 5 µs a record, which is too slow, and checking nothing would send half of a damaged file.
So the first piece is checked in full and the rest is skimmed in C, for syntax and keys: 0.4 s for a million JSON lines and 1.4 s for as many CSV rows, in under 60 MiB.
A piece that the skim doubts is checked in full. A layout that the start of the file does not settle is read whole, as before.
Judging padded cells piece by piece failed, since a piece may begin inside a quoted cell.

## Speed

| Change | By itself |
| --- | --- |
| Seek one byte before the pattern of a NaN | Taking in a 1 MB input: 8.9 to 2.7 ms |
| That, and counting a body's marks in one pass | Parsing it over HTTP: 11.6 to 3.4 ms |
| Build a seal's JSON fields in one call | 5.0 to 2.4 µs |

These are the best of five, in processor time. Whole runs also gain from four changes that were not timed apart:

- A resume sends full batches, in which the inputs past the ramp only look for stored grades. It used to send 11 keys a commit.
- Each grade gives the ramp room for two more rounds, as in TCP's slow start, and the window holds a quarter of a second of answers.
- Up to eight calls of large inputs go at once.
- An export reads 256 contributor lists a call.

Whole runs of 5c343fb and 7b04757, three each, alternately. Each load had six cores of a 32-core AMD EPYC, beside four others on the same disk.
The later commit also has [quiet rounds](quiet-rounds.md), which give most of the gain in small rounds. Rates are by Python, HTTP and the command line.

| Median (range) | Before | After | Aim |
| --- | --- | --- | --- |
| Resuming 25,000 keys, s | 16.1 (14.4 to 17.0) | 2.3 (2.2 to 2.3) | A quarter: met |
| Exporting them, s | 18.0 (17.9 to 19.8) | 2.5 (2.4 to 2.8) | A quarter: met, before details were checked against their seals' expiry |
| A million lines: first seal, s; MiB | 13.0 (11.7 to 16.0); 875 | 1.06 (1.06 to 1.17); 57 | Met |
| `--help`; `submit --help`; `job --help`, ms | 832; 352; 285 | 98; 252; 292 | |
| Small rounds a second | 1,220; 1,188; out of time | 3,057; 3,331; 3,066 | 10,000: missed |
| 1 MB inputs | 37; 21; 25 | 65; 28; 33 | Twice: missed |
| 64 KiB inputs | 385; 294; 305 | 666; 340; 434 | Missed |
| 64 KiB values | 180; 160; 156 | 218; 168; 195 | Missed |
| 1 MB vectors | 19; 6.6; 6.1 | 19; 7.4; 7.3 | Missed |

Two things did not help rounds of 1 MiB vectors, which cost the replicas 100 to 125 ms each. Two fewer copies of each frame gave no gain above the noise.
An eightfold threshold for returning freed memory gave about a tenth in one run, and would keep up to 256 MiB in each process. Over half of the replicas' time is the kernel's, in writes and
page faults: each logs 3 MiB of values and a 2 MiB result, and writes the result twice more in SQLite. Logging no result beside its values is the next thing to try.
