# Bug 3127: a weight beside a command's value was dropped

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** Replies of `{"value": "fail", "weight": 5}` elected `pass` 2 to 1, where the weights gave `fail` 5 to 2.

**Cause.** A reply's other fields are ignored, and the manual's JSON form of a weighted value looks just like a reply.

**Fix.** Such a reply fails its task, with the right form in the error. Taking the weight would give one value two spellings. A weight of `null` or 0 is still absent, since some languages write every field.

**Test.** `tests/tasks/test_command_replies.py`.
