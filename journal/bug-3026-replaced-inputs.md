# Bugs 3026 to 3028: a corrected key went back to its draft

**Found by** independent model testers of the operator's tools and of the promises.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 3026 | After a restore, 5 of 100 keys gave a draft's grade. | The draft was open, its correction had settled, and a third round came during the backup. `early_labels` named the third, which the restore left out, so the draft took the key. | A restore sets each key from the record that it keeps of it: `rewind.note_key`. A record that is stepped back keeps its open rounds. |
| 3027 | `map(replace=True)` changed version, and asked the draft again after its failed correction. | It restarted only unfinished inputs. | An input whose key has a later one that is finished is not asked again. It gets a short stand-in. |
| 3028 | A rerun of a finished `map` was killed, and left the draft current. | Each input replaced in its turn. | Where the inputs are at hand, all but a key's last are **drafts**. A draft gets its round, old or new, and the key's input stays. |

**Options for 3026.** To read inputs and jobs at one cut would hold every queue's bytes at once, and mend no backup that exists. The fix at the restore does.

**Options for 3027.** To send the correction again needs its input, which an unordered `map` has dropped, and a kill between the two would leave the draft.

**Options for 3028.** To send drafts without `replace` is enough if they have grades. One that was short or never asked is then a `Conflict`, so the shard places a draft's new round behind the others, in the record that already orders a key's rounds.

**What is left.** An iterator cannot show that a key will come again, so each of its inputs replaces in its turn. A version that has never seen a key takes the first input that it is given.

**Cost.** With `replace`, one pass over a list's keys. Not measured.

**Tests.** `tests/client/test_corrections.py`, `tests/replica/test_current_inputs.py` and `tests/operations/test_whole_backups.py`.
