# Bug 217: a paused job's open rounds were not asked again after a restore, and a close dropped them

**Found by** an independent model tester of the operator's tools.

**How it showed.** Three rounds were open when a job was paused and backed up. After the restore none opened, and `close()`
ended the job with no seal. With no restore, all three sealed.

**Cause.** A backup puts open rounds back in the queue, with no mark that they had opened. A pause held them, and a close or
a cancel withdrew them. `restore --paused` looked like the user's own pause, so a rerun driver's close abandoned its backlog.

**Fix.** `Job.had_opened` keeps the last round that had opened. Inputs up to it open in a paused job, and no cancel or close
takes them. The operator's hold is a field of its own, and a close abandons nothing for it.

**Tests.** `tests/rounds/test_restored_jobs.py`.

**Cost.** One more field of a job in format 4. A backup of an earlier release does not say which rounds were open, so they are
restored as queued inputs.
