# Bug 509: a cancel spoilt an archive that an isolated handler kept open

**Found by** a model's review of the losses that the manual admitted.

**How it showed.** After a cancel, a zip or Parquet file that earlier tasks had written to could not be read.

**Cause.** Its index is written when it is closed, and a cancel killed the process at once.

**Fix.** A process tells the worker when it has such a file open between tasks. A cancel then ends its input, and kills it only a second later.
Meanwhile a signal halts the handler outside the archive's own code, and the process closes its files and kills its group. If the handler is in a long native call, a thread does that.

**Test.** `tests/worker/test_kept_archives.py`.

**What is left.** A crash, or a native call that holds the GIL for that second, still spoils the file. A Parquet file's index exists only in the writer's memory, so nothing outside the process can write it.

**Cost.** Such a process has one more thread, and after a cancel its slot may stay busy for up to a second.

**Beside it.** The same review named three refusals. A class of the script's that only a pickle names, a `csv.writer` on an appended log, and a compiled Jinja template now all work.
