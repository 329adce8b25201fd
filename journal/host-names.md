# Host names

## The problem

A dial had 3 s for everything, and the system's resolver waits 5 s for a dead name server before it asks the next. So no link ever
opened. The reason was blank, because an exception with no text is still true in `error or "timed out"`.

## Options

These were weighed on paper, and the last was built. It has been tried only with a mock resolver.

| Option | Why not, or why |
| --- | --- |
| Look up outside the dial's time | Every reconnect would take 5 s, which is past a worker's grace. A relay gives a link up sooner than that. |
| Keep answers for a fixed time | A restarted pod has a new address, which would be missed for that long. |
| Always look up, but after 50 ms use the last answer | Chosen. A lookup is shared, and goes on when its caller gives up, so the next try has its answer. |

## A name that maps to loopback

Debian maps a machine's own name to 127.0.1.1. A warning alone would leave the default broken. Listening on every address whenever
a name maps to loopback would expose a cluster that was meant for one machine, and its nodes could collide on their ports. So a node does that only if
another node's name leads beyond loopback.
