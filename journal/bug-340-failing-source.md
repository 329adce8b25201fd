# Bug 340: when `map`'s source raised, the inputs already taken were dropped

**Found by** reading, as a lead, and then shown on a real cluster. Every release has it.

**How it showed.** A generator gave ten rows and then raised, or gave a bad one. `map` raised at once with no seal, and had submitted few of the ten or none. A queue or a stream cannot give them again.

**Cause.** The error left `map` from where it reads, a window ahead of where it gives seals.

**Fix.** Such an error ends the inputs, and is raised after the last seal of those before it: `Window.reading`. A warning says so at once. Ctrl-C and cancels do not wait.

**Tests.** `tests/client/test_failing_sources.py`.

**Cost.** The error comes as late as those seals do, so it waits while the job has no workers.
