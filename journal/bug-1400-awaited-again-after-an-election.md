# Bug 1400: an election starts the wait for a seat's first worker again

**Found by** a fresh seed of the simulator. **Open.** 0.8.0 has it too.

**How it showed.** Every seat had answered or abstained, and the round stayed open for 4.3 s more. Its seal was right.

**Cause.** The log has waits only for seats that no worker is running. So a new leader cannot tell whether the earlier worker of a seat that was dealt twice is still awaited, and gives it the whole patience.

**Not done.** Logging those waits would add to the seat log for a case that costs only time. A leader that knows each seat's holders by name would not need it.
Nor can the log's `unshared` take in a seat whose first worker's wait has run out. That worker may come back with the task, and the second one's failure would then end its wait too.

**With no first worker.** In seed 931081 a leader crashed as it opened a round. The next had to assume that its seats had gone out, and so logged them as dealt twice.
A third leader then awaited workers that never existed, and an abstention did not end that wait. The seal was right, and 1.05 s late. The seed passes without the `prolong` in `SeatTable.inherit`.

**Tests.** `tests/known/test_1400_awaited_again.py`, and that seed in `tests/known/test_1940_simulator_seeds.py`.
