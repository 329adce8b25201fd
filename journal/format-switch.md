# The format switch

**The problem.** There were nine formats in eight releases, and each upgrade stopped every node and driver: 3.6 and 5.8 s of outage in
two trials, with one or two periodic rounds sealed short. A link demanded an equal protocol, and a leader always wrote its own newest format.
After an upgrade the old release crashed in a loop, and its `status` advised a forced recovery. `decode_entry` dropped an unknown last field in silence.

The first release with a switch gains nothing from it. It only has to be right as the *old* side, so the tests build its successor.

## Writing the old format

Structs are arrays, and replicas compare the bytes of their records. So a new field must be absent, and not merely unset.

| Option | Why not, or why |
| --- | --- |
| The old side ignores unknown fields that are empty | A seal's bytes would still differ, and so would the digests. |
| `omit_defaults` on every struct | It changes the bytes of what old logs replay to, and makes every default part of the format. `close` has had two. |
| A copy of each struct for each format | A field of `JobSpec` would need copies of all that holds it: calls, commands, listings, snapshots. |
| **A mark on the field, and one function that leaves it out** | One line for a field. The same function refuses a call that has set it, so no setting needs a check of its own. |

`as_of` plans once for each struct, and goes only into fields that can hold a marked one. It does nothing once the newest number is in force.
A field such as a job's setting is in all four formats and protocols, so their numbers now come from one sequence, and a mark needs only one.

## Refusing unknown fields

`forbid_unknown_fields` on each struct costs nothing, but a seal is also sent to drivers, which should pass over what they do not know. And a struct
that someone adds later would lack it. So stored data is decoded a second time, with an outline that is derived from its type and skips all but structs.
The check at once refused the samples of 0.1.0: its snapshots have a field that was later dropped, and had been read only thanks to that silence.

| For each of 3,090 simulated entries, of 173 bytes on average | µs |
| --- | --- |
| Decoding, before | 1.3 |
| With the check | 2.7 |
| Decoding and applying, before | 16.6 |
| Encoding | 0.5 |
| Encoding for an earlier number, with no field marked | 2.9 |

## Who switches

| Option | Why not, or why |
| --- | --- |
| The command, or the steward, calls each shard | It needs retries of its own, and a shard that is founded meanwhile must still learn its format. |
| **The catalog logs it, and the view carries it** | Each shard's leader sees that its log is behind the view, and logs one empty entry. Any later leader would do the same, so a failover needs no code. |
| Switching by itself once every node is new | It would end the way back just when an operator begins to watch the new release. |

The snapshot is the purge that a deleted job gets, so it comes within 20 s, and replicas do not pause for theirs together.

- **A new shard logs an empty entry at once.** Otherwise one that had never had a job would have no format, and a newer leader would begin it on its own.
  That entry leaves the clock at 0. At first it did not, so the next leader took a new cluster for one back from an outage, and its first round waited.
- **A cluster's first formats do not change the view.** Version 0 means "as `init` wrote it" in several places. The catalog keeps them, and every later view has them.
- **A replica that cannot read its data stays up, and refuses links.** If it exited, its peers would see a dead node, and with two such they would advise a forced recovery.
- **`recover` refuses too.** An old node answers the command, and so was not among the refusing nodes that it checked. With another node down it forced
  a recovery that an upgrade would have made needless. The test showed that in one run of five, on a starved machine.
- **Bytes that are passed on are the trap.** A front passes a shard's reply to a driver undecoded, and a definition refuses unknown fields, so it decodes those for an older driver.
  A follower passes calls to its leader only between links of one protocol.
  I first missed two more: a page of jobs, and a call on a detour, were encoded before the link saw them. The tests now read everything through both releases.

Pinning records its simulated logs in a pool of processes. Ten of them took 10 s on two cores, against 19 s in turn, and had the same bytes.

## Not done

The history's files have no switch, and a rule of `apply` is still gated by hand, with only the pinned logs to check it.
`rounds/legacy/` has the old snapshots, openings and regrouping, but some 60 tests of the format remain in `jobs.py`, `settling.py` and their neighbours.
The successor in the tests is made from the present source. No two real releases have yet run together.
