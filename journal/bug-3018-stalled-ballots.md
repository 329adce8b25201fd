# Bug 3018: stalled judges' ballots joined no round

**Found by** a model's audit. **Fixed.** A periodic vote with `set_input` waited only 0.2 s for stalled judges, whose ballots could join no later round.
[Bug 3017](bug-3017-late-ballots.md) has the rule, its cost and its tests.
