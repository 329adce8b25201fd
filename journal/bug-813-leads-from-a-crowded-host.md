# Bug 813: untraced findings from a crowded host

**Found by** an independent model tester's record at e11015c5, and a run of `many-slow-rounds.toml`. The host had three or four times as many runnable processes as cores.

**How it showed.**

- Three tasks got a saved state that the record's checker called stale. Two of those were saved while a node was cut off or paused.
- Two were told `handler_error` with no failure on record. One was 2.8 s into a timeout of 3 s.
- The live count was 27 to 38 of 40 for a moment, after three of five full restarts.
- Two of the drill's seals left out live workers' seats, as its fleet was leaving at the end.

Three later records had none of the first two.

**Cause and fix.** Not traced, and no test shows them. `tools/record` repeats such a record.

**Cost.** None.
