# Bug 3056: seats piled up behind a hung call, and then passed the rate

**Found by** an independent model tester, on 0.8.0, where 100 tasks started in a second at `rate=40`. Just before this fix the script showed 51, and after it 44, as its control does.

**Cause.** A round pays for its seats as it opens. A seat that only a hung worker could take then waits at its gateway, which knows no rate, and all such seats start when the call ends.

**A wrong guess.** The script's own case would not show on the bench, since admission already holds back rounds that need the hung worker. Rounds that do not need it, but stay open, still piled up: 78 tasks in a second.

**Fix.** A job with a rate starts no round while a round's seats, or a tenth of a second's, wait at gateways.

| Option | Why not |
| --- | --- |
| Pace waiting seats at the gateway | Each would allow the whole rate, beside new rounds. With only its share, it would never catch up. |
| Take such seats back and hold them at the leader | They would be dealt and taken back again for as long as the call hung, paying each time. |

**Cost.** Such a job slows down while a worker hangs, if its rounds have a seat for every worker and stay open for it.

**What is left.** A periodic job keeps its schedule, so its seats can still pile up behind a hung call.

**Test.** `test_seats_do_not_pile_up_behind_a_hung_call_and_then_pass_the_rate` in `tests/seats/test_one_order.py`.
