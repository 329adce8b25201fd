# Bug 246: in a one-way cut, a leader that was short of CPU kept a node's workers from leaving it

**Found by** an independent model tester of the fixes to seats. 0.2.0 has it too.

**How it showed.** Nothing that one node sent reached the others, while the catalog's leader stalled for 0.13 s three times a second. A round was `complete` on 8 of 12 live workers.

**Cause.** Each stall began the leader's count of a link's silence afresh, so it never told that gateway that it could not hear it. The gateway kept its workers, and
the shard's leader, which had lost it, let their grace run out.

**Fix.** The time for which a leader has listened in vain now adds up across its stalls.

**Test.** `tests/replica/test_unheard_links.py`.

**Cost.** None known.
