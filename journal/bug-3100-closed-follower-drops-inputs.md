# Bug 3100: a closed third stage dropped inputs that its chain had accepted

**Found by** an independent tester, a model, in plain use. **Fixed.**

**How it showed.** The third stage was closed with three inputs still at the head. The second stage was then asked again for a short round. The third ended without the last input, and said nothing.

**Cause.** A close fixes the last round of the source that will be fed, by predicting its number. The round that was asked again took one of those numbers.

| Option | Verdict |
| --- | --- |
| Bind a close to the head's last round | Not built. Each stage's seal names only its own source's round, so the feeder would have to read up the chain. |
| **A round that is put in moves the bound of each closing stage below it** | Chosen. Asking again is the only way in which a follower gets a round that its source did not give it. |

**Cost.** A walk of the chain's later stages for each round that is asked again.

**Test.** `tests/following/test_closing_chains.py`, for a third and a fourth stage.
