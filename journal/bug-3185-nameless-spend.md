# Bug 3185: spend with no `task_id` failed a task in each kept process

**Found by** an independent model tester of the fix of [bug 3036](bug-3036-late-save.md), which caused it.

**How it showed.** A command with eight slots wrote such spend for only some inputs. Eight of twelve were short, and their spend was lost.

**Cause and fix.** It was refused as a save is. But while a process has had one job, the spend is that job's whichever task made it, so it is now taken.

**What is left.** A save with no id, or spend after two jobs, still fails one task in each process that was already kept. To run that task again in a fresh process was not tried.

**Test.** The last in `tests/worker/test_commands.py`.
