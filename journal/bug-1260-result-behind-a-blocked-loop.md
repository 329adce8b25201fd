# Bug 1260: an async handler's result waited while the next handler blocked the loop

**Found by** the work on [bug 813](bug-813-leads-from-a-crowded-host.md), which mended it only for a job with a `task_timeout`.

**How it showed.** A handler returned in time, and its result stayed in the worker for as long as other code blocked the event loop. It could miss its round.

**Cause.** The result was handed on by a callback, which runs in the loop's next turn.

**Fix.** It is handed on in the step in which the handler returns, also behind a plain decorator.

**Guessed wrongly.** At first a handler with calls on threads kept its slot until the next turn. Its result could then leave before the slot was free, even if those calls were in the background.

**A regression,** found by an independent model tester of the fixes. With `eager_task_factory`, a handler that never suspended failed with `KeyError`. Its result goes by the callback again, and so can still wait for one turn of the loop.

**Test.** `test_a_result_does_not_wait_for_code_that_blocks_the_loop_next` in `tests/worker/test_long_tasks.py`.

**Cost.** None is known. Speed is not measured.
