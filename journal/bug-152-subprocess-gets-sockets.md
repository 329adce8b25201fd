# Bug 152: under `run()`, a graded program could not open `/dev/stdin`

**Found by** an independent model tester of clients and workers.

**How it showed.** Two of three right programs were graded "fail". Apart from that, `examples/worker.js` sent a missing score as 0.

**Cause.** `run()` served handlers on uvloop, which gives a subprocess sockets in place of pipes. The example wrote whatever it was given as a float.

**Fix.** `run()` makes the loop that `asyncio.run` would. The example sends an error for what is no number.

**Tests.** `test_a_handlers_subprocess_gets_real_pipes_under_run` in `tests/worker/test_staying_useful.py`, and the last in `tests/worker/test_javascript.py`.

**Cost.** Async handlers run on a slower loop; see [bug 134](bug-134-worker-stops-its-heartbeats.md). `uvloop.run(worker.serve())` gives the old one.
