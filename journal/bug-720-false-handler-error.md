# Bug 720: a good result was told `handler_error`

**Found by** a starved drill, and traced by an independent model tester of seals. It is part of bug 530.

**How it showed.** In 6 of 24 rounds of 2 s, after one reset connection.

**Cause.** A worker failed a seat, moved to the gateway where that seat waited, and was given it again. Outcomes are kept by seat and worker, so its new result
was taken for a resend.

**Fix.** A gateway where a failed seat waits is told who has failed the round, before any of them can come.

**Test.** `test_a_worker_is_not_given_its_own_failed_seat_again`.

**Cost.** One more small message when a failed seat is dealt. Not measured.
