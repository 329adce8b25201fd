# Large values in users' programs

[The store](object-store.md) holds objects, and nodes find references by their mark. This entry is about the other half: what drivers and workers send there, and when.
Before it, one trajectory of 2 MB stopped a whole `map`, a saved transcript failed at 64 KiB, and a model could not be averaged.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who checks a stored result | The worker leaves whatever any aggregate could look at: a dict's keys and small members, a score, a weight. For tensors it adds their layout's hash and whether they are finite. The leader judges that as it does any value. | Sending each worker the aggregate, and taking its verdict. That changes offers, relays and rows, and a job's spec can have 60 kB. The price of the choice: a refused model's error cannot name the tensor. |
| Where a result waits | In a file, written where the handler ran, with the hash taken on the way. | Uploading from the handler's arrays, which the next task may be changing. A copy in memory, which an isolated process must then pass through the loop that sends heartbeats. |
| An outage | A `Retry` whose runner is the transfer. So slots, backlogs and benching follow the rules for any provider. | Waiting in the slot, which starves other jobs. Running the handler again, which is paid for twice. |
| When an input is uploaded | Just before the call that names it, a batch at a time. | When `map` takes it: leases end while it waits for workers. |
| Who averages | Each reader, in row order. | The leader: 32 models of 100 MB take 2.6 s at 10 Gbit/s. |
| A save's order | It takes its serial at once, and its page when the upload ends. | Numbering it after the upload, by which a slow save would replace a later small one. |
| The client | `http.client` on threads. | aiohttp, which workers' install lacks, and which plain and isolated handlers could not call. |

## Speed

`tools/time_large_values.py` on three cores of a busy shared machine, which held three nodes, nine workers and the driver. Peers ran on the same cores.
Each figure is one run, in rounds a second.

| Case | Through the log | Through a folder | Peer | Aim, on eight cores |
| --- | --- | --- | --- | --- |
| Inputs of 64 kB | 523 | 113 | | |
| Inputs of 256 kB | 187 | 92; 98; 101 | | |
| Inputs of 1 MB | 52; 48 | 63; 62 | Ray 2.61: 135 | 300 |
| Inputs of 5 MB | refused | 18 | | |
| Three vectors of 1 MB | 19 | 29; 25 | Ray: 118 | 120 |
| A shared context of 900 kB | 50 | 1,374; 1,405 | | 2,000 |
| Seconds to average 91 MB from eight workers | refused | 4.3; 4.5 | Flower 1.47: 13.6; 11.7; 11.3 | a quarter of Flower's |

No aim was met on these cores, and none was tried on eight. The model takes 0.38 of Flower's time.
With SeaweedFS on the same three cores, inputs of 1 MB went at 13 a second (6 beside a test run), and the model took 11 s. The other cases were not timed there.

**The threshold stays at 1 MiB.** An object costs about 20 ms of CPU a round whatever its size: two entries, three HTTP calls for the upload and two for each
machine's download, and the cache's files. The log costs about 50 ms a megabyte. They cross near 700 kB, and workers from before 0.9.0 could not read a stored input that used to reach them.
So `store_above` is off. It pays sooner with a wide fan-out, or where the nodes' links are the limit.

The roofline for a 1 MB input is about 5 ms of CPU: three hashes of 0.7 ms, and six copies of 0.45 ms. It takes 40. The rest is Python for each object, and
0.8 cores that a shard's replicas and gateways use whenever it has open rounds. Batching downloads' signatures, and waking waiters in place of polling, are next.

| Change | Gain by itself |
| --- | --- |
| A process keeps 64 MiB of blobs in memory | The shared context: 557 to 1,374. Workers' CPU fell from 3.1 ms a round to 0.5. |
| A batch shares its two entries, and a stored input counts as 16 kB in it | Inputs of 1 MB: about 34 to 63. The inputs also changed from bytes to text, and the machine's load fell, so this overstates it. |
| A large input's parts are hashed in place, and downloads go to huge pages | The driver's CPU for a model: 3.6 s to 2.6 and 3.0, measured together. Hashing had taken 480 ms of it. |
| Polling another process's download less often, and fewer `mkdir`s | Workers' CPU at 256 kB: 10.3 ms to 9.6, which is within the noise. |

The first guess was a threshold near 256 kB, from counting copies. It ignored the fixed cost. The first form of a reference was a list, with a walk in C to find it;
a mark made that unnecessary.

## Limits

- A job whose standing input is stored is created paused, given the input, and resumed. A driver that dies between those leaves it paused with no input.
- A result that names objects is not sent until every thread that its handler started has returned.
- While a batch's upload takes over 2 s, `map` says that the cluster does not answer.
- Decoding one huge string holds the GIL. Arrays are copied without it.
