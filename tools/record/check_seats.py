"""Seats: who must keep one in the base, further attempts, Retry and benching."""

import itertools
import math

from check_seals import (
    BEAT_S,
    FAILURES,
    NEWS_S,
    is_unasked,
    may_have_failed,
    patience_of,
    relay_outlasted,
    share,
    story,
)
from payloads import MIB, STATE_BYTES
from record import grouped

SEAT_TERMS = (
    "attempts", "quorum", "floor", "deadline", "patience", "wave", "panel", "task_timeout", "every", "late",
)  # fmt: skip


def steady_seals(rec, terms=SEAT_TERMS):
    """Those of rounds that ran to their ends on known terms, each with its job's definition and its tasks."""
    for j, seals in rec.seals_of.items():
        if all(len(rec.settings(j, name)) == 1 for name in terms):
            for s in seals:
                if not is_unasked(s) and s["closed_by"] != "cancelled":
                    yield s, rec.jobs[j]["spec"], rec.of_round[j, s["r"]]


def absences(rec, fleet):
    """What befell it, from when, and until when."""
    for e, then in itertools.pairwise([*rec.fleets.get(fleet, []), {"t": math.inf}]):
        if e["what"] in ("kill", "term", "pause"):
            yield e["what"], e["t"], then["t"] if e["what"] == "pause" else math.inf


def may_be_given_up(rec, fleet, s, spec):
    """Whether its workers were unheard for long enough, at some time in the round."""
    if fleet not in rec.fleets:  # a load's own workers
        return True
    patience, is_relayed = patience_of(spec), rec.fleets[fleet][0]["relayed"]
    waits = {"term": 0, "pause": patience, "kill": 0 if is_relayed else min(3, patience)}
    for what, a, b in absences(rec, fleet):
        back = b + (3 if rec.faults_in(a, b) else NEWS_S)
        if back > s["start"] and min(back, s["end"]) > a + waits[what] - BEAT_S:
            return True
    return is_relayed and relay_outlasted(rec, s, patience)


def may_be_benched(rec, worker, a, b, deadline=0):
    """Whether it may have had four strikes that reach this deadline, at some time from a to b."""
    if any(e["w"] == worker and e["t"] < b for e in rec.events["unreadable"]):
        return True
    slack, goods, strikes = 8 if rec.faults_in(a, b) else NEWS_S, [-math.inf], {}
    for run in rec.of_worker[worker]:
        s = rec.seals.get(key := (run["j"], run["r"]), {"end": math.inf, "start": 0, "deadline": math.inf})
        if run["how"] == "value":
            goods.append(run["end"])
        if run["how"] != "abstained" and may_have_failed(rec, run):
            strikes[key] = run["end"], max(run["end"], s["end"]) if run["how"] == "retry" else run["end"]
        elif s["deadline"] >= deadline and run["end"] > (due := s["start"] + s["deadline"]) - slack:
            strikes[key] = min(due, run["end"]), due + slack
    spans = itertools.pairwise([*sorted(goods), math.inf])
    return any(
        sum(first < min(y + slack, b) and x <= last for first, last in strikes.values()) >= 4
        for x, y in spans
        if x < b and a < y + slack
    )


def needs_new_workers(job):
    conduct = job["conduct"]
    has_stored = conduct.get("n", 0) > MIB or conduct.get("kind") == "put"
    return bool(job.get("source")) or has_stored or conduct.get("state", 0) > STATE_BYTES


def spare_workers(rec, s, spec, runs, seat=None):
    """Those that had no task of the round, and could surely have had this seat all the while."""
    seated = {run["w"] for run in runs}
    for fleet, (start, *_) in rec.fleets.items():
        if start["handler"] != spec["handler"] or may_be_given_up(rec, fleet, s, spec):
            continue
        if start.get("old") and needs_new_workers(rec.jobs[s["j"]]):
            continue
        for n in range(start["count"]):
            worker = f"{fleet}-{n}"
            has_joined = any(run["t"] < s["start"] for run in rec.of_worker[worker][:1])
            fits = not spec["panel"] or (seat is not None and n % 2 == (seat >= spec["panel"]["x"]))
            if not (has_joined and fits) or worker in seated:
                continue
            if not may_be_benched(rec, worker, s["start"], s["end"], s["deadline"]):
                yield worker


def base(rec):
    for s, spec, runs in steady_seals(rec):
        if spec["handler"] == "full":  # its workers have two versions
            continue
        fresh = {row[2] for row in s["rows"] if row[1] == s["r"]}
        last = [some[-1] for some in grouped(runs, "w").values()]
        held = {
            run["s"]
            for run in last
            if run["t"] < s["end"] - NEWS_S < run["end"] - NEWS_S
            and run["s"] not in fresh
            and not may_be_given_up(rec, run["fleet"], s, spec)
        }
        rec.counts["seats held at a seal"] += len(held)
        owed = {x["seat"] for x in s["seats"] if x["state"] == "owed"} if "seats" in s else held
        if (len(held) > s["owed"] or held - owed) and not spec["task_timeout"]:
            rec.flag("S12 S30 an awaited worker's seat is not owed", s["end"], s, story(rec, s))
        if not (s["silent"] or s["unoffered"]):
            continue
        rec.counts["seals that left seats out"] += 1
        pool = [events[0] for events in rec.fleets.values() if events[0]["handler"] == spec["handler"]]
        lost = [
            f
            for f in pool
            if may_be_given_up(rec, f["name"], s, spec)
            and not any(e["what"] == "gone" and e["t"] < s["start"] - 8 for e in rec.fleets[f["name"]])
        ]
        if s["silent"] > sum(f["count"] for f in lost):
            rec.flag("S12 S15 silent within the patience", s["end"], s, story(rec, s))
        seats = [x["seat"] for x in s.get("seats", []) if x["state"] == "unoffered"] or [None]
        for seat in seats if s["unoffered"] else ():
            if len(spare := list(spare_workers(rec, s, spec, runs, seat))) > s["owed"] - len(held):
                rec.flag("S5 S20 S29 unoffered beside a worker", s["end"], s, spare, story(rec, s))


