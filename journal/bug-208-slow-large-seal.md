# Bug 208: a legal large seal could never be read over HTTP

**Found by** an independent model tester of the clients.

A `Collect` of 58 MB of small dicts took longer to render than the 40 s that a request has, so every read was a 503 and the stream could not pass it. Rendering now has 15 minutes of its own, and a stream sends comments meanwhile. A request that is dropped still ends its child at once.

It still took minutes, as each item became a Python object and was then walked twice. `as_json` in `aggregates/_encoded.c` now writes a kept value's JSON straight from its bytes, and the text is the same.
Only NumPy arrays, huge integers, `Scored`, `Weighted`, and dicts that look like tags or repeat a key are left to Python, so millions of those are as slow as before.

**Tests.** `test_a_large_seal_may_take_longer_to_render_than_a_request_has`, and those of JSON in `tests/aggregates/test_encoded.py`.

**Cost.** Such a read holds one of a node's two places for large seals for longer.
