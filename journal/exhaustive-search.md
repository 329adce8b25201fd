# Searching small cases exhaustively

## The problem

Rounds still sealed `complete` without live workers, after 20,000 passing simulator seeds. The faults that did it were each ordinary.
They had to come in one order, within a few milliseconds of a message, or just as a grace ended. Random sampling of large clusters
seldom does that, and when it does, other workers' open seats usually hold the round open and hide it.

## The choices

**Judge seals, and never labels.** Reading the leader's labels on each tick would be more direct, but would tie the check to the
tables that were about to be replaced. With a quorum of 1, a floor of one seat and a second worker that has already answered, the round seals on the
very step at which the other seat leaves the base. So the seal is as sharp as the label, and the check ran unchanged on both designs.

**The real cores, and not a model.** A Spin model, as for recovery, could cover every interleaving. But the faults here were in timers and side tables,
which a model written from the design would not have had. The price is depth: a case costs 0.16 to 0.2 s of one core, nearly all in the
cores' own steps, so pairs of faults are affordable and triples only for one scene.

**Three gateways, not two.** With two nodes any loss is the loss of a majority, whose longer grace would cover the faults looked for.

**Loaded dice.** Enumerating each dialer's choices would multiply the cases. Instead a scene's dialers are all lucky (least pause, a working node) or all
unlucky (longest pause, a frozen node). The polite stop of a relay failed only when a worker met a node that was down or frozen.

**Times relative to the last fault.** A grid of 10 ms over 5 s has 500 points, and 50 million pairs of faults for each scene. So the first fault takes one of a scene's few
points, and the next one of five gaps, chosen from the protocol's own timers. The search is exhaustive over those, and not over all times.

**Two attempts, not three.** Using up three attempts takes three faults. With two, a pair shows it.

Each case runs from the start. Forking at each fault would save only the 0.05 s of warm-up, since the wait for the grace comes afterwards.

## What it found

These ran on the seats of `cf1cad2`. A third of the pairs were tried: 27,262 cases, in 13 minutes on six cores.

| Verdict | Cases |
| --- | --- |
| passed | 21,565 |
| moot | 5,300 |
| excused | 58 |
| stranded | 205 |
| dropped | 100 |
| stuck | 34 |

It found all four faults that were known from real processes:

| Fault | Case |
| --- | --- |
| A large result is resent with no word that its seat is held. | `bulky kill-gateway-a@0.5` |
| The grace ends before workers leave a frozen relay or node. A stopping relay starts none. Patience doubles to 8 s. | `relayed-running freeze-relay@0.5`, `relayed-unlucky freeze-node-a@0.5 stop-relay@3.5`, `unlucky half-thaw@0.5` |
| Waiting at a lost gateway uses an attempt. | `waiting kill-gateway-a@0.5 kill-node-b@4` |
| A seat that was once handed back is heard of again as news. | `relayed-killed reset-link@0.02 new-leader@4.5`, and with one fault, `killed freeze-node-a@0.02` |

And five that were not known:

| Fault | Case |
| --- | --- |
| A thawed relay joins a worker that has left it. That evicts the worker's live connection, and the relay then reports it dead, with no grace. | `relayed-unlucky freeze-relay@0.5 kill-gateway-a@3.5` |
| A lost task is dealt again only if its worker is still on a current gateway when the old one gives up on it. | `dealing reset-worker@0.03 freeze-node-b@0.33` |
| A link that was told to move is taken to have delivered its tasks. | `relayed-dealing move-relay@0.04 kill-relay@0.04` |
| A waiting seat turns unoffered while its only worker is between two links of a lagging relay. | `relayed-dealing pause-relay@0.02 move-relay@0.02` |
| Tasks that never arrived use up attempts. | `relayed-dealing kill-gateway-a@0.02 pause-relay@3.02` |

On the seats that replaced those, with inventories, numbered attempts and acknowledged tasks, every single fault and a seventh of the pairs
gave no failure: of 12,347 cases, 10,031 passed, 2,307 were moot and 9 were excused. The slice in `make test`, which has a case of each fault above, passes.

## Wrong guesses

- The first run reported a stuck round that was the rig's own doing. A fault at 0.01 s lost the entry that held the input, which no client then sent again.
  Faults now start at 0.02 s.
- The first gaps ended at 3.0 s, and a seat is dealt again at 3.06 s. The search missed both faults about attempts until the scenes gained a later point.
  A new timer in the product may need a new gap here.
- In the tests on real processes, slow voters first answered after the fault had ended. Three tests then passed on the faulty code, because the workers that came back first held the
  round open for the rest. The votes now come while the fault lasts.

## The first full search

All 82,187 cases of depth 2 ran on the code of e650b2a, and 7 dropped a seat. In the three that I replayed, a task was twice lost on its way to a live worker,
and a node that could hear the worker but not reach it took the closed connection for a crash. That used up the seat's two attempts. A worker now says
that it is leaving a silent node, and those three pass. The full search has not been repeated.
