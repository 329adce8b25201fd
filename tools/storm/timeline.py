"""Shows where a run's answer times went, second by second, from the meter's records.

Run `python tools/storm/timeline.py FOLDER [FROM_S TO_S STEP_S]`. Rounds are grouped by when they started.
"""

import click
import numpy as np
from accounts import Accounts

GOAL_S = 0.915


def describe(accounts, begin, end, step_s, by_shard):
    held, took, shard, sent, results, news, _, delivery = accounts._rounds(begin, end).T
    spans = (held - took - begin) // step_s
    yield f"{(took > GOAL_S).sum()} of {len(took)} over the goal"
    yield "start over p50/most | results news delivery, each p50/p95"
    for span in np.unique(spans):
        for each in np.unique(shard) if by_shard else [None]:
            picked = (spans == span) & (each is None or shard == each)
            if over := (took[picked] > GOAL_S).sum() or not by_shard:
                parts = (_levels(column[picked], 95) for column in (results, news, delivery))
                name = f"{begin + span * step_s:g}" + (f":{each:g}" if by_shard else "")
                late = f" sent {sent[picked].max() * 1000:.0f}" * bool(sent[picked].any())
                yield f"{name} {(took[picked] > GOAL_S).sum()} {_levels(took[picked], 100)}|{' '.join(parts)}{late}"


def _levels(seconds, upper):
    return "{:.0f}/{:.0f}".format(*np.percentile(seconds, [50, upper]) * 1000)


@click.command()
@click.argument("folder")
@click.argument("span", nargs=-1, type=float)
@click.option("--by-shard", is_flag=True, help="And only where some round missed the goal.")
def main(folder, span, by_shard):
    accounts = Accounts(folder)
    print(*describe(accounts, *(span or (0, accounts.duration_s, 2)), by_shard), sep="\n")


if __name__ == "__main__":
    main()
