# Bug 121: a token whose issue a recovery lost still worked, and could not be listed or revoked

**Found by** an independent model tester of recovery.

**How it showed.** `token list` lacked an admin token that still created jobs, and `token revoke` said that there was no such token.

**Cause.** A token is good by its signature, but the catalog revoked only ids that it listed.

**Fix.** After a recovery the catalog revokes any id, and the command says when it was not listed. Fronts and gateways report the tokens that they let in, so a lost one is listed once it is used.
Refusing every unlisted token was weighed and dropped: it would stop a whole fleet, and could lock out the only admin.

**Test.** `test_a_token_whose_issue_was_lost_can_be_listed_and_revoked`, and `test_a_node_that_returns_after_a_recovery_imposes_nothing`.

**Cost.** After a recovery, one entry in the catalog for each process that meets a new token.
