# Bug 811: seeds that the stricter checkers turn red

**Found by** sweeps of fresh simulator seeds, after [the checks were put back](checks-put-back.md). The last, on 8b76a75f, had 11 red among 5,000.

| Seeds | What happens | Cause |
| --- | --- | --- |
| 6003199, 6003233, 6003396 and 6003402, `--mix hearing` | A live worker's seat leaves the base, and one round is falsely `complete`. | In each, a node is cut from its workers for about a second. It has one direct worker, whose silence was taken for its own: see [bug 523](bug-523-own-trouble-in-short-rounds.md). |
| 5004063 and 6004217, `--mix gentle`; 6006191, `--mix outages` | An input waits 1 to 3 s longer than the checker allows. | A job was held to one open round for workers that were back. A lost gateway stood for any number of them for 3 s, and one that had moved was still counted where it left. `Sessions.awaited` now goes by their names, and by counts only when they are too many to name. 5004063 had stopped showing it by 0.7.0. The seeds are in `test_seeds.py`, and `test_absent_fleets.py` forces both cases. |
| 0, `--workload overlapping`; probably 6005287, `--mix workers` | A silent worker keeps a vacant seat unknown as well as its own, so the base is one too large. | Silent workers were counted without asking which have seats. |
| 5003161, `--workload judges` | A round stays open 2.5 s after its last answer. | A seat that had abstained was awaited, after an election and a lost gateway. |
| 6007334 of that workload, and 6008039 and 6008394 with `--mix roll-outs` | A round stays open 2.5 to 4.5 s after it could close. One is `partial` for it. | In the last two, a seat had moved after `Retry`. Its wait ended only once all its workers had failed it, and a recalled one never does. |
| 6008155, likewise | A bad value is refused as `seat_taken`, and not as `wrong_type`. | The checker's. The round had sealed with every seat fresh, so it judges no more values, and the reason is true. |

**Fix.** Silent workers that are named as a round's holders or answerers keep no other seat unknown. A moved seat's wait ends once each of its offers is matched by a worker that has failed it or been recalled.
Names are compared, since one worker can be both. The checker allows `seat_taken` for a bad value only after such a full seal.

Seeds 6005287, 5003161 and 6007334 already passed on 0.7.0, so they were not traced further. Recalls are not logged, so after an election a moved seat may still be awaited for its patience.

**Test.** `tests/seats/test_long_unknown.py` and `test_stranded.py` force each order, since any change of timing moves a seed.

**Cost.** None.
