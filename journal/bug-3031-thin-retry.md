# Bug 3031: `retry="thin"` made grades thinner

See [bug 3030](bug-3030-cut-and-thin-rounds.md), which has the same rule.
