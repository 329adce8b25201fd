# A job's last round

**Problem.** Found by reading (bug 1307). A round's key is its job's id and 32 bits, and a receipt is the round's number below the refusals' codes. At 10,000 rounds a second a job uses those up in five days.
Nothing checked. Round 4,294,967,040 would have had the receipt `handler_error`, and 256 rounds later its key would have been the next job's.

**Options.** Wider numbers change the worker protocol, tickets, contributor lists and every stored key. Numbers that wrap break "numbered from 1 without gaps". A limit costs one comparison, and a new job is a cheap cure.

**Rule.** `limits.ROUNDS` is checked where a number is given out: a submit, a batch in columns, and a job's room to open. The error is `JobClosed`, since `map` waits out `Overloaded` for ever. Keys that have rounds are still found, and queued inputs still run.

**Signed conversions.** A search of the source for signed 32-bit types found none that holds a round. `tests/operations/test_last_rounds.py` takes real jobs across 2^31 and up to the limit, through workers, history, HTTP, a backup and a restore.
It found one more fault: the check of a backup kept a byte for each round that a job had ever had, so 10 GB for those three, whose old seals were gone. It now lists the seals that are there.
