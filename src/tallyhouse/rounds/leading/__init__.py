"""What only a shard's leader holds. None of it is stored: a new leader rebuilds it from gateways' reports.

Start at `Leader.propose`, which makes one log entry in these steps:

    1. closing/verdicts.py     gives each new result its outcome
    2. presence/               finds which gateways lag or are lost, and so which reports to trust
    3. starting/overload.py    measures the shard's lag, and sets the rate at which rounds may start
    4. tending.py              labels the seats of open rounds (seating/), and then seals each round
                               (closing/) or deals its seats to gateways (seating/offers.py)
    5. starting/               starts periodic rounds, and those of submitted inputs

`Leader.applied` tells gateways and clients once that entry has committed.

docs/contributing/glossary.md defines the terms.
"""
