"""Several seats for one worker, weights, stored values, and workers of the release before."""

from collections import Counter

import payloads
from check_seals import FAILURES, story
from record import grouped


def several_seats(rec):
    for (j, r), s in rec.seals.items():
        if (rec.fixed(j, "seats_per_worker") or 1) == 1:
            continue
        runs = rec.of_round[j, r]
        seats = Counter(worker for worker, origin, _ in s["rows"] if origin == r)
        rec.counts["workers with several seats"] += sum(count > 1 for count in seats.values())
        seeds = {(run["s"], run["seed"]) for run in runs}
        if not len(seeds) == len(dict(seeds)) == len({seed for _, seed in seeds}):
            rec.flag("M2 not one seed for each seat", s["end"], s, sorted(seeds))
        for first, *more in grouped(runs, "w", "s").values():
            if first["how"] in FAILURES and more:
                rec.flag("M3 a failed seat went to the same worker", s["end"], s, story(rec, s))


def weighted_votes(rec):
    for (j, _), s in rec.seals.items():
        if rec.jobs[j]["conduct"].get("kind") == "ballots" and s["closed_by"] in ("quorum", "decided"):
            rec.counts["weighted votes"] += 1
            lead = abs(s["value"][0] - s["value"][1])
            if s["owed"] and lead < payloads.HEAVIEST * s["owed"] + 0.01:
                rec.flag("K2 a weighted vote closed while it could turn", s["end"], s, story(rec, s))


def stored_values(rec):
    for s in rec.seals.values():
        rec.counts["stored results read back"] += s.get("stored", 0)
        if s.get("damaged"):
            rec.flag("V1 a stored value is missing or damaged", s["end"], s["damaged"], s)
    for run in rec.runs.values():
        rec.counts["tasks with stored inputs"] += run.get("has_stored", False)
        is_large = rec.jobs[run["j"]]["conduct"].get("state", 0) > payloads.STATE_BYTES
        rec.counts["tasks that resumed a stored state"] += bool(is_large and run["saved"])


def old_workers(rec):
    old = {run["w"] for run in rec.runs.values() if run.get("old")}
    counted = Counter(
        (j, origin, worker)
        for (j, _), s in rec.seals.items()
        for worker, origin, _ in s["rows"] or []
        if worker in old
    )
    rec.counts["contributions of old workers"] = counted.total()
    for (j, origin, worker), count in counted.items():
        if count > 1:
            rec.flag("U2 an old worker counts for several seats", rec.seals[j, origin]["end"], j, worker)
    for run in rec.runs.values():
        if run.get("old") and (rec.jobs[run["j"]].get("source") or run["has_stored"]):
            rec.flag("U1 an old worker got a task that it cannot read", run["t"], run)
    if rec.options.get("old") and not counted:
        rec.flag("U3 no old worker counted", rec.until)


CHECKS = [several_seats, weighted_votes, stored_values, old_workers]
