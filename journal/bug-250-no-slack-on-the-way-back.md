# Bug 250: a round was `complete` without workers whose relay and a node froze together

**Found by** a fault test in CI, on a busy host: 16 of 24 slow votes were counted. With four copies of the test on one core, 6 of 8 runs failed.

**Causes and fixes.** The workers' logs showed the first two, and reading the third.

| Cause | Fix |
| --- | --- |
| That way back takes 2.8 s of the 3 s grace: 1.5 s of silence, 0.4 s for the relay, and 0.9 s at the frozen node. It took 2.87 s on a quiet core. | The cluster cannot hear a worker that waits for a welcome, so a full grace does not count 0.9 s beside a second lost node or relay, and 0.9 s beside a starved gateway. |
| A worker whose loop had stalled ran its timer first, and gave up a connection that had been made. | It asks the kernel before it gives up. |
| A gateway dropped a connection that had queued for 0.6 s, or the worker gave up on it. The worker had been back in time, and nobody told the leader. | A connection that ends unwelcomed after 0.4 s starts running graces again, if it queued or the gateway was stalling. |

**Wrong guess.** At first any such connection counted. An independent model tester of this change showed that one mute peer then kept seats unknown for good.

**Set aside.** Shorter timers in the worker would not have helped released workers, and its second try at the relay is promised.

**Limit.** A worker that is itself starved for seconds, beside gateways that are not, still misses its grace. That is evidence about the worker.

**Tests.** In `tests/seats/test_few_witnesses.py`, the two that send a worker away, and the one of `tests/wire/test_sockets.py` in which a worker gives up.
The fault test then passed 8 of 8 runs, again with four on one core.

**Cost.** After two faults, or beside a starved gateway, a dead worker's seat stays in the base for up to 1.8 s more, in rounds with deadlines of 5 s or more. It is offered again as soon as before.
