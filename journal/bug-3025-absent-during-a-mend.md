# Bug 3025: a key was absent during a mend

It shares a rule with [bug 3024](bug-3024-absent-on-one-disks-word.md), which has who found it, its cause, its fix and its test.
