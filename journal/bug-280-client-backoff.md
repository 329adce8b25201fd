# Bug 280: after a cut, a client waited for the kernel's resends

**Found by** the fixer of the same fault between nodes, by reading.

**How it showed.** A client whose way to its nodes had been cut for a few seconds got its seals up to as long again after the cut had healed.

**Cause.** It kept a silent link for 5 s, while the kernel doubled its wait after each resend. A new dial then waited in the same way for its lost SYN.

**Fix.** As between nodes: a link with calls on it is dialled afresh once it is silent and the kernel has resent twice in vain, and every dial repeats its own SYN.
A frozen node's kernel still acknowledges, so its link stays.

**Test.** `test_a_link_that_is_cut_is_not_left_to_the_kernels_resends`, with a socket filter for the cut.

**Cost.** A client that is over 200 ms from a node opens a spare connection at each dial.
