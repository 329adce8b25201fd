# Bugs 3129 and 3130: large inputs were uploaded in vain, and on the call's time

**Found by** an independent model tester of the clients.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 3129 | A rerun uploaded 40 of 40 graded inputs again. With the store down it gave no grade, and overran its timeout by 30 s. | Each input was uploaded before the shard was asked. | Its key is looked up first. One that is withdrawn at once is not uploaded. |
| 3130 | Behind 20 Mbit/s, `submit --detach` could never queue 20 inputs of 2 MB, and blamed the cluster. | The upload used up the call's deadline. | The time of an upload that succeeds is added to it. |

**What is left.** A call with `replace` still uploads first, since finding an earlier round does not make it the key's current one.

**Cost.** One more call and commit for each batch that has large keyed inputs. Not measured.

**Tests.** Near the end of `tests/transfers/test_large_values.py`.
