# Bug 282: a slow call was stale for ever beside another driver

**Found by** an independent model tester of the clients. It came with the fix of bug 111, and was never released.

**How it showed.** One driver set the input, or cancelled, twice a second. Another's `set_input` or `submit` of 800 KB on 8 Mbit/s timed out after 30 uploads.

**Cause.** A stale call is made afresh, and each try was overtaken again.

**Fix.** After two stale tries a caller takes a turn (`replica/turns.py`). The leader then holds other clients' changes to that job until the call is done, or for twice its last try and a second.

**Weighed and dropped.** Letting such a call ignore stamps would let its late copy undo later calls again.

At first a turn held back no submit, so a slow `replace` still lost each race with a driver that kept replacing its key. A turn now names its keys, and other replaces of those are stale, so their callers queue for a turn too.
Holding them at the leader was tried first. That blocked their front's line, with the turn's own submit in it, and eight contending drivers took up to 20 s.
It begins once the job's earlier submits are answered, since a driver with no pause always has one on its way.

**Tests.** `test_a_call_that_is_slower_than_another_drivers_changes_gets_its_turn`, and the next in its file.

**Cost.** The call `TakeTurn`, within link protocol 4. Such a call is sent three times, and the job's other changes and replaces of its keys wait for the third, for 30 s at most if its driver dies then.
