# Bug 186: a well node with a majority had no live count

**Found by** the simulator: seed 700966, and 305849 with `--mix outages`.

**How it showed.** Up to 1.4 s after a starved gateway had recovered, the other nodes still said `unknown`.

**Cause.** In seed 700966, a worker that had been sent away reached that gateway and died before it answered its welcome. The gateway said for
1.8 s more that workers might be arriving, so the count could not tell whether the other movers were there.

**Fix.** For the live count, a connection that has said nothing is waited for only as long as a reconnection takes, 0.75 s. Graces still wait the longer time.

**Seed 305849** had another cause, which other fixes only hid. A gateway that had stalled read its relay's bytes late, and took the relay for one that runs late.
When the relay then froze, its workers were in doubt and not gone. Now a link that is up to date after such a read is not marked late.

**Tests.** `test_a_mover_that_dies_as_it_arrives_is_not_waited_for_until_the_count_is_unknown`, and the first of `tests/relay/test_stalls.py`.

**Cost.** A mover that takes over 0.75 s to answer a gateway which is running is out of the count until it does.
