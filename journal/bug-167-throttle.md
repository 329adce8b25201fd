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
