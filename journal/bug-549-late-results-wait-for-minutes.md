# Bug 549: under overload, late results had no outcome for minutes

**Found by** the project's own drills, and again by an independent model tester.

**How it showed.** With load far past capacity after a stall, 800,000 late results stood in line, and some waited 100 s.

**Cause.** A late result that waits for its job's next round is put at the head of its gateway's line when that round opens. If the round has sealed before it arrives, it waits again. Enough of those fill every report, and the rest of the line then moves only by a few reports every 2 s.
That was found by reading, and is shown on the queue alone. There may be other causes.

**Fix.** Once the line has stood for 5 s, woken results go ahead only after as many older ones have been sent as were last woken.

**Two more causes** were found once it was run on real processes, with three nodes on one core, where results still waited 60 s.

- Outcomes of retired rounds were read from history one round at a time, and each read waits for a turn of an overloaded loop. Now 48 rounds share a read, and the slowest call took 1.4 s.
- A report took a sixteenth of the line, and such a gateway sends few. A trace showed lines of 10,000 to 15,000 that never shrank. A line that has stood for 5 s now goes in quarters.

`tools/overload.py` checks this on real processes. An outcome is due when its window for late work or the last fault has ended, and may take 10 s more. Other work kept the host's load at 60 to 115 in every run. In each, every result had an outcome.

| Run | Without the last fix | With it |
| --- | --- | --- |
| `lasting`: the slowest outcome, past its time | 45.9 s, with one core for the fleet | 8.6 s, with two |
| `passing`: the same | 6.7 s | 2.1 s |
| `passing`: full service, after the overload | Not in 17 s, on five cores | 4.8 s, on seven |

Two more runs of `passing` had full service in 3.5 and 3.9 s. One more of `lasting` missed the tool's bound, at 11.7 s.
So the promise of 5 s is kept with little to spare, and not on cores that others are using: two smaller drills there took 6.1 and 12.5 s, and 0.6.0 took 3.9 s beside the first.
The second column's build also spares an overloaded leader [the wait for its witnesses](bug-501-spoilt-leader.md).

**Tests.** `tests/gateway/test_late_line.py` and `tests/replica/test_recalls.py`.

**Cost.** Behind such a line, a woken result may miss the round that woke it, and join a later one. Its larger reports add lag, so more starts may be shed.
