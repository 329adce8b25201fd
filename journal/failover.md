# Where a failover's time goes

The storm's failover figure ran from 197 to 354 ms against a bound of 300. I traced every vote, slow step, collection
and first entry in a shortened storm at half size (20,000 workers, 18 cores), with one kill in the flood and two freezes.

| Step | Killed leader | Frozen leader |
| --- | --- | --- |
| Until a follower stands | 50 to 70 ms, nearly all before the kernel has closed the dead process's sockets | 115 to 135 ms: the election timeout, less the age of the last beat |
| Trial vote and vote | 3 to 13 ms | 3 to 8 ms |
| From winning to the first call through the log | 15 to 35 ms | 20 to 30 ms, but at times 65 to 115 |

I expected the gateways' resends to fill the last row. The slow case that I sampled was **Python's collector**. Its
threshold was 50,000 new objects, which a replica reached about once a run, and a new leader's burst of allocation tipped
it over. It then walked everything made since the process began, for 32 to 62 ms. Nodes' processes now collect the
last second's objects every second, and everything only when the heap has doubled, which took 15 to 39 ms.

| Longest gap in a run, ms | |
| --- | --- |
| Before, over the afternoon | 174, 227, 254, 198 |
| Two alternating pairs, before | 180, 181 |
| The same, after | 159, 182 |

The pairs do not prove the gain: the collection fell outside the takeovers in both runs of the old code.

## Not changed

- **The election timeout, 130 ms.** It is most of what remains. Followers of healthy leaders saw silences of 77 to
  115 ms in these runs, and one of 158 ms that did cause an election. A shorter timeout would cause more.
- **The extra wait after a slow leader.** A silence of 130 to 500 ms that ends by itself is added to the next timeouts,
  and fades at 50 ms a second. A freeze in that time takes longer, and can pass 300 ms. It stops
  [overload from feeding itself](speed.md#overload-fed-itself), and was zero at every fault that I looked at.
- **The 120 ms that a new leader waits for a frozen node's gateways.** Calls and results go through meanwhile.
