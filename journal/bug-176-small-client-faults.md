# Bug 176: `map` held back ready seals, a last reply was cut, and `needs` had an order

**Found by** an independent model tester of the clients.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The async `map` gave no seal while its source was idle. | It looked for seals only after an input. | The source is read on a task of its own: `client/feed.py`. | `test_an_async_map_gives_seals_to_a_source_that_waits_for_them` |
| A reader with `Connection: close` that paused for 9 s lost its last seals. | The connection was cut 5 s after the last write. | It has the 30 s that every other part has. | `test_the_end_of_a_last_reply_has_as_long_as_any_part_to_be_read` |
| A driver whose `needs` was a set could not attach again. | They were compared in order. | They are compared as sets. | `test_needs_attach_in_any_order` |

A plain iterator is still read on the caller's thread, since a database cursor may be bound to it. So no seal is given while one blocks.

**Cost.** Two task switches for each input of an async source. Not measured.
