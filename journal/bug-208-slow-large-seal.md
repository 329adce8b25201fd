# Bug 208: a legal large seal could never be read over HTTP

**Found by** an independent model tester of the clients.

A `Collect` of 58 MB of small dicts took longer to render than the 40 s that a request has, so every read was a 503 and the stream could not pass it. Rendering now has 15 minutes of its own, and a stream sends comments meanwhile. A request that is dropped still ends its child at once.

**Test.** `test_a_large_seal_may_take_longer_to_render_than_a_request_has`.

**Cost.** Such a read holds one of a node's two places for large seals for longer. Rendering is no quicker.
