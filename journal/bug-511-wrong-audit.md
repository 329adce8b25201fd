# Bug 511: the audit missed a copied token, and named the wrong token for a cancel

**Found by** an independent model tester of the operator's tools.

**How it showed.** `token issue` with an id in use, and the same role and note, printed that very token again, with no event. Of six tokens that cancelled keys over HTTP at once, four were in no event. One cancel had a count of 2.

**Causes.** The catalog took any equal `IssueToken` for a retry. The HTTP API kept one `Caller` for each job, which merged waiting cancels and sent them under the first one's token. A cancel is two calls, and both were recorded.

**Fix.** An issue carries a random request id, which the catalog stores. Any other request for that token's id is a `Conflict`. Earlier entries have no request id, and replay as they did.
The HTTP API keeps a `Caller` for each job and token. A cancel always makes both of its calls, and only the second has an author.

**Looked for elsewhere.** A front's batches of submits were already by token. The HTTP API's other shared things are readings, kept by team.

**Left as documented.** A shard keeps 2,048 events, so a team that makes that many different ones loses its own oldest, but no quieter team's. Any bound on replicated state has such an edge.

**Test.** `tests/teams/test_true_audit.py`.

**Cost.** Catalog format 6 keeps 20 bytes more for each token. Cancels by different tokens are no longer merged, and a cancel with nothing to withdraw takes two commits in place of one. Not measured.
