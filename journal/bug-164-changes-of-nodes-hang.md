# Bug 164: changes of nodes never finished

**Found by** an independent model tester of the operator's tools; the crash of most founders was known from the journal.

**How it showed.** `node remove` waited for ever, a new node never joined, or an empty disk was never rebuilt.

**Cause.** There were five, each given with its fix.

**Fix.**

| Cause | Fix |
| --- | --- |
| A new shard's first election needs every founder, and the catalog grants each founding once. | With no leader for 10 s, doubling, the steward lays it out afresh under a new `born`. It has no jobs, so backups skip it and it makes no healthy node unready. |
| A move ended only when every member answered. | It ends when the joining members and a majority are ready, and the rest are down. |
| `node.toml` kept a removed node's address. | The view remembers former addresses, which `node.toml` cannot impose. |
| A live count needed a second catalog replica whenever the view listed one, and the steward needs a count. | A replica that is the only member needs no witness. |
| A node with no saved view dials only the nodes of its first day. | The steward takes the view to the watcher of any node that is not heard, and its other processes read the saved one. |

`node remove` says what it waits for, and has `--timeout`. The first try at founding afresh stalled again: the earlier shard's mark in shared memory made the empty log look lost. A founder now removes it.

**Test.** `tests/faults/test_lost_nodes.py`, and `test_a_shard_that_is_laid_out_afresh_is_founded_afresh`.

**Cost.** New fields in the view. While a catalog replica is out of reach, each process reads the saved view once a second.
