# Bug 1063: SIGTERM left a run's queued inputs to be graded

**Found by** an independent model tester of the clients, as a lead.

**Cause.** `submit` handled only Ctrl-C.

**Fix.** Once it sends inputs, SIGTERM withdraws them too, and the status is 143. A second one is ignored meanwhile, since `timeout` sends two.
An independent model tester of the fix found that with `2>&1 | tee`, neither signal withdrew anything: the message before it met a broken pipe. That is now ignored.

**Left as it is.** A run that gets SIGKILL stays an owner of its inputs, so a rerun's timeout does not stop them, as the manual says of rounds that another call has asked for.
Logging each timeout at its start would end that, but every finished run would then cost a search of the queue. It was not tried.

**Test.** `test_sigterm_withdraws_a_runs_inputs_too`, in `tests/client/test_true_reports.py`.

**Cost.** It takes as long to end as on Ctrl-C.
