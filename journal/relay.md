# A relay on each worker machine

## The problem

On three 8-core machines with TLS, 0.1.0 collapsed under the storm: 81% of rounds short. Each worker sent and got about
seven packets a second, so each node took 125,000 TCP segments a second. A throw-away relay that only tunnelled
2,000 workers' bytes every 8 ms made every round complete, on 5.0 cores of nodes and 4.8 of relays. But real machines have
40 to 400 workers, and at 40 a frame every 8 ms would be 125 frames a second in place of 280. So the relay had to send
less, and not only send it together.

## The roofline

For 500,000 results a second. The wake-ups were measured on the virtual machine that ran the drills, and the other unit
costs are estimates for warm code.

| Where | Work that cannot be avoided | 1,000 relays of 40 | 100 relays of 400 |
| --- | --- | --- | --- |
| Gateways | 31 frames in and about 20 out a second on each link, at 8 µs | 0.4 cores | 0.04 |
| Relays | A read for each of a worker's 5 frames a second, and a write for each of its 2, at about 3 µs | 0.85 | 0.85 |
| Relays | Three operations on a dictionary for each result, at 0.1 µs | 0.15 | 0.15 |
| Relays, each in its own process | 52 wake-ups a second, at the 58 µs that a bare `sleep` costs here | 3.0 | 0.3 |

So a relay of 40 cannot go under 0.4% of a core here, or 0.7% on an event loop, whose empty wake-up costs 116 µs.
Its cost is in waking, and hardly in the results. That decided most of what follows.

## What was measured

Everything in this section is one run at 5dc0205, with TLS, on a 32-core virtual machine that ran nothing else.

One machine's 40 workers, each a process that sends 12.5 results a second, by `tools/time_relay.py`:

| Percent of a core | Workers | Relay | Both |
| --- | --- | --- | --- |
| Direct TLS, busy | 35.0 | | 35.0 |
| Through a relay, busy | 26.7 | 2.2 | 28.9 |
| Direct TLS, idle | 4.8 | | 4.8 |
| Through a relay, idle | 4.6 | 0.7 | 5.2 |

So a busy machine pays less in all with a relay, and an idle one pays a little more. On a shared host the relay took 3.0%.

Full-size drills, with the fleet and the relays on the same machine as the nodes:

| Scenario | p50 ms | p99 ms | Failover ms | Node cores | Relay cores | Promises broken | Fleet lag, p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `calm` for 35 s, `--relay 40` | 890 | 960 | | 4.9 | 8.4 | 0 | 12 |
| `storm`, `--relay 400` | 887 | 1,564 | 419 | 6.0 | 3.8 | 0 | 62 |
| `storm-machines`, `--relay 40` | 937 | 2,273 | 391 | 7.4 | 8.7 | 7 | 218 |

These are far from the aims of 930 ms and 2.2 cores, and in both storms the fleet lagged by more than the 50 ms that the drill allows.

- **The storm's slow rounds come with its two node faults.** They start from 18 to 21 s and from 44 to 45 s. A third of each
  open round's seats are behind the lost node until its relays have switched and resent, and the other gateways must first greet a
  third of the fleet. How the delay divides among those steps was not measured. Greeting workers on the standby in advance is untried.
- **The seven violations** are seats that stayed unknown for longer than the grace while machines were cut off. A lost relay's workers
  count as possibly reconnecting for 3 s whatever the deadline, which may be why.
- **Links are no longer the wall.** With 1,000 of them, reading, parsing and writing links is a third of a gateway's profile, or about 0.9
  cores against the roofline's 0.4. Most of the rest is a fixed cost for each gateway's part in each round.
- **Relays of 400 take 3.8 cores against a roofline of about 1.3.** They have not been profiled.

## Decisions

### When to look

The relay does not wake for a worker's frame. It reads all of its workers at once, and while the shards tick it does so
just before each tick, by a time that the gateway names. Three rules were run once each, with 8,000 workers in 200 relays on a shared host:

| Looks | p50 ms | p99 ms | Node cores | Relay cores |
| --- | --- | --- | --- | --- |
| Every 8 ms, as the throw-away relay did | 880 | 1,010 | 3.7 | 2.44 |
| Every 32 ms, at any phase | 872 | 1,014 | 3.5 | 1.48 |
| **Every 32 ms, just before the tick** | 869 | 1,013 | 3.8 | 1.43 |

Looking less often saves two fifths of the relays' CPU. I expected the phase to save 16 ms, and these runs cannot show it: 70 relays
that share a process cannot all be just in time.

