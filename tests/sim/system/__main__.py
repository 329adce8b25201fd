"""`python -m tests.sim.system FIRST [LAST]` runs a range of seeds, or tells the story of one."""

import argparse
import multiprocessing
import os
import re
import sys
import time
import traceback
from collections import Counter, defaultdict
from functools import partial
from itertools import takewhile

from tests.sim.system.faults import MIXES, OTHER_MIXES
from tests.sim.system.promises import Broken
from tests.sim.system.workloads import WORKLOADS
from tests.sim.system.world import simulate


def kind_of(promise, text):
    """The words before a finding's colon or first figure."""
    return f"promise {promise}: {re.split(r'[:(0-9]', text)[0].strip()}"


def attempt(seed, ends, **choices):
    """The seed, a text for each kind of failure in it, and its tally."""
    if time.monotonic() > ends:
        return None
    started = time.process_time()
    try:
        tally = simulate(seed, **choices).tally
    except Broken as broken:
        headlines = {
            kind_of(promise, text): text.splitlines()[0] for promise, text in reversed(broken.findings)
        }
        return seed, headlines, Counter()
    except Exception as error:
        return seed, {type(error).__name__: traceback.format_exc(limit=-3)}, Counter()
    return seed, {}, tally + Counter(cpu_s=time.process_time() - started)


def tell(seed, **choices):
    """Print one seed's faults as they strike, and then every finding in full."""
    try:
        print(dict(simulate(seed, verbose=True, **choices).tally))
    except Broken as broken:
        explained = set()  # one round's findings share an explanation
        for promise, text in broken.findings:
            headline, _, explanation = text.partition("\n")
            print(f"promise {promise}: {headline if explanation in explained else text}")
            explained.add(explanation)
        return 1
    return 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("last", type=int, nargs="?")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--seconds", type=float, default=float("inf"), help="stop early after this long")
    parser.add_argument("--workload", choices=WORKLOADS, help="in place of each seed's own")
    parser.add_argument("--faults", nargs="+", default=(), metavar="KIND", help="likewise")
    parser.add_argument(
        "--mix", choices=sorted({*MIXES, *OTHER_MIXES}), help="of faults, from which each seed draws its own"
    )
    parser.add_argument(
        "--trace",
        type=int,
        nargs=2,
        metavar=("JOB", "ROUND"),
        help="with one seed: follow this round's seats",
    )
    options = parser.parse_args()
    choices = {"workload": options.workload, "only": options.faults, "mix": options.mix}
    if options.last is None:
        return tell(options.first, trace=options.trace, **choices)
    ends, failed, total = time.monotonic() + options.seconds, [], Counter()
    kinds = defaultdict(list)
    seeds = range(options.first, options.last + 1)
    with multiprocessing.Pool(options.processes) as pool:
        for seed, failures, tally in takewhile(
            bool, pool.imap(partial(attempt, ends=ends, **choices), seeds)
        ):
            total += tally
            failed += [seed] * bool(failures)
            for kind, failure in failures.items():
                kinds[kind].append(seed)
                print(f"seed {seed}: {failure}", flush=True)
        pool.close()
        pool.join()  # so that each run removes its files
    print(", ".join(f"{name} {count:.0f}" for name, count in sorted(total.items())))
    for kind, found in sorted(kinds.items(), key=lambda item: -len(item[1])):
        print(f"{len(found)} seeds: {kind}: {found[:12]}")
    print(f"ran seeds {options.first} to {seed}; {len(failed)} failed: {failed[:50]}")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
