# Bug 254: tasks that lay in a frozen relay counted as taken, and their round was `complete` without live workers

**Found by** the simulator: seed 2003444.

**How it showed.** A round was `complete` with 4 of 8 seats, and 4 silent, beside two live workers that had no seat.

**Cause.** The tasks went to a relay that had just frozen, and its workers left it. Their seats waited to be dealt again. After 4.5 s the gateway stopped
calling those workers missed, and so took them for silent. A task that was sent to a silent worker counts as having reached it.

**Fix.** While a relay's link is behind, for however long, only an acknowledged task counts as having reached its worker.

**Tests.** The last of `tests/relay/test_stalls.py`, and the seed.

**Cost.** A task that was on its way to a relay whose machine died uses up no attempt.
