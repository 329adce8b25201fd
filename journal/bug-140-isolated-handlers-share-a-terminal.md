# Bug 140: isolated handlers shared a pseudo-terminal, and seals held other inputs' answers

**Found by** an independent model tester of workers, values and aggregates.

**How it showed.** A hook started a checker on a pseudo-terminal, as `pexpect` does. The worker started without complaint, and 136 of
200 complete seals held the answer to another input.

**Cause.** `worker/inherited.py` listed what to cut: pipes, sockets and read-write files. A character device was on no list, so it was shared.

**Fix.** It now lists what is safe: one-way files, folders, datagram sockets, the five devices with no state, and the writing ends of queues.
All else is cut, standard input too. A hook that leaves such a thing open is refused at the start, by name. Descriptors are compared by number as
well as inode, since all terminals' masters have one inode. A folder gets a position of its own, and the C library's generators are seeded afresh.

**Not fixed, and why no fix is possible.** A random generator that another native library keeps for itself is still copied. Its state is some bytes of native memory
that were drawn at random before the fork. So is a key, or the seed of a hash table, which every process must keep. The two differ only in later use, so the
worker can neither seed nor refuse the first without breaking the second. Not to fork would break the promise that handlers share what the hooks loaded.
Nor can it refuse at the start: a generator has no descriptor or type to know it by, so that would refuse every native library.
The manual says to seed it with `task.seed`, and `tests/known/test_140_native_generator.py` shows it.

**Tests.** The first three in `tests/worker/test_sharing.py`.

**Cost.** A hook that leaves a device or an `eventfd` open must now say `per_process`, even if no handler uses it.
