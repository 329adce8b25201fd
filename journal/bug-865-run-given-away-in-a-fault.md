# Bug 865: one frozen node gave a run of new keys to a broken version

**Found by** an independent model tester of the clients.

**How it showed.** Runs that began while the sound version's worker was moving were wholly short: 10 and 7 of 20.

**Cause.** A run waited only for versions that had graded its own keys. The broken one was then alone, so it got no trial, and `map` never looked again.

**Fix.** A run of new keys also waits for the version of the job's last grade, and so does an unchosen queue. A `map` whose untried version has left eight inputs short, and graded none, moves to a better one.

A job with no grade had no version to wait for. While no served version is proven, `enqueue` and an HTTP batch now wait for any that may be reconnecting, and an unchosen queue opens only a trial.
`map` does not wait, since it can move later, and a timed step would lose its time.

**Tests.** `tests/client/test_absent_version.py`.

**Cost.** A run that begins within 3 s of that version's leaving starts up to 3 s later.
