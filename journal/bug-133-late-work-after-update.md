# Bug 133: late work joined a round whose own policy refused it, or that was cancelled

**Found by** independent model testers: one of seats and statuses, and one that followed up others' leads.

**How it showed.** After `update(late="refuse")`, one essay's late score of 100 joined another essay's round, and moved its mean from 0 to 9.1.
Under `late="carry"`, a cancelled round took four late results that no reader would use.

**Cause.** `verdicts.destination` read the policy only from the result's origin, and did not ask whether the target had been withdrawn.

**Fix.** Both rounds' policies must allow the move. A result that meets a withdrawn round is sent again, and goes to the next.

**Wrong guess.** Telling that result to wait would strand it: gateways release waiting work when a round opens, and the next may be open already.

**Tests.** `tests/rounds/test_late_policies.py`.

**Cost.** Late work is refused in the first rounds after a job's policy is made stricter. None in speed: a destination is worked out once for each origin.
