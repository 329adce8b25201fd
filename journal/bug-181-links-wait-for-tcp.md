# Bug 181: after a cut of 2 s healed, seals were up to 1.5 s past their deadlines

**Found by** an independent model tester of packet loss.

**Cause.** A silent link was given up only after 4 s. Until then it waited for TCP, which resends after 0.2, 0.6, 1.4 and 3 s. A lost SYN waited as long.

**Fix.** A link that has been silent for 0.5 s is dialled afresh once the kernel has resent twice in vain. A frozen peer's kernel acknowledges what it is
sent, so its link is kept. A dial sends a new SYN every 0.2 s.

Seed 303347 was of this kind. A node rebooted and soon led again, while a front's link to it was still half open, until a probe 1.5 s later. A process that
knows no leader now writes to each quiet link, which finds that out. That change alone makes the seed pass on the older code.

**Set aside.** `TCP_USER_TIMEOUT` also ends a link whose peer is only too slow to read, which would add reconnections to an overload.

**Test.** `tests/wire/test_cut_links.py`, which drops a real socket's packets with a filter.

**Cost.** A replica looks at its links five times a second, not once. Under heavy packet loss links are dialled more often. Not measured.
