"""`python -m tests.sim.system FIRST [LAST]` runs a range of seeds, or tells the story of one."""

import argparse
import multiprocessing
import os
import sys
import time
import traceback
from collections import Counter
from functools import partial
from itertools import takewhile

from tests.sim.system.crowded import Crowded
from tests.sim.system.moves import Moving
from tests.sim.system.world import World, simulate


def attempt(seed, ends, kind):
    if time.monotonic() > ends:
        return None
    started = time.process_time()
    try:
        tally = simulate(seed, kind=kind).tally
    except Exception:
        return seed, traceback.format_exc(limit=-3), Counter()
    return seed, "", tally + Counter(cpu_s=time.process_time() - started)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("last", type=int, nargs="?")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--seconds", type=float, default=float("inf"), help="stop early after this long")
    for flag, kind, text in (
        ("--crowded", Crowded, "few slots, and no fault on a gateway"),
        ("--moving", Moving, "the same, and gateways send workers away"),
    ):
        parser.add_argument(flag, dest="kind", action="store_const", const=kind, default=World, help=text)
    options = parser.parse_args()
    kind = options.kind
    if options.last is None:
        print(dict(simulate(options.first, verbose=True, kind=kind).tally))
        return 0
    ends, failed, total = time.monotonic() + options.seconds, [], Counter()
    seeds = range(options.first, options.last + 1)
    with multiprocessing.Pool(options.processes) as pool:
        for seed, failure, tally in takewhile(bool, pool.imap(partial(attempt, ends=ends, kind=kind), seeds)):
            total += tally
            if failure:
                failed.append(seed)
                print(f"seed {seed}: {failure}", flush=True)
        pool.close()
        pool.join()  # so that each run removes its files
    print(", ".join(f"{name} {count:.0f}" for name, count in sorted(total.items())))
    print(f"ran seeds {options.first} to {seed}; failed: {failed}")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
