# When a key is asked again

**The problem.** In 0.1.0 a key gave its first round for ever. A 15 s outage left 1,280 keys short for good, and a file
that was sent again after a change of rubric came back half old and half new, with nothing to tell the halves apart.

**Where the version goes.** Three ways were weighed, and only the last was built.

| Way | Why not |
| --- | --- |
| Put the version into the key's label | A queued input runs under the version that the job has when its round opens, so the label would lie. Stored keys would need rewriting. |
| Read the key's seal on each repeat | A second read of up to 4 MiB for each key. It is kept for keys of format 1, whose seal's `question` gives the version. |
| Store the job's version, the status and the request id with the key when its round seals | Chosen. |

The request id is what keeps `retry=True` safe to repeat. A round whose seats all fail seals within milliseconds, so a
call that is resent after a lost reply would otherwise find its own round short and ask a third time.

0.1.0 answered a repeated key from history with no commit. That is no longer right, since a deposed leader may not have
heard of the new version. A repeat now waits for an entry, which a whole batch shares.

**Telling an outage from a poison item.** Both leave a short seal with silent seats. Asking again for every such round
lets one input kill `attempts` workers a seat, over and over. Never asking again is as bad, in a less obvious way: the
poison takes along the other tasks of each worker that it ends, and a second run of the file puts the same items in its
company again. With eight judges, a fan-out of 5 and `floor=1`, one poison item cost 30 extra rounds.

So `map` treats rounds that lost their workers as suspects, holds back new inputs, and asks the suspects in groups of
about the square root of their number, and then singly. The only suspect among rounds that ran together keeps its short
seal. Bisecting would need fewer rounds, but asks the poison up to eight more times. Asking all singly costs a
round's time for each of hundreds of suspects.

Two wrong guesses, both shown by the first tests through a cluster:

- I expected a poison round to close as `exhausted` and an outage's at its deadline. A silent worker may come back, so
  both wait for the deadline, and the poison was asked twice. `map` now goes by whether it saw the fleet fall under the floor.
- I took failed seats to be always the input's doing. A program whose event loop was ending failed its tasks as it
  went, so an outage excuses failed seats too.

**The result.** `tests/client/test_grading_run.py` takes 3,000 items through a killed driver, a 15 s loss of the fleet and a
poison item, and then through a new version. Every other item had exactly one complete grade for each version.

| Job | Version | Seconds | Rounds | Panels with all 5 judges | Workers that the poison ended |
| --- | --- | --- | --- | --- | --- |
| Default floor | First | 38 | 3,144 | 2,724 | 14 |
| | Second | 24 | 3,000 | 2,742 | 14 |
| `floor=1` | First | 57 | 3,220 | 2,999 | 60 |
| | Second | 40 | 3,030 | 2,999 | 60 |

**Closing.** Once inputs waited for free slots, `close()` right after a loop of submits dropped rounds that 0.1.0 would
have opened by then. A running job with no period now finishes its queue. Keeping only the first 256, as 0.1.0 in effect
did, would have been a rule that nobody could guess.
