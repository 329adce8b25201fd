# Bug 803: `node remove` never ended if the node that was to take its replicas died

**Found by** an independent model tester of the operator's tools.

**How it showed.** The taker was killed while it copied. A spare node was up, and the removal still waited after 60 s.

**Cause.** A move ended only when its taker was ready, and was aimed afresh only if that node was removed too.

**Fix.** Once a taker has been down, or unable to write, for 15 s, any other node that is up takes its place. That holds for moves that spread replicas too.

**Test.** `tests/catalog/test_dead_joiner.py`.

**Cost.** What a taker had copied is wasted if it is away for longer than that.
