# Bug 3027: a change of version in `map` undid a correction

See [bug 3026](bug-3026-replaced-inputs.md), which has the same rule.
