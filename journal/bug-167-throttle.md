# Bug 167: the throttle stopped a job after an outage, ignored a raised rate, and missed an outage in a roll-out

**Found by** independent model testers of seats and of drivers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a 10 s outage in which calls timed out, a job started nothing for 70 s. | Hundreds of old calls failed after probing had ended, and each was charged at 5 tasks a second with no cap. | Refusals put the next start off by 2 s at most, however many come. |
| After `update(rate=1000)`, an input waited out the old rate. | The time of the next start was worked out once. | The wait that remains is scaled to the new rate, up or down. |
| With two versions served and no grade yet, an outage burnt 116 of 400 inputs. | Failures of a version on trial were never counted, and both were on trial. | A trial lasts 16 failed rounds. After that, failures slow the job. |

**Weighed and dropped.** A throttle for each version would slow `map`'s trial of a broken one to a probe every few seconds.

**Tests.** The last three of `tests/seats/test_throttles.py`.

**Cost.** A job that goes on with a broken version is now slowed. The model of rate limits in the same file keeps its bounds.

## Reruns

| How it showed | Cause | Fix |
| --- | --- | --- |
| With two versions served, `--no-retry` asked short keys on every run. | A key forgot one version's short round when the other asked it, and the trial asked again on going back. | A key remembers each other version's short round. The trial keeps its short seals, and counts an input's asks across versions. |
| A rerun took 10 scattered bad rows for an outage: 36 s and 25 rounds. | Only short keys get rounds, so they failed in a row. That also marked the version as broken, which moved the next run. | Up to five short keys after a graded one, in the order of submits, count against neither: `rounds/leading/starting/bad_inputs.py`. |

**Tests.** `test_only_bad_rows_are_tried_on_the_other_version`, and the next in `tests/client/test_paid_once.py`.

**Cost.** In an outage, such keys are each asked once at full speed.

**Not fixed.** The first three tests of `tests/known/test_167_failures.py` show these.
- A long run of bad inputs still takes 3 s for each (c20). Its rounds look exactly like an outage's. Only a call for an input known to be good could tell them apart, and that pays for a grade twice.
  Its test and `test_a_job_that_fails_throughout_probes_and_then_recovers` show the leader the same failures for 10 s, and want opposite speeds.
- b35 stays. A handler that fails on a 429 gives no sign of the cause, and a thinned panel is a valid grade that `retry="thin"` asks again.
- Holding a thinned round open would give its seat another worker. But promise 4 takes a failed or silent seat out of the base, and closes a round once it has its quorum of the rest.
  Where a worker is to spare and the seat has an attempt left, it is tried again already.
