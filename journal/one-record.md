# One record for tests on real processes

## The problem

The promises had four checkers: the drill's audit, the simulator's, the one in `tests/promises`, and `Rig.audit` in `tests/faults`.
`tests/promises/test_processes.py` held a fifth. A change to a promise had to be made in each. The aim was two, on one record format.

## What was done

The rig and the test of processes now write the record of `tests/promises`, and run four of its checks through `history.py`.
They gained checks of refusals, of changed outcomes, of a worker that counts twice and of statuses. `tests/faults/test_rig.py` plants eleven faults
in a real record, at least one for each assertion of the old audit, and each is caught.

**Three checkers remain, so the aim was missed.** The other merges were weighed by reading, and not built.

| Merge | Why not |
| --- | --- |
| `tests/promises` into the drill's audit | The audit works out each value from its seat, and assumes that a round's key is its number and that the late window is 30 s. It would lose the checks of random values, repeated keys and narrow windows. |
| `tests/promises` into the simulator's checker | That one knows the true time of each decision, and when each task left its gateway. Real processes give only estimates, on a machine that may starve them. |
| The drill's audit into either | It audits tens of millions of rows as columns. The others use an object for each result. |

The checks of promises 1, 2 and 5 need few times. So the simulator and `tests/promises` could still share those.

## The seat tests that slept

Fifteen tests of a crowd's seats through failovers ran on real processes, with fixed sleeps, in about 110 s. They are now
`tests/seats/test_crowds.py`, on the made-up clock. Of three bugs planted in the leader, they caught two: queued seats that leave the base,
and unacknowledged tasks that count as taken. They missed a new leader that ignores the logged attempts, because no gateway is lost in them.
The tests that send real signals to nodes and relays still sleep, in `tests/faults` and `tests/promises`.
