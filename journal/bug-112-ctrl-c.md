# Bug 112: Ctrl-C of one `submit` withdrew another run's inputs

**Found by** independent model testers of drivers and of reports.

**How it showed.** Two runs had the same keys, for two versions or with other text. One was interrupted, and the other ended with `Cancelled`.

**Cause.** The command cancelled by key, and took for its own every key that it had read. It then slept and cancelled again, for a batch on its way.

**Fix.** A run names itself in its submits, and a queued input lists the runs that were given it. A logged `Reuse` adds a run, or clears the list for any other caller.
Ctrl-C takes the run off each list, withdraws the inputs that it alone had, and makes its batches in flight stale.

**Tests.** `test_ctrl_c_spares_what_another_driver_has_submitted_too` in `tests/client/test_late_copies.py`.

**Cost.** Format 4. Inputs that a killed run left queued are not withdrawn by the Ctrl-C of the next run; `job cancel` withdraws them.
