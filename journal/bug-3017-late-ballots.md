# Bugs 3017 and 3018: stalled judges' ballots counted twice, or not at all

**Found by** a model's audit, and shown on real processes. **Fixed,** by making promises 4 and 5 stricter.

**How they showed.** Both jobs were periodic votes with the default settings.

- 3017: Nine judges said yes and six no. After the six stalled, the next round held their late ballots beside their fresh ones, and was `complete` at 12 to 9 for no.
- 3018: With `set_input` for each round, a vote of 10 to 5 was `complete` at 4 to 5. The stalled ballots were refused, as they were for another question.

**Cause.** `late="auto"` let late work join a round with the same input, which suits a mean and not a vote. And a standing input got the brief patience in the hope that the next round would ask the same, which nobody knows at the seal.

**Fix.** `"auto"` never carries into a `Vote`, alone or among `Fields`. Only a periodic job with `late="carry"` has a default patience under 3 s. A round's patience is thus its job's again, and the second kind is gone.

| Option for 3017 | Why not |
| --- | --- |
| Refuse only a late ballot whose judge has a fresh one | The fresh one may come later, and a receipt is final. |
| Mark such rounds in the log | It needs a format, so it would wait for `finalize`. |
| A new reason for the refusal | Older workers do not know it. `other_question` is what `"auto"` gives already. |

Only the leader uses the new rule: it routes late work, cancels tasks at the seal, and settles such a round out of order. `apply` goes by `Round.may_carry`, which is the old rule, so old logs replay as before.

**Cost.** A periodic job on a standing input, with the default `late` and a deadline under 5 s, now waits 3 s for the dead. A round of 2 s is then `partial` after deaths, unless spare workers take their seats.
No scenario changes: a drill submits every input, so its jobs without `"carry"` had 3 s already, and every storm asks for `"carry"`. `uneven.toml` was not run again.
A vote's rounds stay in memory for their window of late work, though none can come.

**Tests.** `tests/rounds/test_late_policies.py`, `tests/seats/test_patience.py` and `test_full_links.py`. The simulator's checker now knows both rules. Each of the audit's scripts and its control held once, with no wrong winner in 11 rounds.
