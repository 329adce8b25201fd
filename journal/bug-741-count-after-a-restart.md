# Bug 741: the live count was too low just after most nodes restarted

**Found by** a model that read `liveness/count.py`.

**How it showed.** On real processes, two or three nodes of three were killed for 7 s. In four runs of four, the count of 30 workers then climbed from 15 or fewer for over a second, where it should have been unknown.

**Cause.** After an outage the count is unknown until about as many workers are heard as before, or for 1.5 s. A replica that had restarted took that number for 0.

**Fix.** It takes the number for infinite, and so waits the whole 1.5 s. A replica that is founding its cluster awaits nobody. When only a minority restarts, the other replicas answer.

In four such runs the count went from unknown to 30, but once by way of 29 for 0.13 s. A worker is not live until it has dialled, and to wait longer would pass the 2 s in which a count is owed.

**Tests.** `tests/liveness/test_restarts.py`.

**Cost.** After most nodes restart, the count is unknown for a second longer.
