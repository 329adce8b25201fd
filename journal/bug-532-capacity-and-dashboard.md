# Bug 532: `capacity()` and the dashboard gave false figures

**Found by** independent model testers, one of them in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 3,984 waiting seats, where 24 waited | A withdrawn input keeps its place in the queue, and the queue's length was counted. | Only the others count, in memory and on disk. |
| Withdrawn inputs were "settled behind" an open round. | The figure was settled less sealed. | They are left out. A job does not record how many lie past its last seal, so where that leaves doubt the page says "at least", or gives no number. |
| 0.000424 usd read as 0. | Three decimals | At least three significant digits |
| "none relayed", for a token that is not told | Hidden and zero looked alike. | `Live.hides_relays`. The metrics then leave those series out too. |
| 10 seals a second read 0 to 8 after a freeze. | Time counted while some shard's leader went unseen. | The rate is only over readings that have every leader, after one that had too. An overview is dated by its status. |
| A closed job at its budget was not blocked. | Only running jobs were. | So is a closed one with inputs left. |
| Columns were out of sight. | The table's least width passed its panel's. | The panel is wider, and its text wraps. |

**Tests.** `tests/front/test_capacity_after_cancels.py`, and `tests/web/test_dashboard_figures.py` in Chromium. The test of the rate feeds the page the readings of a thaw, and freezes no node.

**Cost.** A leader goes through its queues in memory to count them. So a count now serves 1 ms longer for each 1,000 inputs there. Not measured otherwise.
