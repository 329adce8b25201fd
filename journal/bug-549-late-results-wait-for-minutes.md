# Bug 549: under overload, late results had no outcome for minutes

**Found by** the project's own drills, and again by an independent model tester.

**How it showed.** With load far past capacity after a stall, 800,000 late results stood in line, and some waited 100 s.

**Cause.** A late result that waits for its job's next round is put at the head of its gateway's line when that round opens. If the round has sealed before it arrives, it waits again. Enough of those fill every report, and the rest of the line then moves only by a few reports every 2 s.
That was found by reading, and is shown on the queue alone. There may be other causes.

**Fix.** Once the line has stood for 5 s, woken results go ahead only after as many older ones have been sent as were last woken.

**Not done.** The overload was not run again on real processes, so the time to full service is not known. Late work still goes behind all fresh work.

**Test.** `tests/gateway/test_late_line.py`.

**Cost.** Behind such a line, a woken result may miss the round that woke it, and join a later one.
