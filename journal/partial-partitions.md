# A gateway that only some replicas can reach

## The problem

With a and b cut and c hearing both, a leader on a gave up b's gateways after 200 ms and called their seats silent.
The quorum fell, and rounds said `complete` without workers that the cluster still heard. The audit on
[real machines](real-machines.md) found it. The simulator had not, because its checker only asked whether a seal's
counts agreed with each other. For as long as the cut lasted, that shard also lost a third of the fleet.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not, or why |
| --- | --- |
| Wait longer | Every real death of a node would wait as long, and a cut can outlast any wait. |
| Gateways beat to every replica, and followers vouch for them | Three times the beats, all day. The seats would stay owed, but their results could not arrive, and a death behind the cut would never be told. |
| Move the lead to c | No replica need hear every gateway, with five nodes or with nodes that hold only gateways. It also costs an election. |
| Send the workers elsewhere | Their seats are silent on the way, and one cut link would start thousands of TLS handshakes. |
| Hail by every path, and relay | It sends nothing while all is well, and the workers notice nothing. |

The hail is SWIM's indirect probe. After 80 ms of silence the leader sends it down its own link and through each
follower. An answer by another path than the route, with none by the route a beat later, moves the session there. A busy
gateway answers by all paths together, so it is left alone. A gateway that stops hearing a leader asks for a hail after
0.4 s, which covers a cut that lets only its own reports through.

- **A new route restarts the session**, since what was in flight is lost, but the seats stay owed. Those that the
  gateway's first report does not claim never reached it, and are offered again.
- **Followers confirm that they passed a hail on**, and giving up at 200 ms takes a majority of those. A leader that is
  itself cut off for a moment could otherwise propose a seal on its own silence, and commit it after the heal.
- **Replicas tell each other which gateways they are linked to.** A new leader so learns of one that it has never
  reached. A killed gateway loses all its links at once, so its seats are still silent at once.
- **A gateway that is silent on a node that is heard** now gets 1 s and not 0.6 s. The live count keeps its workers for
  0.75 s, and a seal must not disown workers that the count still has. Beyond that, nobody hears them.

## Evidence

The checker now holds each seal against the tasks that workers really had, with no allowance for slips.

| | Before | After |
| --- | --- | --- |
| Simulator, 150 seeds of single cut links: seeds that broke a promise | 7 | 0 |
| Real processes, a cut of 3 or 12 s, each way and both: runs that failed | 5 of 6 | 0 of 6 |

The new checker found a second fault, in 1 of 500 seeds of network faults. A new leader took seats that had been vacant
at a round's start for unoffered, though its predecessor had filled them since, and sealed on the lower quorum before
the gateways had claimed them. It now takes every seat for owed until they have.

## What is left

A result that is older than the window for late work is looked up over the direct link only, so it waits for the heal.
