# Bug 1123: a dead machine's seats are awaited past the patience

**Found by** the project's own drill, `storm-machines.toml --tls --relay 40`, at full size. [Every silence](every-silence.md) has since fixed it.

**How it showed.** The audit finds seals whose seats were `unknown` for longer than the patience. These runs alternated on one 32-core virtual machine.
Only the end of each one's output was kept, so some violations may be of other kinds.

| | Violations | Complete | Starts skipped | CPU-seconds that the host withheld |
| --- | --- | --- | --- | --- |
| 0.7.0 | 6,555; 256; 667 | 53%, 97%, 94% | 45%, 1%, 4% | 1,742; 4; 820 |
| 0.8.0, before its last fixes | 606; 1,556; 990 | 98%, 89%, 92% | 2%, 8%, 6% | 420; 450; 571 |

**Cause.** The second fix of [bug 523](bug-523-own-trouble-in-short-rounds.md) gives a lost relay's workers 3 s to come back, and a dead machine looks like a frozen relay.
The audit allows 2 s and the patience from a death. A worker that died just before its relay was killed is awaited too.

**Not done.** Undoing that fix would bring back a wrong winner, where this costs only time and status.

**Weighed and not built:** ending the wait of all a relay's workers once 2.1 s have passed and none of them has reached any node.

- By `timers.py`, a frozen relay's worker is back after 2.1 s, or after 3 s if it dials a frozen node first. All the workers of a small relay may do so.
- A machine whose link is full for 2.5 s reaches no node either. Both keep their seats today, as seats.md promises, and would lose them.
- The wait starts when the relay's next report was due, and ends only when every gateway has reported past it. The audit's 2.2 s leaves 0.1 s for both.

One run with 4,000 workers and 50 jobs of 1,000 seats, on five cores and without TLS, had no violation, and every round was complete. So that size cannot test a fix.

**Test.** `tests/drill/test_dead_machines.py`.
