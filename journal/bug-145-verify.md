# Bug 145: `verify` passed edited values, and failed sound exports

Found by three independent model testers: of workers, of the operator's tools, and of files and reports.

**Edits.** A histogram's edges and the levels of quantiles are only in the line's `aggregate`, which no digest covered. Kept values could also be
changed in any way that left the result alone, `true` passed for `1`, and fields could be added. A seal now holds a hash of its aggregate and, with
`keep_values`, of its values. `digest_of` leaves the new fields out where they are unset, so old seals keep their digests.

**Names.** A contributor's name was covered only where the result named it. A seal now holds a hash of all of them, in the list's order.
A name that reads as its id gets no exception, or that would be a way to edit it. So names must last as long as their lists, which bug 139's fix sees to.

**Only up to 256 contributors.** Hashing every round's names took 13% of the leaders' time in the storm, which then sealed late: see [bug 239](bug-239-storm-costs-more.md).
A larger round's names can still be edited, as `tests/known/test_145_many_names.py` shows. A table of hashed names in an array would cost less, and was not tried.

**Sound exports.** A TopK's ties go by bytes, and JSON drops a NaN's sign. The export now has the exact values in `kept`. In an older export, ties
may fall either way if some value has a NaN. Writing `-nan` was rejected, as it would still lose payloads. A round can also close as `exhausted` with
unknown seats that have no attempt left, which `verify` forbade.

**Test:** `tests/client/test_exports.py`, which edits every field of a line in turn.

**Cost:** about 55 bytes a seal, and the leader looks up each contributor's name. With `keep_values` it is about 85, the leader hashes the values, and an export holds them twice. Time was not measured.

**Limits.** An older seal cannot gain a hash, so `verify` says how many it saw.
