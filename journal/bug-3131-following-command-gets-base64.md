# Bug 3131: a following command got its source's files as base64

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** A source's file of 5 MB made a line of 6.7 MB, where the manual promises a blob with a `path`.

**Cause.** The worker loaded the source's whole value, which reads every blob.

**Fix.** Only stored values are loaded, and a blob of plain bytes gets its path. A source's `bytes` of over 1 MiB look the same, so they come as a file too.

**Test.** `tests/transfers/test_command_files.py`.
