# Bug 3004: a cluster that grew from one node kept one copy

**Found by** an independent tester, a model. **Fixed** by a refusal.

**How it showed.** `init` with one node, and two `node add`. All three were `serving`. One old disk then lost a seal, and its number was used again.

**Cause.** `layout.step` moves replicas, and takes every group's size from the catalog's. Nothing ever enlarges a group.

| Option | Verdict |
| --- | --- |
| Grow each group from one replica to three | Not built. It is a new feature of membership, which the model does not cover, and with two nodes there would still be one copy and no word of it. |
| **Refuse a node that holds replicas, and name the cure** | Chosen. A single node is only for tests, and a backup restores onto three. The catalog refuses, so every way of asking is covered. |

A cluster that an earlier release let grow gets an alarm in `status`. Entries before catalog format 9 replay as they did.

**Cost.** A single node can no longer be moved by adding one and removing the other.

**Tests.** `tests/catalog/test_service.py` and `tests/front/test_one_copy.py`.
