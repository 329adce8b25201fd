# Bug 168: a panel was short though workers with overlapping tags could fill it

**Found by** reading the project's own notes on panels.

**How it showed.** Four workers with the tags xy, yz, zw and wx left one seat of a panel of w, x, y and z unoffered.

**Cause.** The leader dealt each tag's seats by itself, and a gateway gave a worker the first seat that it could take.

**Fix.** Both find a largest matching (`model/matching.py`) when some tag's workers could be used up by the others. Gateways count a panel's
workers by their set of tags. A gateway plans for its busy workers too, so a free one takes the seat that they cannot.

**Wrong guesses.** Matching only the scarce tags left the others' seats on gateways whose workers were spoken for. And a waiting seat still moved
to a gateway whose only candidate another tag was waiting for. Random fleets found both. An independent model tester of the seats found a third: with too few workers,
the tag that sorted first took those that another needed for its floor. Floors are now matched first.

**Tests.** `tests/seats/test_overlapping_tags.py`.

**Cost and limit.** A pass over a panel's tags for each count and dispatch. Not measured. Further attempts are dealt tag by tag, and a gateway tells apart 128 sets of tags.
