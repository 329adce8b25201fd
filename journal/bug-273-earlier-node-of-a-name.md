# Bug 273: a removed node was let back in once its name had been used again

**Found by** an independent model tester of the operator's tools.

**How it showed.** Node a died, was removed, and was added again at a new address. Then the old machine booted. 80 steady workers read as 63 to 79 in a sixth of the readings.

**Cause.** Nothing told the two apart. Their gateways threw each other's links out ten times a second, and either's census counted for both.

**Fix.** `node add` gives a node a number, `joined`, in its `node.toml` and in the view. It is the next version of the view, so a later node has a higher one.
A replica refuses a caller whose number is lower than the view's, and one that wants a later node than its own. Only a lower number is refused, so an old or lost view shuts out no sound node.

**Set aside.** Going by addresses, since an operator may move a node.

**Test.** `tests/faults/test_reused_names.py`.

**Cost.** The view, the greeting and an added node's `node.toml` gain a field. A name that an earlier release reused has no such guard.
