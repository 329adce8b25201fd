# Bug 3023: an abandoned majority led again

It shares a rule with [bug 3037](bug-3037-a-revoked-admin-forced-a-recovery.md), which has who found it, its cause, its fix, its test and what is left.
