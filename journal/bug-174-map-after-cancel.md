# Bug 174: `map` went on submitting after `cancel()`

**Found by** an independent model tester of the clients.

A driver left its loop and cancelled, and 420 more inputs ran. The iterator was still alive, and its task went on with what the window had taken. A cancel now marks the inputs that the client's maps of that job have in hand, waits for the batch in flight, and only then goes to the shard. Without that wait the batch would be found stale, and sent afresh.

A cancel from another client still stops a `map` only when it reaches a withdrawn round.

**Test.** `test_a_cancel_withdraws_what_a_map_has_taken_and_not_yet_sent`. **Cost.** A cancel may wait for one batch.
