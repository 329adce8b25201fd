# Bug 188: an HTTP stream goes silent while its node's front is frozen

**Found in** the manual, by a model reviewer who listed its caveats (c16). It is not fixed, because no change to a node can fix it.

A stream is one TCP connection, and its far end belongs to one machine. While that machine is frozen or cut off, nothing can be written to the connection, or close it: the other nodes hold neither the socket nor its TLS keys. So only the reader can leave, and a plain HTTP reader runs none of our code.

A reader that follows two nodes, and drops repeats by `id`, has each seal on time.

**Weighed and dropped.** Sending comments every 100 ms would let a reader that watches the time leave sooner. It would help no reader that follows today's manual, and cost every stream.
