# Bug 3015: a relay stayed with a node that could not hear it

**Found by** a model's audit, and shown on real processes. **Fixed.**

**How it showed.** With 60% of the packets toward one node lost, 15 to 49 of about 168 rounds with `quorum=1` were `complete` without live workers. Direct workers under the same loss had none.

**Cause.** A relay judged its link only by what it heard. The node's pulses kept coming, while TCP waited ever longer to resend the relay's bytes.

**Options.** The gateway could tell a relay that it lags, but that is a new message, and the kernel knows already.

**Fix.** Workers and relays share one rule, `is_undelivered`: a link is given up once TCP has sent the same bytes again three times. The relay then turns to its standby.

**Cost.** A system call for each of its two links, eight times a second.

**Test.** `tests/relay/test_broken_connections.py`. The audit's script held once: through six such faults, all 325 rounds had every worker. Its control was not run again.
