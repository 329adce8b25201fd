# Bug 3032: another order of a dict's keys reused the first order's grade

**Found by** an independent model tester, from users' reports.

**How it showed.** To measure a judge's bias for position, a file of pairs was graded again with each pair swapped. All 20 winners were reused, with hashed keys and with `--replace`.

**Cause.** An input's hash is that of its sorted form, though the handler sees the order.

| Option | Verdict |
| --- | --- |
| Hash the bytes as they are. | Every stored key would be paid for again, and a driver whose order varies would get `Conflict`. |
| A field for the order in the queue, the key's record and the seal. | It changes each of those layouts, and the lists of earlier rounds. |
| Four more bytes after the old hash. | Chosen. The hash travels everywhere as it is, and a seal's question leaves them out, so seals and `verify` are unchanged. |

**The rule.** Hashes of equal length must be equal. A shorter one, from before format 10, matches any order. A call without `replace` takes the order that its key has, as 0.8.0's manual promised. A file without `--key` has keys of content, so there another order replaces by itself.

**What is left.** A key from 0.8.0 matches every order for good, since its order was never stored.

**Cost.** Four bytes for each key whose input is a container, and one xxHash of it. An input of over 1 MiB, or one with a blob, is encoded once more. A file without `--key` whose columns have moved is paid for again.

**Tests.** `tests/replica/test_current_inputs.py`, and `tests/client/test_users_data.py` for the command.
