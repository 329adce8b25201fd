# Bug 3048: a job with waves was charged for seats that it never got

An independent model tester found it. See [bug 3047](bug-3047-periodic-job-starves-a-backlog.md#3048-with-waves).
