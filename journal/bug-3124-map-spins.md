# Bug 3124: `map` spun on an input that named another job's blob

See [bug 3051](bug-3051-calls-end-on-time.md).
