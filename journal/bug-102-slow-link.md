# Bug 102: a slow link passed for missing data

**Found by** two independent model testers, of recovery and of networks.

**How it showed.** Behind 10 to 16 Mbit/s, history and snapshots never arrived. `status` advised `recover`, which gave up 22 of 30 seals that both peers held.

**Cause.** A reply to `Copy` had 1 s, a peer's disk had 0.5 s, and either timeout looked like a peer with nothing. Both peers were asked for the same megabyte.
A snapshot's transfer was dropped after 0.3 s without an answer to a beat, which waited behind the chunks, and its window was sent again as often.

**Fix.** A reply says what its replica has and what it surely lacks. Anything else is unknown, as is a number that its log or a damaged file may yet give.
`replica/history/healing.py` asks one peer at a time until its link closes, and gives up a gap only when each peer lacks it or is named as gone.
A transfer sends a chunk again only once the follower shows that it was lost. It resumes by the snapshot's checksum, even in another term, since a leader that needs the slow
follower for its quorum is deposed meanwhile.

The same kind: a damaged history file was deleted at once if the disk had no room for two. It now stays until one peer shows that it has everything.

**Test.** `tests/consensus/test_slow_links.py`, and the slow peer and the tight disk in `tests/replica/test_healing.py`.

**Cost.** A peer whose disk fails for good must be stopped before a gap can be given up. A leader holds a snapshot for a silent follower for 30 s.

## Two more ways, found by reading

**A slow follower never caught up beside deletions.** Each purge cut the log past the snapshot that was on its way, so the follower needed another.
Putting off the purge would break the promise that deleted data leaves the disk in 4 minutes. So the leader holds the entries in memory (`Log.hold`).
If some were already only on disk, the first snapshot is wasted and the second is enough. It costs the leader up to the snapshot's size plus 128 MiB of memory.
The tests are in `tests/consensus/test_slow_links.py`.

**A second damaged history file cost the first.** There was one place for such a file, and the smaller of two was deleted. Now each is kept and salvaged.
Only a file that is known to hold nothing is deleted. It costs disk until the gaps are filled. The test is `tests/storage/test_repeated_damage.py`.
