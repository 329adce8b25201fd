# Bug 145: `verify` passed edited values, and failed sound exports

Found by three independent model testers: of workers, of the operator's tools, and of files and reports.

**Edits.** A histogram's edges and the levels of quantiles are only in the line's `aggregate`, which no digest covered. Kept values could also be
changed in any way that left the result alone, `true` passed for `1`, and fields could be added. A seal now holds a hash of its aggregate and, with
`keep_values`, of its values. `digest_of` leaves the new fields out where they are unset, so old seals keep their digests.

**Names.** A contributor's name was covered only where the result named it. A seal now holds a hash of all of them, in the list's order.
A name that reads as its id gets no exception, or that would be a way to edit it. So names must last as long as their lists, which bug 139's fix sees to.

**Over 256 contributors.** Hashing every round's names took 13% of the leaders' time in the storm, which then sealed late: see [bug 239](bug-239-storm-costs-more.md). So at first
larger rounds had no such hash. Now the leader makes an 8-byte mark of each id and name once, keeps the marks in a table of arrays, and hashes a round's marks.
To find another name with a given mark takes about 2^64 tries. A hash made at export would prove nothing, since the seal's digest would not cover it.

**Sound exports.** A TopK's ties go by bytes, and JSON drops a NaN's sign. The export now has the exact values in `kept`. In an older export, ties
may fall either way if some value has a NaN. Writing `-nan` was rejected, as it would still lose payloads. A round can also close as `exhausted` with
unknown seats that have no attempt left, which `verify` forbade.

**Test:** `tests/client/test_exports.py`, which edits every field of a line in turn, and `tests/rounds/test_name_marks.py`.

**Cost:** about 55 bytes a seal, and the leader looks up each contributor's name. With `keep_values` it is about 85, the leader hashes the values, and an export holds them twice.
A large round costs the leader a 25th of what looking up its names did (about 55 ns a seat against 1,500, on a busy host), and 2 µs for each name every five minutes. The storm was not run again.

**Limits.** An older seal cannot gain a hash, so `verify` says how many it saw.
