# Bug 3059: `job export` could not catch up with expiry

See [bug 3034](bug-3034-left-out.md), which has the same rule.
