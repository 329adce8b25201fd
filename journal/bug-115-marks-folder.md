# Bug 115: any local user could make a node overwrite its own files

**Found by** an independent model tester of what the code assumes of its surroundings.

**How it showed.** Another user made the node's folder in `/dev/shm` first, with a link in it named as a mark. The node wrote its mark over `cluster.secret`.

**Cause.** The node took any folder of that name that it could write to, and followed links in it.

**Fix.** `MemoryFolder` uses only a folder that belongs to the node's user or to root, and in which others cannot replace files. It opens only
files of its own with one name. It checks at each use, since a cleaner may remove the folder at any time. `serve` refuses with the cause.

**Wrong guess.** Demanding mode 0700 would refuse a mounted `tmpfs`, which the manual advises for containers.

**Tests.** `tests/node/test_machine.py`.

**Cost.** Four more system calls for each mark. Another user who takes the name first can still keep a node from starting, until the folder is removed or `marks` is set.
