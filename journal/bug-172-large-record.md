# Bug 172: one large record stopped a file part-way, and was not named

**Found by** an independent model tester of the command line.

A 150 kB record at a fan-out of 2,000 ended `submit` after 3 of 8 seals. Only the shard checked an input times the fan-out. `submit` now checks it before it sends anything, and names the place and the key. `map` puts the key in the error.

**Test.** `test_a_record_too_large_for_the_fan_out_is_named_before_anything_is_sent`.

**Cost.** With a fan-out over 256, each record is encoded once more.
