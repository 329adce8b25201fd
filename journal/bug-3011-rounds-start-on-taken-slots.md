# Bug 3011: beside idle jobs, inputs started on slots that were taken

An independent model tester found it. It has the cause, the fix and the tests of [bug 3010](bug-3010-old-counts-beside-idle-jobs.md).