def may_have_cost_attempts(rec, s, spec):
    """Whether a worker was killed or paused, or drained in a fault. It may then have had tasks unlogged."""
    pool = [name for name, events in rec.fleets.items() if events[0]["handler"] == spec["handler"]]
    return any(
        a < s["end"] and min(b, a + 6) > s["start"] - 1 and (what != "term" or rec.faults_in(a, a + 3))
        for fleet in pool
        for what, a, b in absences(rec, fleet)
    )


def attempts(rec):
    for s, spec, runs in steady_seals(rec):
        by_seat = grouped(runs, "s")
        is_calm = not (rec.faults_in(s["start"], s["end"]) or may_have_cost_attempts(rec, s, spec))
        failers = {seat: {x["w"] for x in some if x["how"] in FAILURES} for seat, some in by_seat.items()}
        for seat, some in by_seat.items():
            firsts = [theirs[0] for theirs in grouped(some, "w").values()]
            rec.counts["further attempts"] += len(firsts) - 1
            if len(failers[seat]) > spec["attempts"] and is_calm:
                rec.flag("S16 too many workers failed a seat", s["end"], s, story(rec, s))
            if is_calm and any(b["attempt"] <= a["attempt"] for a, b in itertools.pairwise(firsts)):
                rec.flag("W26 the attempt did not rise", s["end"], s, story(rec, s))
            for run in (run for run in some if run["how"] == "abstained" and is_calm):
                rec.counts["abstentions"] += 1
                if firsts[-1]["t"] > run["end"] + NEWS_S:
                    rec.flag("S18 offered again after an abstention", s["end"], s, story(rec, s))
        slack = 0 if spec["wave"] else s["fanout"] - share(spec["quorum"], s["fanout"])
        if slack or s["elapsed"] > 0.7 * s["deadline"] or may_have_cost_attempts(rec, s, spec):
            continue
        for seat in (x["seat"] for x in s.get("seats", []) if x["state"] == "failed"):
            rec.counts["seats that failed for good"] += 1
            used = {x["w"] for x in by_seat[seat] if spec["task_timeout"]} | failers[seat]
            is_final = len(used) >= spec["attempts"] or any(x["how"] == "abstained" for x in by_seat[seat])
            if not (is_final or s["closed_by"] == spec["close"] == "decided") and (
                spare := list(spare_workers(rec, s, spec, runs, seat))
            ):
                rec.flag("S16 S18 P7 a seat had attempts left", s["end"], s, seat, spare, story(rec, s))


def may_lack_budget(rec, j, t):
    limits = [budget["all"] for budget in rec.settings(j, "budget") if budget]
    return bool(limits) and sum(e["j"] == j and e["t"] < t for e in rec.events["step"]) >= min(limits)


def retries(rec):
    """A task that has spent runs again once the cluster has confirmed that, and said that budget is left."""
    paid_at = {e["v"]: e["t"] for e in rec.events["paid"]}
    for (j, _, r, _), runs in rec.of_task.items():
        for a, b in itertools.pairwise(runs):
            if a["how"] == "retry" and a["attempt"] == b["attempt"] and (j, r) in rec.seals:
                rec.counts["reruns after Retry"] += 1
                wait = b["t"] - a["end"] - rec.jobs[j]["conduct"].get("after", 0.05)
                was_away = any(x < b["t"] and a["end"] < y for _, x, y in absences(rec, a["fleet"]))
                is_early = wait < -0.01 or b["t"] < paid_at.get(a["v"], -math.inf) - NEWS_S
                if a["v"] in paid_at and (faults := rec.faults_in(a["end"], b["t"])):
                    wait = min(wait, b["t"] - max(fault["t"] for fault in faults))
                is_late = wait > 3 + NEWS_S and not was_away
                if is_early or (is_late and not (a["v"] in paid_at and may_lack_budget(rec, j, b["t"]))):
                    rec.flag("P6 a rerun came at the wrong time", b["t"], a, b)


def benching(rec):
    for e in rec.events["benched"]:
        rec.counts["sights of a benched worker"] += 1
        if not may_be_benched(rec, e["w"], e["t0"] - 2, e["t"]):
            rec.flag("S19 S21 benched without four strikes", e["t"], e)
    for j, seals in rec.seals_of.items():
        if rec.jobs[j]["conduct"].get("first", {}).get("fail") == 1 and len(seals) > 50:
            struck = [s for s in seals if s["failed"] and not rec.faults_in(s["start"] - 3, s["end"])]
            if len(struck) > 0.7 * len(seals):
                rec.flag("S19 a failing worker is not benched", seals[-1]["end"], j, len(struck), len(seals))


CHECKS = [base, attempts, retries, benching]
