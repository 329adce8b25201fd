# Bug 169: one input ended every worker that got it, or left a worker live and useless

**Found by** three independent model testers: of workers, of public reports, and of what the product assumes of its platform.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `sys.exit` under `gather` ended four workers of four, with status 0. | asyncio stops its loop for an exit in any task. | In a task that a handler starts, it becomes an error. So does one in a callback that a handler schedules, on any loop. |
| An exception that could not be formatted cost a slot for good. | Making the result could itself raise. | It falls back to the frames and the type's name. |
| With its forker killed, a worker failed every task. | Each task met the dead socket alone. | The worker gives up its seats, kills the children, and raises `Unavailable`. |
| A command's exit went unseen while its helper lived. | Only the end of the pipe was watched. | The forker reports each exit. |
| As PID 1, a worker filled with zombies. | Nobody waited for orphans. | The forker adopts its children's. The worker clears others that have lain dead for 2 s, through their `Popen` if they have one. |

A new forker was not an option. It would be forked from a worker whose threads hold locks, and whose state is no longer that after `on_start`.

**Protocols.** asyncio's transports call a protocol through two private methods of the loop, which are now wrapped too. The transport is then aborted, as for any error.
Without that, an exit in `eof_received` was repeated without end, even under `run()`.

**What is left.** uvloop schedules `connection_made` and `connection_lost` in native code, so each protocol that a handler connects has those two wrapped, through a subclass if it has slots (`tests/worker/test_slotted_protocols.py`). A protocol that is itself native is not. As PID 1, a program that calls `os.fork`
and leaves the dead child for over 2 s finds it gone.

**Tests.** `tests/worker/test_{children,staying_useful}.py` has one for each row.

**Cost.** A command that exits with no reply fails its task 0.05 s later, or 0.5 s with status 0, in case SIGTERM is on its way. A helper that holds its pipe adds 0.2 s.
Each callback on a worker's loop passes through one more Python call. Not measured.
