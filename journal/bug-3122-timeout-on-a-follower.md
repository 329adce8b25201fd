# Bug 3122: `map(timeout=)` over a following job overran by 30 s

See [bug 3051](bug-3051-calls-end-on-time.md), which has the same rule.
