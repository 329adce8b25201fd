# Who is silent

## The problem

A dead worker's seats stay in a round's base until it is suspected, so slow detection delays answers. A wrong
suspicion lowers the quorum and the live count. A short fixed timeout is simplest; an adaptive one must earn its place.

The detector has two parts. A beat's **margin is learned** from the late beats of all the gateway's workers. The
**crowd rule** gives a lone silence three beats, but only one when 1% of the workers (at least 8) are overdue together.
A gateway that hears nobody at all while that crowd forms blames its own network, and waits the full second. The
figures below predate that rule.

## In a model

`tools/detectors.py` runs the real class, with constants changed to switch parts off, on the same frames from 5,000
workers. Each cell is the median ms to notice a lone death / a death in a 30% wave / the % of living workers under
suspicion, averaged over three seeds.

| | Quiet | Jitter | 1% loss | Starved workers | Starved gateway |
| --- | --- | --- | --- | --- | --- |
| Fixed 0.3 s | 200 / 219 / 0 | 240 / 258 / 0.63 | 200 / 219 / 0.48 | 218 / 202 / 1.6 | 268 / 219 / 0 |
| Fixed 0.35 s | 239 / 258 / 0 | 279 / 297 / 0.24 | 239 / 258 / 0.33 | 257 / 241 / 0.82 | 312 / 258 / 0 |
| Fixed 0.45 s | 343 / 362 / 0 | 383 / 401 / 0.031 | 343 / 362 / 0.019 | 361 / 345 / 0.26 | 410 / 362 / 0 |
| Fixed 0.6 s | 499 / 518 / 0 | 539 / 557 / 0.0033 | 499 / 518 / 0.01 | 517 / 501 / 0.04 | 544 / 518 / 0 |
| Fixed 0.8 s | 694 / 713 / 0 | 734 / 752 / 0.0005 | 694 / 713 / 0.0018 | 712 / 696 / 0.0021 | 754 / 713 / 0 |
| Fixed 1.0 s | 889 / 908 / 0 | 929 / 947 / 0.0002 | 889 / 908 / 0.0003 | 907 / 891 / 0 | 909 / 908 / 0 |
| Learned margin only | 200 / 219 / 0 | 365 / 392 / 0.04 | 209 / 241 / 0.45 | 367 / 358 / 0.22 | 283 / 250 / 0 |
| Crowd rule only | 694 / 219 / 0 | 718 / 258 / 0.0074 | 694 / 219 / 0.0018 | 234 / 202 / 1.5 | 754 / 219 / 0 |
| As built | 694 / 219 / 0 | 865 / 392 / 0.0002 | 705 / 241 / 0.0014 | 800 / 358 / 0.13 | 771 / 250 / 0 |

![Detection time against false suspicions](detectors.png)

Jitter is a log-normal delay with a median of 30 ms. A lost frame is resent after 0.2 s, doubling, and holds up those
behind it. Starved workers' timers are 30 ms late on average, and hosts of 100 stall for 0.1 to 0.5 s every 20 s.
A starved gateway stalls for 50 to 400 ms about once a second. These are guesses at bad days, not traces.

## In a storm

Commit `1d5fd93` is a fixed 0.35 s. Every run is listed; [holding-results.md](holding-results.md) has the method.

| | Adaptive | Fixed |
| --- | --- | --- |
| Half size: answer p99, ms | 943, 940, 944 | 938, 947, 943 |
| Half size: false suspicion share, and violations | 0 in all | 0 in all |
| Full size: answer p99, ms | 3,767, 1,081, 1,036 | 1,252, 1,113, 1,003 |
| Full size: false suspicion share | 0.022, 0, 0 | 0.0087, 0.0023, 0 |
| Full size: violations | 430, 0, 0 | 37, 0, 0 |

The first adaptive run met a starved machine. The fixed timeout's violations were live workers' seats left out of the base.

## The choice

Adaptive stays. In the storm it costs no time, and no more than that is shown: loopback has no loss or jitter. The
model decides it. Under loss it sees a wave as soon as a 0.35 s timeout does, with under a hundredth of the mistakes.
The price is 0.7 to 0.9 s for a lone death, whose seats a 90% quorum in a large round does not need.

## What failed

- The learned margin alone is no better than a well-chosen timeout: it lies on the same curve. It only finds the
  place on that curve. It also learns nothing from 1% loss, which its 90th percentile does not see.
- The crowd rule alone is among the worst under starvation, when ordinary lateness looks like a crowd. Each part needs the other.
- Hosts that stall whole look like a wave. There, a fixed 0.6 s makes fewer mistakes and sees a lone death sooner.
- A starved gateway separates nothing. Every option reads its sockets before it judges and keeps the stall guard.
