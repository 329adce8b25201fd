# Bug 3016: a worker's way back allowed for only two dead nodes

**Found by** an independent model tester of the operator's tools. **Fixed,** for Python workers and relays of this release.

**How it showed.** When three of nine nodes froze, 1 to 3 of 400 workers were left out of `complete` rounds. With nine nodes added and not yet started, a rolling restart left out up to 14 of 120.

**Cause.** A worker tried the nodes one after another, at up to 0.9 s each. The grace of 3 s has room for one such dial after a frozen node.

| Option | Why not |
| --- | --- |
| List only serving nodes in the welcome | It is stale just when several freeze together, and every worker would be greeted again at each loss. |
| Lengthen the leader's wait by 0.9 s for each further dead node | It would cover old workers too. But it misses a frozen relay, of which the leader sees no event, and a new leader cannot yet count the dead. |
| Divide the dial's patience among the nodes | A handshake needs its time. |

**Fix.** From five nodes, a dial that has had no answer for 0.6 s is raced against all the other nodes, within the next 0.3 s. The hello goes only to the first that shows that it runs, by its TLS handshake or an echo.
A crowded node drops a connection that has queued for 0.6 s anyway. A relay already raced its dials, 0.3 s apart, and now fits them all in 0.9 s.

**Cost.** With five nodes or more and no TLS, each dial has one more round trip. When every node is crowded, a worker may begin a handshake with each. That was not measured at full size.

**Left.** The JavaScript worker and the drill's fleet still dial in turn. Nodes that answer and then turn the worker away are not raced past.

**Test.** `tests/worker/test_dead_nodes.py`. The tester's script held once: five fleets, and 70 rounds. Its control, and the trigger with nodes that have not started, were not run.
