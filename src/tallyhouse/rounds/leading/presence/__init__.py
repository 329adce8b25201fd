"""Who is alive: a leader's gateways, the workers behind them, and how far it can trust what it has heard.

A gateway is lost when its link closes, when a majority has not heard its whole node for 0.2 s, or after 1.5 s
of silence. One that is starved says that it is slow, and so is not silent.

hearing.py keeps one clock of patience for all of a leader's rounds. What it does, and when:

- Waits, and then catches up: A gateway lags, most of its relays are behind together, or a worker that has
  reached it has yet to send its inventory.
- Waits for a grace, and for three at most in a row: A gateway has just been lost, or a worker has given up on
  its welcome.
- Stands still: Most nodes take no workers, the leader is frozen or has no majority, or a node with two or
  more workers hears none of them.
- Stands still, for a patience of 3 s or more: A gateway hears three workers, and a tenth of them, late. This
  does not lengthen the wait after a closed connection.

`timers.py` asserts that each of a worker's ways back fits in 3 s, even if the next node that it tries is
frozen too.
"""
