# Bug 1063: SIGTERM left a run's queued inputs to be graded

**Found by** an independent model tester of the clients, as a lead.

**Cause.** `submit` handled only Ctrl-C.

**Fix.** Once it sends inputs, SIGTERM withdraws them too, and the status is 143. A second one is ignored meanwhile, since `timeout` sends two.

**Test.** `test_sigterm_withdraws_a_runs_inputs_too`, in `tests/client/test_true_reports.py`.

**Cost.** It takes as long to end as on Ctrl-C.
