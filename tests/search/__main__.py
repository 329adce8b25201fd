"""The exhaustive search of small cases: see docs/search.md."""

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
