# Bug 509: a cancel spoilt an archive that an isolated handler kept open

**Found by** a model's review of the losses that the manual admitted.

**How it showed.** After a cancel, a zip or Parquet file that earlier tasks had written to could not be read.

**Cause.** Its index is written when it is closed, and a cancel killed the process at once.

**Fix.** A process tells the worker when it has such a file open between tasks. A cancel then ends its input, and kills it only a second later.
Meanwhile a signal halts the handler outside the archive's own code, and the process closes its files and kills its group. If the handler is in a long native call, a thread does that.

**A crash,** or a native call that holds the GIL for that second, still spoilt the file in 0.6.0. The index exists only in the writer's memory, which was taken to mean that no other process could write it.
But a fork has that memory. Such a process now forks a keeper after each task (`keeper.py`). If it dies, the keeper cuts each archive back to where it was then, and closes it.
It leaves alone a file that the last task closed or began anew.

**What a tester broke,** before it landed. The first keeper cut back a Parquet file that the crashing task had closed. It was also the process's child, which failed a grader's check for stray processes.

**Tests.** `tests/worker/test_kept_archives.py` and `test_crashed_archives.py`.

**What is left.** A kill of the keeper too, as of a whole container, or one in the moment between two keepers. A crash in the task that opened the file spoils it, as it would any program's.

**Cost.** Such a process has one more thread and a sleeping copy, and forks twice a task, so each page that it then writes is copied. Neither time nor memory is measured. After a cancel its slot may stay busy for up to a second.

**Beside it.** The same review named three refusals. A class of the script's that only a pickle names, a `csv.writer` on an appended log, and a compiled Jinja template now all work.
