# Bugs 3037 and 3023: nodes followed epochs that they should not have

**Found by** an independent model tester of the operator's tools (3037), and a model's audit of the promises (3023).

**How they showed.** A revoked admin ran `recover` at a node that was cut off. After the heal all 20 confirmed seals were gone, and the token worked again. And after a proper recovery, the abandoned majority returned while the survivor was away, and gave one client round 2 again.

**Cause.** An epoch was only a number. The highest won among replicas, and everyone else followed whoever led.

**The rule** is in `cluster/recoveries.py`. Each recovery is a record with its token. Every link passes the records on before anything that shows their epochs, and replicas store them. A Python client carries them between fronts.

| Question | Answer, and what was dropped |
| --- | --- |
| Where is the token named? | In a record. A hash in the term's spare bits would match one of 10,000 revoked tokens 15% of the time. Demanding the node's own files would break the documented command. |
| What if a good token is revoked later? | Refusing by the list alone would kill a recovered shard months later. So a record is *cleared* once the catalog's leader has found its token good, and only a view from before that catalog refuses it. |
| What if the attacker recovers the catalog first, and issues a new token? | A record names the view that let its token in, and is refused with that. |
| What if he revokes the good admins there? | Revocations of a refused epoch are ignored. |
| Does the recovered side stop? | Only while it hears from a replica that has a leader. Or one old node that returned after a week would halt a sound cluster. |
| Does it discard its data? | No. It may have confirmed things too, so an operator chooses. |
| How does an abandoned replica stop? | It takes the epoch as its term, as if the survivor had spoken. That is stored, `status` explains it, and `recover` works again. A floor at the fronts alone would have left a leader that `recover` does not touch. |
| Can a client stop a group? | The records that it carries are signed, with the cluster's id. |

A revocation from another epoch is now kept, and the catalog is told of it. Nodes' own tokens are left out, since a node that the lost history removed may be the survivor.

**What is left.** Workers, relays and HTTP callers carry no records: their protocols are released, and were not extended. So an abandoned majority that only they or new clients reach still leads. For a caller that has seen nothing, there is no fix. `tests/known/test_3023_abandoned_majority.py` shows it.
A recovery whose token is revoked before any catalog has cleared it is refused everywhere, and must be ordered again.

**Tests.** `tests/replica/test_refused_epochs.py` and `tests/front/test_recoveries.py`. Both scripts hold.

**Cost.** One more test for each message between replicas, and four notices in link and client protocol 10. Nothing is sent until a recovery has been forced.
