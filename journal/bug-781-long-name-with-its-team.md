# Bug 781: an admin could not name a team's job that had a long name

**Found by** an independent model tester of the operator's tools.

**How it showed.** `client.job("TEAM::NAME")` was `TooLarge`, and `/v1/audit?job=` a 400, once the two passed 200 characters.

**Cause and fix.** The team counted toward the name's limit. It no longer does. The front still checks the whole name of a job that it creates.

**Test.** `tests/teams/test_long_names.py`.

**Cost.** None.
