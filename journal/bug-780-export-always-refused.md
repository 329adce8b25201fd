# Bug 780: an HTTP export within its limit was a 503 every time

**Found by** an independent model tester of the clients.

**How it showed.** Fifteen `float16` vectors take 7.5 MiB as stored, but over 96 MiB as JSON. An idle node answered "try again" to each request.

**Cause.** The bound on all requests' bytes together also refused a lone one.

**Fix.** A request counts for at most the whole bound, so such a reply goes when no other large one is held.

**Test.** `tests/web/test_reply_past_the_bound.py`.

**Cost.** A front may hold one reply that is larger than its bound. It had rendered that reply before refusing it anyway.
