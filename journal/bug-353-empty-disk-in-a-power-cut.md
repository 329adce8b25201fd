# Bug 353: after a power cut, a node with no view kept every group from electing

**Found by** an independent model tester of the operator's tools. It was the rest of bug 164.

**How it showed.** All of a cluster's first nodes had been replaced. After a power cut one node came back with an empty disk, or a damaged `view.json`. All three ran, and none led.

**Cause.** That node knew only the nodes of its first day. Only the steward took it the view, and there is no steward until the catalog has a leader, which needed that node's vote.

**Fix.** A front that reaches no leader of the catalog takes its view to the catalog's nodes.

The first fix left out a view that is on trial (bug 213), and the same tester found the deadlock again in an upgrade. Such a view is now marked. Only a node with no view
takes it, and that node restarts its processes with the view on trial too.

**Test.** `test_a_name_is_used_again_and_an_empty_disk_finds_a_catalog_of_strangers`.

**Cost.** While it reaches no such leader, each front dials each of those nodes once a second.
