# Bug 187: kept values never expired if the aggregate had a `Collect`

**Found by** an independent model tester of storage.

**Cause.** A large round's pages are stored as they fill, with the seal's life if the result might need them. Nothing shortened that when the result turned out to fit in the seal.

**Fix.** The seal then stores an order to drop the pages with the contributor list. A restore keeps such orders. Pages of rounds that sealed before format 4 stay as they are.

**Tests.** `test_kept_values_go_with_their_list_if_the_result_does_not_need_them` in `tests/rounds/test_kept_records.py`.

**Cost.** One small record for each such round.
