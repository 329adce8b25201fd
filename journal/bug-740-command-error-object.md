# Bug 740: a command's error was dropped, and its placeholder value sealed as a score

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Node.js judges replied `{"value": 0, "error": {}}`, which is how `JSON.stringify` writes an `Error`. Three of four had failed, and the round was complete with a mean of 2.

**Cause.** Any field that Python takes as false counted as not set. The manual names only `""`, `false`, `0` and `null`.

**Fix.** Only those are not set. A reply with a bad `retry` and a `spend` also fails its task now. It had passed for a note, and the task waited for its deadline.

**Tests.** `tests/tasks/test_command_replies.py`.

**Cost.** A program that writes `{}` or `[]` for no error now fails its tasks, and must write `null`.
