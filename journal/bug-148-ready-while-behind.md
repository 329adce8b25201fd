# Bug 148: `/readyz` passed on a node that was far behind, and a node upgraded alone advised `recover`

**Found by** an independent model tester of the operator's tools.

**How it showed.** A restarted node was ready at entry 22 of 117, so a paced restart stalled the shard. Beside older nodes, `status` spoke of a frame of 828,852,308 bytes, and named the forced recovery.

**Cause.** A replica judged itself by its own old membership and head. An older release reads the preamble as a frame's length, before any version is compared.

**Fix.** A follower reports `catching up` until it has applied a commit that it heard from its leader within the last 2 s. `status`, `/readyz` and the steward all go by that.
That one complaint is shown as `incompatible versions`. While a peer answers and refuses the link, `status` gives that cause in place of the advice.

**Test.** `tests/consensus/test_catching_up.py`, and `test_nodes_of_another_release_are_named_as_such_and_stop_a_recovery`.

**Cost.** A node that falls 2 s behind is not ready until it has caught up.
