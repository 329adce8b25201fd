# Bug 378: a closed TLS connection was logged as a fatal error

**Found by** an independent model tester of the operator's tools, whose check of an upgrade failed on the traceback.

**How it showed.** Now and then a node logged "Fatal error on SSL protocol" at the level `error`, as its peers stopped.

**Cause.** uvloop's TLS layer ends each read by writing what it has left. If the socket has closed meanwhile, that raises `RuntimeError`, where other losses raise an `OSError` that it does not log.

**Fix.** Nodes and relays leave out that one report. Any other error in that layer is still logged.

**Wrong guess.** A reset while a record is being answered. A test that did so logged nothing, so the exact order of events is not known.

**Test.** `tests/node/test_logs.py` replays the report. It does not bring the race about.

**Cost.** None.