The full storm with relays of 400 did not settle it either. At any phase it had a p50 of 892 ms and a p99 of 1,361, against 887 and
1,564 just before the tick, and the p99 is set by the node faults. The phase stays for its 5 ms of median, on thin evidence.
Letting gateways step only on ticks saved 4% of the nodes' cores, added 7 ms to the median, and was not kept.

### Who resends after a switch

| Option | Steady cost | At a switch |
| --- | --- | --- |
| Close the workers' connections, and let them reconnect to the relay | none | A pause of up to 300 ms for each worker, and TLS again if the relay is beyond loopback |
| A new frame that asks a worker to say HELLO again | none | Two more round trips, and only for workers that know the frame |
| **The relay keeps each task until its outcome** | 1.5% of the relay's CPU for all of its native code | Nothing for the worker |

The first two were only designed. The third works for any language's worker, and for one that is frozen at that moment.
Having the tickets at hand is also why the link carries columns. The alternative was the workers' own frames with
shared spans for the offers, which is as short on the wire, but would have had to be parsed again to keep the tasks.

A switch is not free for the gateway. On the pure core, taking eight relays of 400 with 5 running tasks and 7 results each cost
85 ms of greetings and 320 ms of resends (medians of four, on a busy host). Adopting the held seats a round at a time, in place
of a seat at a time, took the resends to 195 ms. Most of the rest is describing the changed rounds to the leader.

### Whole state, not changes

Every STATE frame has four bytes for each worker: its count of finished tasks, its silence and its flags. For 400 workers
that is 1.6 KB beside 5.8 KB of results. Sending only changes would save a fifth of the bytes, and bring back the kind of bug
that whole bitmaps had just removed from seats.

### How widely a round is spread over machines

If a round takes several seats from each machine that it uses, it reaches fewer links. Commit 6a8bb42 seats eight workers of one
machine side by side in the ring. One run each, with 8,000 workers in 200 relays, rounds of 400 seats, and 30% of the machines
dying in 10 s:

| | Frames to a relay a second | Node cores | Relay cores | p99 ms | Coverage, worst 1% |
| --- | --- | --- | --- | --- | --- |
| **Spread** | 22 | 4.06 | 1.45 | 1,016 | 0.828 |
| Eight together | 20 | 3.98 | 1.40 | 1,010 | 0.815 |

The gain is within the noise, because a busy link must carry 17 pulses a second anyway for a switch to take 150 ms. The loss
is real: a panel of five would sit on one machine. So rounds stay spread.

### Finding that a link lags

The first design dated each frame by the relay's own clock, as the live count does with gateways. A relay whose machine was
suspended for 5 s would then have seemed 5 s behind for minutes. Now the relay counts on from the gateway's clock in each pulse,
so no error outlasts a round trip.

A link that lags is not lost. Its seats stay unknown for as long as any bytes arrive, and promise 4's grace counts from the last.

## What went wrong

- **I expected results to be the cost, and wrote that path in C first.** It is 1.5% of a relay's profile. Half is the
  interpreter running a few hundred lines on cold caches: a look that takes 170 µs among 70 relays in one process takes 480 µs
  in a process of its own. A drill's `relay_cores` therefore understates real machines about threefold at 40 workers a relay,
  and `tools/time_relay.py` exists to say so.
- **Making the detector native** took NumPy from 11% of the profile to 3%, and **keeping the timer** when a pulse barely moves it removed
  most of another 9%. Neither moved the total outside the noise of a shared host: 3.2%, 3.3% and 3.3% of a core.
- **Switching fed an overload.** On a saturated host, relays left each late gateway for another, and every switch added greetings
  and resends. A gateway that has lately been late now promises less, and a relay is slower to move to one that does.
- **Idle relays switched for no reason.** A gateway promised a pulse within 60 ms, heard that the link was idle, and sent the next
  after 500 ms. The stricter audit saw it as seats that went silent with no fault, since tasks on the old link were lost too.
  Tasks that a closed link never acknowledged are now dealt again.
- **Large values gave wrong answers.** Four rounds of forty 1 MB vectors sealed `complete` with 23 to 27 of 40, and a small job beside
  them took up to 2 s. The relay had stopped reading its workers while the link was full, and a worker in the middle of a long frame
  counted as silent. With a 1 MiB window for large values, the rounds have 40 of 40 in 1.6 s, and the small job's worst is 70 ms. The
  same workers connected directly gave 1.2 to 2.2 s and 50 to 100 ms.
- **The simulator found three faults in its first 600 seeds with relays.** A worker that returned to its relay left the live
  count for a moment. A thawed relay vouched for a dead worker on the strength of old frames. A worker that froze while returning spun for ever.
