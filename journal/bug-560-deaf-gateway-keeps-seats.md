# Bug 560: seats stayed `unknown` at a gateway that could not hear

**Found by** an independent model tester who checked a record of requests.

**How it showed.** Nothing reached one node, while what it sent still arrived. Of 20 rounds with a deadline of 6 s, 11 sealed `partial` beside idle workers.

**Cause.** The gateway's reports kept its session alive, so seats that it had never received stayed there for 8 s.

**Fix.** A gateway that takes no workers and has missed an update is lost, until either changes.

**Test.** `tests/seats/test_deaf_gateway.py`. **Still open:** large drills also find seats unknown too long. Those runs were not repeated, and may have other
causes.
On an overloaded host, 1 of those 20 rounds was still `partial`, which is not traced.

**Cost.** None known.
