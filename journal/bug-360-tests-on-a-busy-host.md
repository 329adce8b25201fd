# Bug 360: six tests failed now and then on a busy host

**Found by** runs of the project's own tests at a load of 60 to 70. Each was then held to one or two cores beside other work. None was traced to a fault of the product.

| Test | Cause | Fix |
| --- | --- | --- |
| `promises/test_queues.py` | The backup outlasted the slow input, so nothing was asked again and a plant had no line to change. Two more plants needed a quick driver. | Those plants make what they need. |
| The same, as "open past its quorum" | A trial began to watch for starvation only after its first rounds. | It watches from before them. |
| `cli/test_admin.py`, growing to six | Starved nodes shed starts and seal rounds short, as they promise to. | Either passes only if the nodes were measured to wait 0.5 s for a core or the disk, in the 5 s before or during the round. |
| `test_sigterm_drains` | Python took over a second to exit, for want of a core. The test also left a receipt only 0.2 s. | The measured wait for a core is taken off. Handlers wait for the drain, which must now last at least 1 s. |
| `web/test_dashboard.py` | The overview is shared for 0.9 s, and an open tab had asked while the job was paused. | The test waits for a current one. |
| `front/test_capacity.py`, a panel's seats | **Not reproduced.** It read the status once, whose waiting seats are unknown if a leader takes over 0.25 s. | It takes the first status that knows them. |
| `faults/test_slow_voters.py`, killing two nodes | **Not found.** Starved runs gave no wrong vote. With four clusters on one core, the nodes took over 60 s to start. | None. A failure now prints the seal's explanation. |

**Cost.** None to the product.
