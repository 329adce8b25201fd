# Fewer rules on labels

This describes commit 88e5298f, which was [held back](held-back.md).

## The problem

[Patience](patience.md) was meant to replace many special cases. Yet the modules that decide a seat's label went from 86 constants in 0.3.0 to 95 in 0.4.0 and 107 in 0.5.0, where the aim was 43.
That counts the leader's sessions and seat tables, the gateway's leases, assignments and news, the detector and `timers.py`.

## Switching each rule off

Thirty-one rules were switched off one at a time, each against the stories in `tests/seats` that bear on it. Nine were missed by a story.
Of the other 22, one has a planted bug and one serves only a new cluster. The remaining 20 were then switched off together.
**One test of 1,708 failed, and none of the simulator's 839.**

So passing tests did not show that a rule was spare. Each needed either a story that fails without it, or another rule that covers it.

| Deleted | Covered by |
| --- | --- |
| A gateway that missed the leader's updates was deaf. | Its detector, for two workers or more. The patience, for one. |
| So was one that came back after it was given up. | The same. A story written for it failed with the rule too: it never applied to workers that were already silent. |
| A deaf gateway's unacknowledged task was dropped. | Any unacknowledged task needs a worker once its wait is over. |
| A closing gateway was lost anew at each report. | Its workers are counted as unsure, and then as excused. |
| One gateway that was wrongly given up earned them all more time, for up to a minute. | Each gateway's own record of slowness, which fades in seconds, and the leader's of its own stalls. |

The last has a cost: a node that freezes for 0.3 s every ten seconds is now given up each time. Its seats still get their patience.
With all five gone, `starved.toml` at full size kept every promise and bound, with no false suspicion, in one run on 16 cores.

Six were needed and had no test. They now have one each, in `tests/seats/test_backstops.py`. The other nine stayed on reasoning, or because they save time:
three of them are the wait after heavy loss of packets, the hold on all seats until a wrongly lost gateway has told its own, and the offers that an unseated worker may hand back.

## One name for each meaning

| Now | Was also |
| --- | --- |
| `LAG_S`: too far behind to vouch for a worker | A leader's deaf stall, a gateway's longest remembered gap, the live count's stall |
| `GATEWAY_SILENT_S`: a silent connection is given up | The patience with a gateway, a half-open connection, how long a late beat is remembered |
| `KEPT_S`: any news has arrived, or never will | How long rolls are called, and rounds that no leader named are kept |
| `SILENT_S`: a worker is hung up on | How long a cancel is remembered, and the relay's own copy |
| `UNHEARD_S`: a live worker has sent a frame | When a task has been acknowledged |

## The result: 92, and not 43

That is a miss, and work on speed has since added three. About 35 of the 92 are sizes and paces of batches, polls and deals. They decide when a leader hears, and not what it concludes, and each was tuned for speed.
Eleven are the detector's, and eight a worker's dialling. Giving unrelated constants of equal value one name would lower the count, and tie together what has to be tuned apart.

Gateways' counts of silent workers look spare beside the names. But a fleet that is too large to name needs them, or a job's whole queue would start after 4.5 s of a pause.
Halving the rest takes another design, in which a leader knows who holds each seat.
