"""Holds worker connections, judges their liveness and fills seats. Stores nothing.

A busy one puts off whatever can close no round:

- lanes.py: Results of a wide round that is far from its quorum, and late work. The wait: their job's
  **lane**, at every fifth tick.
- seating/news.py: News that a wide round has lost a few workers. A seat that is owed again never waits. The
  wait: at most 0.1 s if the round may soon close, or else 1 s.
- seating/recounts.py: A count of workers, while all have slots to spare. The wait: 0.1 s.
- intake.py: A relay's crowd of workers, once a step has greeted about 700. The wait: its turn, behind
  relays that have just switched.
- seating/assignments.py: The seats that returning workers bring, but not their results. The wait: 0.15 s, so
  that each round is described once.
"""
