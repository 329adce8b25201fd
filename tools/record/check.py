"""Checks a record against the promises. It prints each kind of breach with examples, and exits 1 on any."""

import argparse
import gc
import sys
from collections import Counter
from pathlib import Path

import check_calls
import check_closing
import check_cluster
import check_features
import check_seals
import check_seats
import check_stages
from plants import PLANTS
from record import Record, read_events


def checked(folder, events):
    rec = Record(folder, events)
    for module in (
        check_seals,
        check_seats,
        check_closing,
        check_calls,
        check_stages,
        check_features,
        check_cluster,
    ):
        for check in module.CHECKS:
            check(rec)
    return rec


def report(rec, examples):
    faults = Counter(f"{f['kind']}:{f['reach']}".rstrip(":") for f in rec.faults)
    print("checked:", ", ".join(f"{count} {what}" for what, count in rec.counts.items()))
    print(f"{faults.total()} faults:", ", ".join(f"{count} {kind}" for kind, count in faults.items()))
    for what, cases in sorted(rec.breaches.items()):
        print(f"== {what}: {len(cases)}")
        for case in cases[:: max(1, len(cases) // examples)][:examples]:
            print("   ", case)


def count_missed(rec):
    """Plants each error alone. It must add a breach of its kind."""
    missed = 0
    for plant in PLANTS:
        verdict = "not in this record"
        if events := plant.into(rec.events):
            found = checked(rec.folder, events).breaches
            more = [what for what, cases in found.items() if len(cases) > len(rec.breaches.get(what, []))]
            verdict = "caught" if any(what.startswith(plant.breach) for what in more) else "MISSED"
            gc.collect()
        missed += verdict == "MISSED"
        print(f"{verdict}: {plant.breach}, in a {plant.kind} event", flush=True)
    return missed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--examples", type=int, default=2)
    parser.add_argument(
        "--plant", action="store_true", help="test the checker, and exit 1 if it misses an error"
    )
    options = parser.parse_args()
    gc.disable()
    events = read_events(options.out)
    if (restored := options.out / "restored").exists():
        events["restored"] = [read_events(restored) | {"begin": events["begin"]}]
    rec = checked(options.out, events)
    if options.plant:
        return count_missed(rec) > 0
    report(rec, options.examples)
    return bool(rec.breaches)


if __name__ == "__main__":
    sys.exit(main())
