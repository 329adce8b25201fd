# Bug 3033: a stream's reader skipped a seal

**Found by** an independent model tester of the clients.

**How it showed.** A reader was behind when its node was killed. It resumed with the last `id`, and got 1,499 of 1,500 seals. Two common JavaScript libraries did the same.

**Cause.** An event's `id:` line came before its `data:`, and those readers keep an id at once.

**Fix.** The id is the event's last line, and the manual says to resume from the last whole event.

**What is left.** A reader that keeps an id before the blank line can still be cut at exactly that one byte. An id in an event of its own would close that, but then no seal's event has its id, which programs read. It was not done.

**Cost.** None. **Test.** `tests/web/test_event_ids.py`.
