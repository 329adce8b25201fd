# Settled rounds, and cancelling running ones

## The problem

Rounds sealed in order, so one slow judge hid every later answer. With log-normal judges (median 15 s, sigma 0.8, deadline 120 s), the median round
had all its results at 29 s and sealed at 120 s. In a training step of 6 s, 497 of 512 inputs were graded and 14 could be read. The waiting rounds
also filled the job's cap of open rounds, the leader's tables and every snapshot.

A model of the order showed that the usual remedies do little. Median seconds:

| Sigma | Ready | Sealed, at 1 start a second | At 100 | At 1,000 | At 1,000, adding a judge after 45 s |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 23 | 40 | 88 | 111 | 75 |
| 0.8 | 29 | 91 | 120 | 120 | 118 |

## The decision

**To settle a round is to log its seal early.** There is no second record, so an answer cannot differ from its seal. The job keeps one byte for each
round after its last sealed one, and `sealed` moves up over the settled ones when the round before them closes. Late work still joins the earliest open
round, and only a round that it could join has to wait.

| Choice | Other option | Why |
| --- | --- | --- |
| One record | A "closed" mark, and a seal later | Two records could disagree, and the round would have to stay in memory to be sealed. The price is that `elapsed` and `sealed_at` are those of the settling. |
| The reader keeps a number and a bitmap | The shard numbers rounds in the order of settling, and the reader keeps one number | That order would have to be stored, expired with the seals, backed up and cut back by a restore. A bitmap for 100,000 rounds is 12 KB, and also asks for scattered old rounds, as a resumed `map` does. |
| A round with no key settles unless an earlier one in memory has its input | Only keyed rounds settle | `late="auto"` takes late work only for the same question, so distinct inputs have nothing to wait for. |
| A cancel marks the round in the log, and the leader then seals it as usual | The command seals it | Replicas never judge. A new leader finds the mark and finishes the work. |
| A restore leaves a settled round in the queue, as a withdrawn input that opens nothing | Ask it again | Its answer was given out, and must not change. |

None of the other options was built. Each was dropped on paper.

## What order had been doing for us

- **A key's record.** History kept the last round of a key to seal, which was its latest. Now a replaced round may settle after its replacement, so the job
  remembers such keys until both have sealed.
- **The check that a key's lookup still holds** compared round numbers. It now compares places in the order of settling. Otherwise every submit would have been
  sent back for as long as a straggler stayed open.
- **Retention.** With `keep=5` and a deadline of 60 s, a settled seal would have expired before a reader in order could reach it. It is now kept from the job's latest deadline.
- **Mending labels after a snapshot** took every round between `sealed` and `opened` to be open. Only the simulator found that, in 4 seeds of 400.

## Left as it is

A deleted job's open rounds stop at once. Tasks that run on as late work for rounds that had already sealed are not stopped, since no gateway
remembers who has them. They end with their window for late work.
