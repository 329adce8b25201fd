# Bug 542: an older SQLite was taken for damage on every node

**Found by** an independent model tester who tried what the product relies on.

**How it showed.** With SQLite's old limit of 999 values in a statement, a rerun of 6,000 keys hung. Every node set its sound history aside, and the repair failed in the same way.

**Cause.** Statements bound up to 8,192 values. SQLite gives that error its general code, which a damaged schema also gives.

**Fix.** Every statement with a varying number of values goes through `Database.run_on_rows`, which splits it by the library's own limit. An error about a limit is no longer damage.
Before a history opens, the features that its statements need are tried on an empty database, and a library without them is refused by name.

The general code still counts as damage otherwise, since a damaged schema gives nothing else, and such a file must be set aside.

**Tests.** `tests/storage/test_old_sqlite.py`. They set the limit, and use no old library.

**Cost.** None with a recent SQLite.
