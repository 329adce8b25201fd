# Bug 1041: a draining worker waited for a dead relay, and lost its last save and spend

**Found by** an independent model tester of clients and connectors.

**How it showed.** A relay was killed 6.8 s into its 20 workers' grace of 8 s. In two runs, 7 and 11 successors got an earlier state, beside healthy nodes.

**Cause.** A worker waits up to 1.5 s for its relay to restart, and pauses between dials, to spare the nodes a crowd. Neither looked at the grace.

**Fix.** From 0.6 s before a drain cancels its tasks, the worker tries each node at once.

**Test.** `tests/worker/test_last_notes.py`.

**Cost.** A machine whose relay dies just then has all its handshakes at once.
