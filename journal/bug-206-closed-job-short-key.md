# Bug 206: on a closed job, `map` stopped at the first short key

**Found by** an independent model tester of the clients.

A rerun printed 2 of 20 seals. `map` asks again for a short key, a closed job refuses that, and the refusal ended the run. It now submits such a key once more, asking nothing again, and gives the seal that there is. A key with no round still raises `JobClosed`.

**Test.** `test_a_closed_job_gives_every_seal_of_a_file_that_has_a_short_key`. **Cost.** That one more submit.
