# Bug 160: a burst of errors or refused arrays stalled one leader after another

**Found by** an independent model tester of workers.

**How it showed.** 100 workers returned vectors of the wrong length. Another job had no seal for 9 to 17 s, and the shard went through a dozen
terms, since each new leader was sent the same results. 12,800 ordinary tracebacks at once did the same for 3 to 4 s.

**Cause.** Each failure's sample was searched for credentials, and each refused array printed whole, outside the allowance that bounds a
leader's step. So was the error of each task that asked to retry.

**Fix.** `rounds/leading/closing/samples.py` holds the raw samples, and quotes them under an allowance that jobs share. A seal finishes its own as
pieces of its combining. A retry's error is searched only when it is shown. A long array is quoted by its ends.

**Weighed and dropped.** Having workers send a failure again, as for a costly check, would delay the failure itself, and with it the
seat's next attempt and the throttle.

**Still open: the 12,800 tracebacks.** Their script, with 4,266 open rounds, left the other job without a seal for 1.8 to 3.4 s in five runs of 9961a3f, against a bound of 2.5 s, and the shard had 2 to 6 leaders.
612ec89 gave 2.5 and 3.3 s. Other tests ran meanwhile. The control, with no tracebacks, had a gap of 1.2 s and 4 leaders. Quoting is now 13% of the leader's time and the rest is flat.

A trace on a busy host showed that the gap is **skipped starts**, up to eight in a row, which the next seal reports. The other job's rounds that did start sealed within their deadline.
The gateways lag while they describe so many rounds, and at that lag the leader sheds every start. Each election makes them describe all of them again.

In the first two traces each election followed a full garbage collection of 0.16 to 0.23 s, so that was **tried**: with full collections put off, three runs still had 4 to 7 leaders, and gaps of 1.9 to 3.1 s.
Young collections and other steps, a new leader's first among them, take 0.13 to 0.28 s too. So it is [the cost of many open rounds](bug-183-stalled-leaders.md), whose expected failure stands for it.
Sparing a small job from shedding was weighed: at that lag its rounds would seal short or late.

**Tests.** `tests/rounds/test_samples.py`.

**Cost.** A sample that still waits is lost in a failover, as is any past 32 MiB waiting for one job. The seal still counts each failure by its reason.
