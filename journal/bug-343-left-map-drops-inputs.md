# Bug 343: leaving `map` early dropped inputs that it had taken

**Found by** an independent model tester of the clients, with no fault.

**How it showed.** A driver stopped after its first seal. Its generator had given 30 inputs, and 7 to 9 ever ran, though the manual says that all do.

**Cause.** Leaving cancelled the task that submits, with inputs still waiting for its ramp.

**Fix.** When its reader leaves, it raises any error but `Cancelled`, or its client closes (a blocking one does at exit), `map` submits what it has taken from an iterator. After a `break`, Python closes an async `map` only in the background,
so that client's next `submit`, `map` or `close` of the job waits for this, and the order holds. A list can be read again, so its map ends at once, as Ctrl-C of `tallyhouse submit` needs.

**Wrong turn.** While it submitted, `map` still referred to its generator, which therefore did not show as dropped (bug 281) and took another reader's input.

At first only `Conflict` counted among errors. A second independent model tester of the clients lost inputs to `TooLarge`, and to an error of `on_conflict`.

**Limit.** It does not wait for workers or room, since a `break` must not hang, nor after a cancel or Ctrl-C inside `map`, nor if an async client is never closed, or another thread is still reading. A daemon thread that is may print `Invalid` at exit. A warning then says how many inputs were left, and names the first.

**Tests.** `tests/client/test_left_maps.py`. What is left: `tests/known/test_343_cancelled_map.py`.

**Cost.** Leaving takes one more call or a few, and 5 s at most. A blocking driver that breaks and only then cancels, in the first 3 s of a run, pays for inputs that the ramp used to hold back:
24 rounds against 4 with the default window, and up to 242 with one of 500.
