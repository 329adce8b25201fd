# Bug 205: on a narrow uplink the client sent each large call four times

**Found by** an independent model tester of the clients.

At 2 Mbit/s, `submit` gave up on a healthy cluster. A front beat only once a whole call was in, so the client took its own upload for silence and moved the call. The front now also beats while parts of a frame keep coming. It stops 0.5 s after the last part, so a call still leaves a way that is cut in one direction.

`map` begins with batches of 128 KiB, and sizes them to take about a second.

**Test.** `test_a_large_call_goes_up_a_narrow_way_once`.

**Cost.** Three more batches before those of large inputs reach 1 MiB. One input that needs longer than the timeout to go up still times out.
