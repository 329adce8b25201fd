# Bug 202: over HTTP a file could not be kept to workers that state no version

**Found by** an independent model tester of the clients.

A driver sent the first reply's `version` with its next batch, as the manual says, and got another version's grades. The reply said null for "no version", and in a request null means "any". The reply now says `(none)`, which a batch, a single submit and a read by key all take.

**Weighed and dropped.** Taking an explicit null for "no version" would break drivers that send null in their first request. An empty string is refused today, and a driver's `if version:` would drop it.

**Test.** `test_http_can_keep_a_file_to_workers_that_state_no_version`. **Cost.** HTTP cannot name a version that is really called `(none)`.
