# Bug 253: under packet loss the live count was too low

**Found by** an independent model tester of packet loss, as a lead: with 30% lost at one node, the count was up to 4 of 68 too low.

**Cause.** A worker left the count when it was judged silent, after about 0.8 s. TCP's third resend of a beat comes after 1.4 s.

**Fix.** While a gateway hears its other workers late, a silent one is counted for 1.65 s from its last frame. One that is silent for longer must leave, as a cut-off worker must.

**Test.** `test_a_worker_whose_frames_are_being_resent_still_counts_while_others_are_heard_late`. The tester's run was not repeated.

**Cost.** Beside late beats, a frozen worker leaves the count later, though within 2 s.
