"""`python -m tests.sim.system.planted [NAME ...]` prints how many seeds catch each planted bug."""

import argparse
import multiprocessing
import os

from tests.sim.system.planted import BUGS


def is_caught(name, seed):
    return BUGS[name].is_caught(seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(BUGS), metavar="NAME")
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    options = parser.parse_args()
    with multiprocessing.Pool(options.processes) as pool:
        tries = {
            name: pool.starmap_async(is_caught, [(name, seed) for seed in range(options.seeds)], 1)
            for name in options.names
        }
        for name, caught in tries.items():
            print(f"{name}: {sum(caught.get())} of {options.seeds}", flush=True)


if __name__ == "__main__":
    main()
