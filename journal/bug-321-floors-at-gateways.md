# Bug 321: a gateway's matching of a panel ignored floors, zones and turns

**Found by** reading `gateway/seating/overlaps.py`, and shown by random fleets on the seats' bench.

**How it showed.** A periodic panel had just enough workers for its floors, some with several tags, and all busy when the round opened. In 12 of 30 fleets it sealed `short`.
And beside a contested tag, a plentiful tag's seats went to the same few workers of one zone in every round.

**Cause.** The leader's first deal puts floors first, but the seats that it deals afterwards wait beside those, and the gateway filled the earlier tag's. It also took workers in the order of their connections.

**Fix.** A round's terms name each tag's first seats, up to its floor, and the gateway matches those first. It takes workers in the order of the ring. None of 80 fleets is short now.

**Tests.** The last two of `tests/seats/test_overlapping_tags.py`.

**Cost.** `Terms` has one more field, and a contested panel takes one more pass over the ring.
