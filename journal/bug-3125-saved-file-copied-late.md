# Bug 3125: a command's checkpoint was copied while it was being rewritten

**Found by** an independent tester, a model, in plain use. **Fixed** before `$file` was released.

**How it showed.** A training loop saved `{"$file": ...}` and went on to rewrite that file. Its successor got step 2's number with part of step 3's bytes, and the round was `complete`.

**Cause.** The worker copies the file when it comes to the line, and the command had no reason to wait.

**Fix.** A save with a file must ask for confirmation, and so has something to wait for. A file whose time or size changes during the copy is refused.
That check alone would miss a rewrite that ends before the copy begins. Taking the file over by a rename would race in the same way.

**Cost.** The tester's loop now fails with an error that names the cure.

**Test.** `tests/transfers/test_command_files.py`.
