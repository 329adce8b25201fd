# Bug 3103: an object's record crashed every replica as it expired

**Found by** an independent model tester, before stored values were released.

**How it showed.** A job with `keep`, blobs and some text. Once `keep` had passed, every replica died of a decoding error a second or two after each start.

**Cause.** A large pack is judged without its bodies. Keys' records allowed for that, and objects' did not.

**Fix.** A record that needs its body to be judged has not expired until it has been read.

**Not done.** The tester also advised that an error in a sweep should raise an alarm and not end the replica.

**Test.** `test_every_record_can_be_judged_without_its_body_as_in_a_large_pack` in `tests/rounds/test_raised_keep.py`.
