# Bug 278: a node overwrote another cluster's view, and `renew` another CA in a profile

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** A node that is started on another cluster's volume takes its `view.json` for damaged, and would save its own over it. `renew` gave every profile the cluster's CA alone,
so one that trusted a proxy's CA stopped working.

**Cause.** A foreign view and a damaged one both fail the checksum. `renew` never looked at what a profile trusted.

**Fix.** The watcher saves nothing over such a view while another cluster's log is beside it, and says why. `renew` replaces only the cluster's own CA in each profile.

**Test.** `tests/node/test_saved_view.py` and `tests/config/test_renewed_profiles.py`.

**Cost.** None.
