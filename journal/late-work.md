# Late work

## The problem

A round seals at its 90th percentile, so a tenth of all results are late on a calm day: 50,000 a second. Most arrive
just after the seal, when their job has no open round, and must wait for the next one without a receipt.

## Where it waits

| Option | For | Against |
| --- | --- | --- |
| In the state machine | Logged once | Replicated state with no receipt behind it, in every snapshot; the leader must remember whom to tell |
| In the leader's memory | No round trip | A flood lands in the one process that fresh work also needs; lost at failover anyway |
| **In the gateway** | The flood is spread over all gateways; each reply lines up with its batch | It crosses to the leader twice |

The leader answers `WAIT` and logs nothing. The gateway sends those rows again when it hears that the job opened a
round. Both messages come in log order on one connection, so a wake-up cannot overtake its `WAIT`. The first trip
cannot be skipped, because a resend must be looked up before it is judged.

## Keeping it behind fresh work

A report carries up to 8,192 fresh rows and at most 1,536 late ones, and late rows may use only half of the rows in flight.
The worker also sends results that are still before their deadline first. In a round, late work has bytes of
its own, so that a `Collect` job cannot be filled by stragglers. [Bulky results](bulky-results.md) covers floods of large values.

## Policy details that the contract leaves open

- With `late="auto"`, a keyed round's late work is refused at once. No other round can have that key, so waiting
  would only hold up a draining worker. For the same reason its running tasks are cancelled at the seal.
- "Too old" needs no log entry once the origin has retired: a result that history does not know can never be
  counted, so the refusal is firm by construction.
