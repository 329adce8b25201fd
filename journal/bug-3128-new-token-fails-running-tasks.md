# Bug 3128: replacing the workers' token failed running tasks that used the store

**Found by** an independent tester, a model, by the manual's steps. **Fixed.**

**How it showed.** With the worker live on its new token, three of four tasks that had begun earlier failed with `Unauthorized`, and their rounds sealed short.

**Cause.** A blob was bound to the token of the moment at which it was decoded. An isolated process gets credentials only with each task.

**Fix.** Each call takes the worker's present credentials, and a refused token counts as an outage of the store. A worker whose token is really gone stops by itself.

**Cost.** An isolated task runs again from its last save, as after a `Retry`. Sending new credentials to running processes would spare that, and was not built.

**Test.** `tests/transfers/test_new_tokens.py`.
