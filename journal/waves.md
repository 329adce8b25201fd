# Waves, and a round seat by seat

## Waves

For 50 questions of 32 samples, `close="decided"` began all 1,600 calls, since all seats start together. A driver that asked in waves of four needed 236, but had no single seal for a question.

| Option | Verdict |
| --- | --- |
| A round for each wave, joined in the client | No seal says the answer, and HTTP would need the same logic. |
| One round of the whole fan-out, with the later seats held back | Labels, the floor, the quorum, second tries, `explain`, `verify` and the audits would each need to know of held seats. |
| **A round whose own fan-out grows, by an entry** | Chosen. Each of those sees an ordinary round. The entry gives it a wider definition and sheet, and logs the new seats as never dealt. |

Only the last was built. It takes one more entry for each wave.

A wave ends when no seat is awaited, and not at its quorum, or the quickest judges would decide. The rule is tested on the values that would be sealed, so `Lead` and `StdErr` share one path and need no counter of their own.
`StdErr` first read the seal's deviation, which with a trim of 0.2 gave 0.108 for 20 normal values where 0.240 is true. It now takes Yuen's standard error, from the winsorized values.
That combines the values again at each wave, within the leader's allowance for values.

At first a wave tried seats again by the usual rule: only the failures past what its quorum can spare, lowest seats first. But whether a seat is needed depends on the results so far.
With `quorum=0.5` and three of four seats failing once, 15 like rounds on a real cluster gave one winner 6 times and the other 9 times. A wave now spares no seat, at the price of those further calls.

Admission, `rate` and `map` still count the whole fan-out, which errs on the side of starting too little.

On 50 made-up votes of 32 seats, with judges right 97% of the time on 45 of them and 65% on the rest, `wave=4, until=Lead(4)` paid for 272 of 1,600 calls and got all 50 right (`tests/seats/test_waves.py`).

## Seats

`seal.seats()` needs each seat's time, label, attempts and error. Runs have times only to a twentieth of the deadline, and widening them would cost every result of every job. So replicas note times from the entry's clock,
and only for open rounds that keep their values. The leader adds labels at the seal, and errors as its allowance for redacting them permits. This goes in the round's detail and not in its seal, so no digest changes.

The leader knows running seats only as bitmaps, so a seat that never answered names no worker. That would take a question to every gateway at the seal.

A kept input is written when its round opens, since by the seal it may have been shelved.
