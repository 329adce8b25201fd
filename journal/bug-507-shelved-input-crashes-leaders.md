# Bug 507: a panel round with a shelved input crashed every leader in turn

**Found by** an independent model tester of the replicated core, in a random run with default settings.

**How it showed.** A panel job had 60 open inputs of 400 KB. One node was restarted, and then some workers died. Leaders crashed 34 times in 40 s, and another job waited 36 s for a seal.

**Cause.** A round's terms hold its input, which may have moved to history. Dealing seats checked for that. `PanelOffers.ask_for_counts`, which sends the terms to a gateway that workers have moved to,
did not. The `KeyError` ended the process, and the next leader met the same round.

**Fix.** `Shelf.input_of` is now the only way to an input. It gives `None` and asks for the input, so the type checker makes every caller wait.

An error in the look at one round no longer ends the leader. It is logged, and the round is looked at again in half a second. If the look had already added a seal to the entry, the process still ends, since that entry cannot be trusted.
The pure cores raise by default, so the simulator still sees every such error. Errors in the bulk paths, which seal and deal many rounds at once, still end the leader.

**Tests.** The last in `tests/seats/test_shelving.py`, and `tests/seats/test_round_errors.py`.

**Cost.** Such a gateway counts a panel's workers one read of history later. No format changed.
