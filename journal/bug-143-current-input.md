# Bug 143: after input A was replaced by B, and B by A, the key gave B's grade

**Found by** independent model testers of drivers and of reports.

**Cause.** The third submit found A's round and logged nothing, and the key's input was taken to be that of its newest round.

**Fix.** With `replace`, a logged `Reuse` stores the key's rounds in a new order, in a record of its own, so that it outlasts a cancel of a later round. The first by a caller's judges has the key's current input.
Two more ways to move a key without `replace` were found by reading: `retry="thin"` on an earlier input, and a round under another version, which made the key forget a short round of its current input.

**Weighed and dropped.** A new round for A would pay twice. So an export, which lists rounds, still ends with B's.

**Tests.** `tests/client/test_current_input.py`.

**Cost.** Format 4. One small record for each key that has gone back.
