# Bug 741: the live count can be too low just after most nodes restart

**Found by** a model that read `liveness/count.py`. It has not been seen on real processes.

**How it shows.** For up to a second, the count has only the workers that have dialled again, where it should be unknown.

**Cause.** After an outage the count is unknown until about as many workers are heard as before. A replica that has restarted takes that number for 0.

**It is open, and no fix was tried.** To take the number for infinite should mend it. But every new cluster's count would then be unknown for a second longer, which was not tested.

**Tests.** `tests/known/test_741_count_after_a_restart.py`, an expected failure.
