# Bug 261: a driver's retries lined up a file's bad rows, and the run crawled

**Found by** an independent model tester of the clients. `a7829e1` has it too.

**How it showed.** Every tenth of 300 rows was bad, and the provider refused calls for 2 s. All good grades were there in 9 s, but the caller lacked seals after 120 s.

**Cause.** `map` asks again for rows that fell short while their job was slowed. The bad ones then came in a row, which looked like an outage, so each became a probe.
Since the job was then slowed, each was asked up to four times, 3 s apart.

**Fix.** A leader remembers the keys that failed with fewer than six in a row, once a round that started after the failure has been answered (`rounds/leading/starting/bad_inputs.py`).
Their further failures do not slow the job, and while it probes they take no probe's turn. The same run takes 10 s.

**A wrong guess.** That a short run of failures was sign enough. A driver that asked for three keys over and over in an outage would never have been slowed.
Then, that any round with a higher number would do. An independent model tester of the seats showed that slow rows which an outage ends then use up their asks within it.

**Test.** `tests/seats/test_bad_rows.py`.

**Cost.** In a later outage, such keys use up their asks at full speed. A bad row is still asked up to four times. A new leader knows of none, and bad rows among the last to start are not known.
