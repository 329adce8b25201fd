"""The protocol between a relay and a gateway. docs/relay.md says what a relay is for.

A link uses the workers' port and frame header. The relay numbers its workers from 1, and may use a number
again once it has sent LEAVE. A gateway says nothing to a number between LEAVE and the next WELCOME, and a
serial tells that WELCOME from one meant for the number's last owner.

A gateway takes a link's frames as if strictly in order. So a relay that switches sends its workers' JOINs,
their inventories and a STATE in one write, and waits for no answer.

Nothing on a link is sent for one worker, except when it joins, leaves or is told something rare. Each side's
regular frame (STATE, PULSE) promises when the next will come, so silence is judged against that promise
and a link with no work can be nearly quiet.

The gateway names a **spacing**, from its node's budget of packets. Each side writes at once while it has
credit, which grows by one write in each spacing and holds BURST_WRITES. Otherwise its frames wait for that.
"""

import struct

from msgspec import Struct

RELAY_PROTOCOL = 4  # 3 lacks CLOSED,
OLDEST_RELAY_PROTOCOL = 2  # and this DEPOSED too
ALPN = "tallyhouse-relay"  # offered in TLS, so that a crowded node can begin its handshake first

# From a relay.
LINK = 32  # LinkHello. It is answered as a worker's HELLO is, and MOVE and REJECT mean the same too.
JOIN = 33  # count is the worker's number; SERIAL, then its Hello
LEAVE = 34  # count is the worker's number; one byte: ENDED, EXCUSED or CLOSED
STATE = 35  # STATE_HEAD, then a WORKER_STATE for each number under count
ROWS = 36  # count SENT rows, then their blobs end to end. A blob row's word is its blob's length.
PING = 37  # empty: send a PULSE now
# From a gateway.
TELL = 48  # count is the worker's number; SERIAL, then one frame for that worker
OFFERS = 49  # count offers, each an OFFER_HEAD and its bytes; then TASK rows, with each worker's together
ANSWERS = 50  # ANSWER rows
PULSE = 51  # count is the link's spacing in milliseconds; PULSE_BODY. It ends each write.
DEPOSED = 52  # to a standby: a list of nodes that have just lost a shard's lead by their silence

SERIAL = struct.Struct("<I")
# When the verdicts were current, on the gateway's clock as the relay counts it on from pulses; the seconds to
# the next STATE at most; whether it has work.
STATE_HEAD = struct.Struct("<dfI")
# The worker's counts of tasks done and received, as from its JOIN; its silence in SILENCE_UNIT_S; flags.
WORKER_STATE = struct.Struct("<HHBB")
SENT = struct.Struct("<22sHQI")  # a worker's row (ticket, kind and word), then its number
NUMBER = struct.Struct("<I")  # the same alone
OFFER_HEAD = struct.Struct("<II")  # the bytes of the encoded Offer; the milliseconds to its round's deadline
TASK = struct.Struct("<HH22s")  # a worker's number, an offer's place in this frame, and the ticket
ANSWER = struct.Struct("<H16s")  # a worker's number, and a row of its OUTCOMES
# The gateway's clock; when, by that clock as the relay reads it, results must leave to be in time for one of
# the shards' ticks, or else NaN; how long results may gather; the seconds to the next PULSE at most; the
# bytes of all the bulky values that it has taken from this link.
PULSE_BODY = struct.Struct("<ddffQ")
BULKY_BYTES = 2048  # a longer value waits for room on the link

# Why a worker has left.
ENDED = b"\0"  # the relay saw its process end
EXCUSED = b"\1"  # the relay sent it away, or had stalled
CLOSED = b"\2"  # its connection closed, and it may be dead or reconnecting

# Flags. Without WELCOMED, the rest of a WORKER_STATE means nothing.
WELCOMED = 1
READY = 2  # it has answered its first welcome
LIVE = 4
DRAINING = 8
BACKLOGGED = 16  # it has yet to read its last tasks, and must be given no more
SILENCE_UNIT_S = 0.01

BUSY_PULSE_S = 0.06  # between a gateway's writes to a link with work in hand
IDLE_PULSE_S = 0.5
LONGEST_PROMISE_S = 1.0
MOST_SPACING_S = 0.2
# TCP acknowledges a gateway's write within 40 ms, in a packet of its own unless the relay's is going. So at
# this spacing or more, a relay answers each at the next tick, and otherwise writes a tick less often.
REPLY_SPACING_S = 0.075
BURST_WRITES = 3
BUSY_GATHER_S = 0.02  # when results may gather for this long, outcomes too may wait for other frames


class LinkHello(Struct, kw_only=True):
    protocol: int
    token: str  # needs the role `worker`. It lends workers nothing: each Hello has a token of its own.
    name: str
    standby_for: str = ""  # the node of its active link, unless it is moving or has none
