# Bug 821: a seat that both its workers had failed was awaited for the whole patience

**Found by** the simulator's `judges` workload, while a model was fixing other waits.

**How it showed.** A round stayed open for 8 s with nothing left to wait for. Its seal was true.

**Cause.** A move had given a seat two workers, and one lost its node. One worker's outcome says nothing of the other's, so no outcome ever ended such a seat's wait.

**Fix.** The wait ends once as many workers have failed the seat as it has been offered to. The log has both counts, so a new leader finds the same.

**Test.** The last in `tests/seats/test_long_unknown.py`.

**Cost.** None known.
