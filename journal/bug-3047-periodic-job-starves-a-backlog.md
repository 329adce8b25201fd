# Bugs 3047 and 3048: a backlog did not get its priority or its share

**Found by** an independent model tester, on 0.8.0.

## 3047: beside a periodic job

**How it showed.** A backlog of priority 5 got 1% of the tasks beside a periodic job of priority 0 on its shard. It now gets 95%.

**Cause.** Admission held an input behind all of its shard's waiting seats, whatever their rank, and periodic seats wait without admission. On another shard those were not seen,
but the backlog kept so few seats at gateways that most slots came free where it had none.

**Fix.** Periodic seats are no part of a shard's demand. They reach admission as gateways' claims, as another shard's do, so only a higher priority holds an input back.
Beside such a claim, a job with time to spare keeps up to a seat for each worker at gateways. Their queue then puts both jobs in one order.

Counting only the seats that rank ahead was the tester's idea. A leader does not know gateways' virtual clocks, and that would have left the second cause.

**Cost.** Such a backlog's rounds take about one task longer. A job with no time to spare still starts a round only when others have had as many slots, so from reading it may get only about half, whatever its priority. That was not run.

## 3048: with waves

**How it showed.** With `fanout=32, wave=4` and judges that agree, a job got 232 tasks to an equal job's 1,852.

**Cause.** A job was charged its whole fan-out as each round started.

**Fix.** It pays for its first wave, or for as many seats as there are workers for, and for each further wave when that is logged. Charging all and refunding at the seal would still have starved it for a round's time, and a new leader would refund what it never charged.

The script then gave 704 tasks to 716, but half of the slots idled while such a round gathered slots for its whole fan-out. So one with time to spare now waits only for its first wave's.

**Cost.** A round with waves and a tight deadline still waits for all of them.

**Tests.** `tests/seats/test_one_order.py`, with both jobs on one shard and on two.
