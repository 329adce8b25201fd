# Bug 550: a search for garbage deposed a leader with many open rounds

**Found by** the project's own measurements. An independent model reviewer of the checks found that its test also failed CI by chance.

**How it showed.** A leader that had held tens of thousands of rounds with failed or lost seats for an hour searched its whole heap. With 16,384 seat tables, that takes about 0.2 s.

**Cause.** The collector took any heap that had doubled for a leak, though the open rounds explained it.

**Fix.** The mark for a whole search now rises with the open rounds. A heap that is twice what they explain, for an hour, is still searched, since that is a leak.

The test of a search's length bounded processor time under AddressSanitizer, beside fifteen other tests, and took the best of three. It now takes one search, on quiet cores, against the same bound. Another, which the sanitizer runs too, bounds the objects that each round adds.

**Tests.** The last in `tests/node/test_garbage.py`, and `tests/node/test_collections.py`. No cluster was run for the hour.

**Cost.** Old cycles may wait longer while many rounds are open: at most twice those rounds' memory.
