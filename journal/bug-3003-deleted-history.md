# Bug 3003: a deleted history went unnoticed

It shares a rule with [bug 3002](bug-3002-a-copy-replaced-the-log.md), which has who found it, its cause, its fix and its test.
