# Bug 811: seeds that the stricter checkers turn red

**Found by** sweeps of fresh simulator seeds, after [the checks were put back](checks-put-back.md). The last, on 8b76a75f, had 11 red among 5,000.

| Seeds | What happens | Cause |
| --- | --- | --- |
| 6003199, 6003233, 6003396 and 6003402, `--mix hearing` | A live worker's seat leaves the base, and one round is falsely `complete`. | In each, a node is cut from its workers for about a second. By reading, it has too few to tell that from their deaths, which is what is left of bug 523. |
| 5004063 and 6004217, `--mix gentle`; 6006191, `--mix outages` | An input waits 1 to 3 s longer than the checker allows. | **Fixed.** A job was held to one open round for workers that were back. A lost gateway stood for any number of them for 3 s, and one that had moved was still counted where it left. `Sessions.awaited` now goes by their names, and by counts only when they are too many to name. 5004063 had stopped showing it by 0.7.0. The seeds are in `test_seeds.py`, and `test_absent_fleets.py` forces both cases. |
| 0, `--workload overlapping`; probably 6005287, `--mix workers` | A silent worker keeps a vacant seat unknown as well as its own, so the base is one too large. | By reading, silent workers are counted without asking which have seats. |
| 5003161, `--workload judges` | A round stays open 2.5 s after its last answer. | A seat that had abstained was awaited, after an election and a lost gateway. |
| 6007334 of that workload, and 6008039 and 6008394 with `--mix roll-outs` | A round stays open 2.5 to 4.5 s after it could close. One is `partial` for it. | Not traced. They look like the last. |
| 6008155, likewise | A bad value is refused as `seat_taken`, and not as `wrong_type`. | Not traced. Another worker had answered that seat, so the checker may be wrong. |

**Fix.** None yet, but where the table says so.

**Test.** `tests/known/test_811_red_seeds.py` has some of the open kinds.

**Cost.** None.
