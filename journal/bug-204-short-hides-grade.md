# Bug 204: `map` gave a short seal for a key that had a grade

**Found by** an independent model tester of the clients.

A round was partial during an outage, `map` asked again, and that round was short. `map` gave the short one, and `seal(key=)` the grade. The client kept only an input's latest seal. It now keeps its latest grade too. Under `retry="thin"` the grade may be an earlier run's, so a short key is submitted once more, asking nothing again.

**Tests.** `test_a_short_round_does_not_hide_an_earlier_partial_one`, and `test_a_short_round_does_not_hide_the_thin_grade_that_it_was_to_better`.

**Cost.** That one more submit, which starts no round.
