# Bug 3106: a wide round with `seats_per_worker` stalled its gateway

**Found by** an independent model tester, in the unreleased work.

**How it showed.** With `fanout=65000, seats_per_worker=1024` on 64 workers behind one relay, the gateway used 14 to 23 s of CPU, and up to 12 rounds of another job sealed short.

**Cause.** Each deal and each report built the round's `Places` anew, with a loop in Python over every seat that it had had. Each turn of that loop copied a bitmap of up to 8 KB.

**Fix.** `Places` and the report's count work on the holds' columns in NumPy. Only holds whose workers have moved, or whose seats are shared or wait again, are looked at one by one.
Keeping the places up to date would cost less still, but holds change in a dozen places, some in C, and a count that drifted would give a wrong status.

The tester's script then took 9 s of the gateway's CPU, and spoilt no round (one run).

**What is left.** A step still passes over all the holds in C. The leader's roll call loops over a round's answers in Python, but only while some seat has no worker that could take it.

**Test.** `test_a_gateways_step_does_not_grow_with_the_seats_that_a_round_has_had` in `tests/seats/test_several_seats.py`.
