# Bug 3043: long tags made a report that no link would take

**Found by** an independent model tester, on 0.8.0.

**How it showed.** Beside 80 idle panels with 32 tags and 32 needs of 200 Chinese characters, a change of leader left the shard without workers for good. All 25 of a bystander's rounds were short, and nothing was logged.
Afterwards all 30 were complete.

**Cause.** A session's first report had every need once for each tag and version: 102 MB. The receiver closed the link at 80 MiB, and the next session sent the same.

**Fix.** [Bug 3010's](bug-3010-old-counts-beside-idle-jobs.md) was enough for the script, since its jobs are idle. For busy ones, every list of needs is now bounded where it is sent (`wire/needs.py`):

| List | Bound |
| --- | --- |
| The needs to count | Only changes are sent, 1 MiB at a time. The next page waits until the gateway has read the last. |
| Supplies | Likewise. The report says `more` meanwhile, so the gateway counts as behind, and describes no round. A need goes after its parts. |
| Rolls and open panels, which are in every update | 8 bytes each |
| A shard's claims | 1 MiB, the highest priorities first |

A large need also rests longer between counts, by its bytes, and is reported without its parts while no worker meets it. A node logs a warning for any frame that it refuses from another, once that has been admitted.

**Options.** Sending each need's parts by number would make them small, but thousands of busy needs would still need pages. Cutting any notice into pieces at the link would refuse nothing, but a leader would still decode 100 MB in one step.

**Cost.** Changed supplies are encoded once more, to measure them. Link protocol 10 changed. A shard whose busy needs fill many pages takes that many round trips to take over.
One supply cannot be cut, and with 32 claims of the largest needs it is about 3 MB for each deadline that workers are benched for.

**Tests.** `tests/seats/test_long_tags.py`, and `test_a_frame_that_a_node_refuses_from_another_is_logged`.
