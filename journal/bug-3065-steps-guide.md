# Bug 3065: the guide's `steps.py` stuck after a roll-out

**Found by** an independent model tester of ordinary use.

**How it showed.** Steps 0 to 2 ran on v1, and 3 and 4 on v2. A restart asked v2 for the early steps, so it brought another input to step 3, and got `Conflict` every time.

**Cause.** The key named only the step, though the step's input depends on the version. The product was right to refuse.

**Fix.** The guide keys each step by its number and its input. It no longer uses `after`, which would stick likewise after a roll-back. Two drivers share their rounds instead. To name the version was the other option, but then a roll-out stops the run. A program that was copied from the old guide must be changed likewise.

**Test.** `test_the_iterating_guide` in `tests/client/test_manual.py` runs the script twice, with no roll-out. The roll-out was run with the tester's script, changed as the guide was.
