# Bug 862: two accounts of a short round misled

**Found by** an independent model tester of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A panel's `ShortRound` said "under its floor of 4", where the job's was 3. | A seal's floor rises by what its tags lacked. | It says that a tag is under its floor. |
| 16 workers filled 6 seats, and `explain` said that the seal does not say why. | A worker that fails one seat takes no other. | It says so where the further attempts could account for them. |

**Left as it is.** A withdrawn round's `closed_by` is `exhausted`. Stored seals say so, and `cancelled` tells it apart from a round that was stopped.

**Tests.** `tests/client/test_short_accounts.py`.

**Cost.** None.
