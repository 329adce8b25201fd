# Bug 3120: a command that echoed its input had its worker upload any file

**Found by** an independent tester, a model. **Fixed** before `$file` was released.

**How it showed.** An input held `{"$file": PATH}`, and the command copied that field into its value. The seal then had that file from the worker's disk.

**Cause.** The tag reached the command bare. Replies were also searched from the inside out, so no wrapper could escape it.

**Fix.** Two rules. A dict that looks like the tag is wrapped in `$dict`, as for every other tag, and replies are read from the outside in. And a file must be in the folder that `TALLYHOUSE_FILES` names, after links are resolved.
The first alone would not do, since a command may parse a model's output into its reply. There is no default folder: a temporary one may be too small for a checkpoint, and the working folder often holds the profile.

**Test.** `tests/transfers/test_command_files.py`.
