# Bug 301: on a busy host, the inputs that ran beside a poison input stayed short

**Found by** the project's own `test_grading_run.py`, on a busy host.

**How it showed.** One input ended its workers' processes. Six sound inputs were given as short beside it, after four rounds each.

**Cause.** A trace of the seals, with the test held to few cores, showed two.

- Rounds sealed before their workers were known to be dead, so their seats were unknown and not silent. `map` took only silent seats for lost workers, and asked them all again together, four times.
- Inputs that became suspects only in their third round had their last in a small group, which for some held the poison.

**Wrong guesses.** The changes to bad rows and to admission. The rules at fault are older than both.

**Fix.** An input is a suspect once it is short for the second time with unknown seats, or through the fleet after it has lost workers. That alone never makes it keep a short seal.
A suspect's last ask is always by itself.

**Tests.** The last two in `tests/client/test_retries.py`.

**Cost.** New inputs wait while such suspects are asked apart, and last asks go one at a time. Not measured.

**Limit.** With the whole test on one core, every sound input is graded, but it can still fail at `explain`: the poison's last round seals with its seats running, so nothing points at the input.
