# Bug 2300: inputs start late beside idle workers

**Found by** the simulator, in 3 of 2,000 fresh seeds and three older ones. Each says "an input waited for no busy slot", for 1 to 2.3 s.
There are three causes. Each is a rule that works as it was meant to, so none was changed.

| Seeds | What held the input | How that was shown |
| --- | --- | --- |
| 901644 | A worker's only slot ran a sealed round's task, and two open rounds had seats waiting for it. The job's floor needs that worker. This is what [bug 322](bug-322-one-input-a-deadline.md) left. | The task ended at 4.72 s, and the input started at 4.75. |
| 901086 | The same, but the floor does not need that worker. With `seats_per_worker=2` the seats take turns, and `seats_lacking` then counts every waiting seat against the free slots. | The wait is from when the other workers fell idle until that task ended, at 18.17 s. |
| 59007, 700422, 731031 | The job's floor needed workers that were awaited, and an earlier round of it was open. The idle workers were of another version than the one that its driver had since given it. | All three pass with `Fleet.is_away` switched off. |
| 901830 | A smaller fan-out made two versions served, so the queue waited for a name. For 3 s after a node is lost, `blocked` says only that workers are being counted. The driver named one as soon as it was asked to. | It passes when `blocked` asks at once. |

| Weighed | Why not |
| --- | --- |
| Start inputs whose workers are held by a sealed round | Nothing tells that task from one about to end. In 901086 the inputs that waited were `complete`. |
| Start inputs while their floor is awaited | A whole queue would start, and its deadlines would pass in line. |
| Let the checker follow a job's change of version | It goes by the version that the job was created with, and already allows this wait in a job that had one from the start. But promise 3 does not plainly allow it, so the allowance was not widened. |
| Ask for a version at once | A worker that is still hidden may be of the one version that has graded the job, and then no name is needed. |

**Wrong guess.** Seed 59007 was put down to mass pauses that stop the clock of patience. Its dead workers were still within the patience that the checker allows.

**Tests.** `tests/known/test_1940_simulator_seeds.py`.
