"""Tries every ordered choice of two faults on a round with two seats, and checks how the round seals.

    python -m tests.search run --scene waiting    one scene; --stride 7 tries a seventh of its cases
    python -m tests.search replay waiting kill-gateway-a@0.5 kill-node-b@4    one case, with its trace

A run that fails prints the first failure's trace, and then a replay command for each set of faults that
fails.

A case has the real cores of a shard, three gateways, two or three workers and perhaps a relay, on a made-up
clock. Each message takes 10 ms, and an election 0.3 s. The search judges only seals. It does not run
consensus, sockets or TLS.

The round needs every live worker's answer. One worker answers at once, and the other, the **subject**, is
slow. If the subject's seat ever leaves the base, the round seals without it.

The scenes, and when their faults strike:

- `dealing`: while the seats and tasks are on their way.
- `running`: while the task runs, under a deadline of 10 s. Other scenes have 60 s.
- `unlucky`: while the task runs. Each dialer pauses for as long as it may, and picks a frozen node if it can.
- `answering`: while the result is on its way.
- `bulky`: while six results of 1 MiB wait for a slow log.
- `waiting`: while the seat waits for the subject's only slot.
- `spare`: as the seats are dealt, just before a third worker joins.
- `killed`, `frozen`: before and after the subject dies. Its seat must leave the base.

Each scene has a twin, such as `relayed-dealing`, in which the subject has a relay.

`tests/search/faults.py` names the faults, which strike gateways, nodes, relays, workers, connections and the
leader. The first strikes at one of its scene's points in time. The next strikes at a later point, or up to 3
s afterwards.

Verdicts:

- `passed`: Each seal's base has a seat for every live worker, and came in time. It passes.
- `excused`: A seat left the base after the worker's own trouble had kept it away for over 2.7 s. It passes.
- `moot`: The last fault had nothing to strike, or the round had sealed. It passes.
- `dropped`: A live worker's seat left the base though it was back within 3 s. It fails.
- `stranded`: It left the base after the coordinator's faults had kept the worker away for over 3 s. It fails.
- `stuck`: The round was still open 6 s after the last fault and the last task had ended, or longer by its
  patience for a dead worker. It fails.
- `crashed`: A core raised an exception. It fails.

When you mend a failure, add its case to `HARD_CASES` in `tests/search/test_search.py`.
"""

import argparse
import os
import sys
import time
from collections import Counter, defaultdict
from functools import partial
from multiprocessing import Pool

from tests.search.case import Case, Strike
from tests.search.scenes import SCENES
from tests.search.search import search


def replay(arguments):
    verdict, trace = Case(arguments.scene, tuple(arguments.strikes)).explain()
    print(trace)
    return verdict.is_failure


def run(arguments):
    began, kinds, failures = time.monotonic(), Counter(), []
    with Pool(arguments.processes) as pool:
        judge_all = partial(pool.imap, chunksize=8)
        for case, verdict in search(arguments.scene or SCENES, arguments.depth, judge_all, arguments.stride):
            kinds[verdict.kind] += 1
            if verdict.is_failure:
                failures.append((case, verdict))
    if failures:
        print(failures[0][0].explain()[1], end="\n\n")
        print_classes(failures)
    counts = ", ".join(f"{count} {kind}" for kind, count in kinds.most_common())
    print(f"{kinds.total()} cases in {time.monotonic() - began:.0f} s: {counts}")
    return bool(failures)


def print_classes(failures):
    """One case for each scene, verdict and set of faults. Larger sets are counted with their subsets."""
    classes = defaultdict(list)
    for case, verdict in failures:
        faults, where = frozenset(strike.fault for strike in case.strikes), (case.scene, verdict.kind)
        smaller = (known for place, known in classes if place == where and known <= faults)
        classes[where, next(smaller, faults)].append(case)
    for ((_, kind), _), cases in sorted(classes.items(), key=lambda item: item[0][0]):
        print(f"{len(cases):5} {kind:9} {cases[0].command}")


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.search", description=__doc__)
    commands = parser.add_subparsers(required=True)
    every = commands.add_parser("run", help="try every case, and list those that fail")
    every.add_argument("--depth", type=int, default=2, help="the most faults in a case")
    every.add_argument("--scene", action="append", choices=SCENES, help="only this one; may be repeated")
    every.add_argument("--stride", type=int, default=1, help="try one in so many of the deepest cases")
    every.add_argument("--processes", type=int, default=os.cpu_count())
    every.set_defaults(command=run)
    one = commands.add_parser("replay", help="print the trace of one case")
    one.add_argument("scene", choices=SCENES)
    one.add_argument("strikes", nargs="*", type=Strike.parse, metavar="FAULT@SECONDS")
    one.set_defaults(command=replay)
    arguments = parser.parse_args()
    return arguments.command(arguments)


if __name__ == "__main__":
    sys.exit(main())
