# Bug 3028: a rerun that was killed undid a correction

See [bug 3026](bug-3026-replaced-inputs.md), which has the same rule. The tester's script was not at hand, so only the new tests have shown it.
