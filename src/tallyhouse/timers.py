"""The timers of promise 4: how long a live worker may take to find its way back, and how long its seats wait.

A round's **patience** is for any silence: that of a worker, a link, a relay or a machine. A **grace** is
the part of it in which a worker that has lost its gateway or relay dials another. Every way back must fit
inside the longest grace, or a round could close without a worker that did nothing wrong. The assertions at
the end hold that budget.

A worker is **stranded** if its node or gateway was lost, or its relay's link closed. Its seats stay in the
base for the longest grace, however short the patience.
"""

# Signs of life.
BEAT_S = 0.25  # a worker sends some frame at least this often
GATEWAY_BEAT_S = 0.9  # and its gateway or relay this often
GATEWAY_SILENT_S = 1.5  # after which the worker leaves
MOST_RESENDS = 3  # or once TCP has sent the same bytes again so often, which takes about as long
UNHEARD_S = 0.42  # between a worker's frames, as when TCP has had to resend a beat

# A worker's way back. Each pause counts from the start of the attempt before it.
CONNECT_S = 0.45  # for TCP alone: a new attempt beats the kernel's ever slower retries
RELAY_PATIENCE_S = 0.4  # for a relay's welcome, when nothing shows that the relay is serving
FIRST_PATIENCE_S = 0.9  # for TLS and a node's welcome. A frozen node accepts TCP and then says nothing,
MOST_PATIENCE_S = 1.8  # but so does a crowded one, so this grows once every node has failed
LEAST_PATIENCE_S = 0.4  # so a connection that closes sooner was not given up for want of a welcome
FIRST_PAUSE_S = 0.3  # at most, before the next attempt, so that a crowd's handshakes are spread out
BROKEN_PAUSE_S = 0.1  # the same after a connection was lost, so that even a round of 2 s waits long enough
MOST_PAUSE_S = 0.6
MOST_BAD_NODES = 2  # of five, that may be frozen while the cluster serves. They share the patience above.
# From five nodes, any number may be dead. So a dial has this long to itself, and all the other nodes are
# dialled beside it in the rest of the first patience.
ALONE_S = 0.6
GREETING_S = 0.2  # for a healthy node to be reached

# How long seats wait.
LONGEST_GRACE_S = 3.0
ANSWER_S = 2.0  # of a round's deadline, that a grace leaves for the answer
RECONNECT_S = 0.75  # for a worker whose own connection has closed to be back at its node
LEAVE_FROZEN_S = GATEWAY_SILENT_S + BROKEN_PAUSE_S + GREETING_S  # and one whose node froze, at the next
SEARCH_S = 4 * MOST_PATIENCE_S  # more after a forced recovery, when most of the nodes that it tries are dead


def default_patience_s(deadline: float, is_only_chance: bool) -> float:
    """A quarter of the deadline, and at least every way back.

    A periodic job that asks to carry its late work must keep its beat, so it leaves time to answer.
    """
    patience = min(60.0, max(LONGEST_GRACE_S, deadline / 4))
    return patience if is_only_chance else affordable_s(patience, deadline)


def affordable_s(wait_s: float, deadline: float) -> float:
    """As much of a wait as leaves time to answer. A round can always spare a tenth of its deadline."""
    return min(wait_s, max(deadline / 10, deadline - ANSWER_S))


def grace_s(patience: float) -> float:
    return min(LONGEST_GRACE_S, patience)


def is_worth_logging(patience: float) -> bool:
    """A brief patience is not: a new leader starts it again."""
    return patience > RECONNECT_S


_WAYS_BACK_S = {
    "its node froze, and so has the next": GATEWAY_SILENT_S + FIRST_PAUSE_S + FIRST_PATIENCE_S,
    "its relay froze, and so have nodes": GATEWAY_SILENT_S + RELAY_PATIENCE_S + FIRST_PATIENCE_S,
    "it was sent away, and nodes are frozen": FIRST_PAUSE_S + RELAY_PATIENCE_S + 2 * FIRST_PATIENCE_S,
    "an outage has ended, and nodes are frozen": MOST_PAUSE_S + RELAY_PATIENCE_S + MOST_PATIENCE_S,
}
for _way, _takes_s in _WAYS_BACK_S.items():
    assert _takes_s + GREETING_S <= LONGEST_GRACE_S + 1e-9, f"a worker is not back in time when {_way}"
assert CONNECT_S <= FIRST_PATIENCE_S / MOST_BAD_NODES, (
    "a node that is off must cost no more than a frozen one"
)
assert LEAST_PATIENCE_S < FIRST_PATIENCE_S / MOST_BAD_NODES
assert MOST_PAUSE_S <= MOST_PATIENCE_S / MOST_BAD_NODES, "and so must one that refuses"
assert FIRST_PAUSE_S + GREETING_S <= RECONNECT_S, "a worker whose connection broke is back at its node"
assert default_patience_s(ANSWER_S, False) / 2 >= BROKEN_PAUSE_S, "and has knocked within the least patience"
assert GATEWAY_BEAT_S + BEAT_S < GATEWAY_SILENT_S, "a worker does not leave a gateway that is on time"
