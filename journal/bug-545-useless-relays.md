# Bug 545: a failed take-over or a full log left a relay useless

**Found by** an independent model tester of workers and connectors.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a refused `--take-over`, the old relay was ready and got no worker. | The new one removed the socket before it had a link. | It listens under a hidden name, and renames that once it is linked. Each relay keeps such a name, and takes back a path that leads to no relay. |
| With a full pipe as stderr, a relay stopped serving and ignored SIGTERM. | Both of its processes wrote their logs in line. So did a node's. | A thread writes them. Past 10,000 waiting lines, more are dropped and counted. |

**Not chosen.** A non-blocking stderr would change the pipe for every process that shares it, and do nothing for a stalled disk.

**Tests.** `tests/relay/test_staying_useful.py`.

**Cost.** One more thread in each process. One that is killed may lose its last lines, and an exit waits up to a second for them. A relay's folder has a second, hidden name for its socket.
On a file system with no hard links, a relay cannot take its path back from a successor that linked and then ended. Speed is not measured.
