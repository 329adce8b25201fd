# Bugs 3024 and 3025: a graded key was absent, on one file's word

**Found by** an independent model tester of the core (3024), and a model's audit of the promises (3025).

**How they showed.** After one lost write of 4 KiB, a graded key was `NotFound`, and another input took it. The same happened during the mend of a history that 0.5.0 had spoilt, where a submit then hid the grade for good.

**Cause.** A checksum proves a row present. Absence rested on two indexes that agree, but they split together, so 158 of 273 twin pages shared a block. And no lookup saw the files that a replica had set aside.

| Option for a lost write | Verdict |
| --- | --- |
| Order one index by a hash | Every insert would be a random write, and every file would need a new index. A larger lost write still takes both. |
| Pages of 4 KiB | Only for new files, and only against one block. |
| A filter of keys in a second file | A third structure to keep in step through crashes. |
| Count the indexes at each start | It takes as long as the history is large, and misses a write that is lost later. |
| **An absence takes a peer's word too** | Chosen. Seals by number already did. It holds for any damage to one disk, and for scans. |

A row that the peer has makes a gap here, which is then copied. That used to delete whatever row had its number, so it now checks the key first. A refill also checks the indexes of the files that it is sent, or the damage would spread to the peer that is to catch it.

| Option for the mend | Verdict |
| --- | --- |
| Every absent key is unavailable while any replica has strays | A mend copies the whole history, so no new key could be submitted for hours, or for ever if that node died. |
| Ask every peer at each lookup | One frozen peer would cost each submit a second. |
| **Replicas say whether they may have strays, and only those are asked for the keys** | Chosen. Only a key that one of them has is unavailable. |

A replica of format 5 or 6 counts until its first comparison, since it does not yet know that it differs. The strays are asked before the lookup, or a key that came back in between would be in neither.

**What is left.** If no peer in reach holds the key's number, the replica's own word stands. That takes a lost write at the leader, one peer down, and the other still copying or stalled. Refusing there would stop every new key whenever two of three are up and one has a gap. `tests/known/test_3024_lost_write_with_no_peer.py` shows it. A replica that is down during the upgrade cannot say what it has.

**Tests.** `tests/replica/test_absence.py`. The script of 3025 failed before and holds now. That of 3024 found no suitable block on this source, so it was adapted to fold the write-ahead log in first, and holds.

**Cost.** One call to a peer for each lookup that misses, and for each page of a scan. That is a round trip for each batch of keys that do not count up. A peer that has just frozen adds 50 ms, for half a second. On three busy cores, 40,000 random keys were mapped at 1,755 and 1,780 a second, against 1,174, 1,965 and 1,850 without the call. A lone submit took 17 and 22 ms, against 18, 14 and 14.
