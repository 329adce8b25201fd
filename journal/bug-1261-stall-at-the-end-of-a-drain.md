# Bug 1261: a short stall of the gateways at a drain's end lost saves and spend

**Found by** an independent model tester, as a lead. It was then repeated on three nodes.

**How it showed.** Sixteen tasks cleaned up for 0.2 s, and then each saved 60 KB and spent. Every gateway was frozen for 0.45 s at about that time.
In three runs, 12, 7 and 12 of them lost both, though the gateways were back before the grace ended. States of 10 bytes outlasted even a stall of 2.5 s.

**Cause.** With 0.4 s of its grace left, the worker wrote all that it had and closed its socket. The gateway's next write reset that, and the kernel dropped what it had yet to deliver.
That last write could also put seats' releases ahead of their saves.

**Fix.** Unconfirmed notes are written first, and the connection stays open until they are confirmed, for nearly all of the 0.2 s that was kept for closing. The seats are released after that.
Nine of ten runs of the same kind, on crowded cores, lost nothing. In the other, which had TLS, all spend was counted but 12 successors got the earlier state.
That is not traced, and has no test. The worker may have dialled another node during the stall, so that its seats were dealt before the first node had read its saves.

**What is left.** A stall of every node that outlasts that time too loses what their sockets cannot hold. The worker could only overrun its grace, when its platform would kill it.
`tests/known/test_1261_stall_past_the_grace.py` shows it.

**Test.** `test_a_drain_keeps_its_connection_open_for_unconfirmed_saves_in_its_time_to_close` in `tests/worker/test_last_notes.py`.

**Cost.** A drain with unconfirmed notes takes up to 0.18 s more of its grace.
