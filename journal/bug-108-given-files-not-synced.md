# Bug 108: a power cut after a restore lost every restored seal

**Found by** an independent model tester of power cuts.

**How it showed.** Restored folders were copied to their machines and served. Power failed 7 s later, and the restored seals, which had just been
read, were gone. A cut soon after `init` kept the secrets and emptied their `.gitignore`.

**Cause.** A node synced only what it wrote itself, and took what it found to be on the disk already. The `.gitignore` was appended with no sync.

**Fix.** Before it starts any process, the supervisor syncs every file and folder under the node's, and the folders above it. `.gitignore` is synced.

**Tests.** The first two of `tests/node/test_machine.py`.

**Cost.** A first start waits for the copy to reach the disk. A later one makes one `fsync` of each clean file.
