# Bug 512: the dashboard showed the last team's data to the next

**Found by** an independent model tester, in a browser.

**How it showed.** After a sign-out or a revocation, another team signed in at the same tab. The tiles and charts were the first team's, and so were the jobs and their spend while a shard had no leader.

**Cause.** Signing out only hid the board. The series, the last list of jobs and the page's elements stayed.

**Fix.** Each change of token empties all of those, and the filter. A reply to a request of the last token is dropped, so it can neither be drawn nor sign the next viewer out.

**Test.** `tests/web/test_dashboard_teams.py`, in Chromium.

**Cost.** None.
