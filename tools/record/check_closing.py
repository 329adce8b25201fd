"""When rounds close, what becomes of their tasks, and which round late work joins."""

import itertools

from check_seals import NEWS_S, UPLOAD_S, share, story
from check_seats import SEAT_TERMS, absences, steady_seals
from payloads import has_stored_results

TERMS = *SEAT_TERMS, "close", "late", "late_share", "version"


def is_calm(rec, runs, a, b):
    fleets = {run["fleet"] for run in runs}
    return not rec.faults_in(a, b) and not any(
        x < b and a < y + 1 for fleet in fleets for _, x, y in absences(rec, fleet)
    )


def news_s(rec, s):
    """From a handler's return until its result has arrived."""
    return UPLOAD_S if has_stored_results(rec.jobs[s["j"]]["conduct"]) else NEWS_S


def rules(rec):
    for s, spec, runs in steady_seals(rec, TERMS):
        if s.get("usable", False) == (s["status"] == "short"):
            rec.flag("R10 only a short round's value raises", s["end"], s)
        tags = (s["panel"] or {}).items()
        for tag, part in tags:
            fresh = sum(r == s["r"] and "xy"[seat >= spec["panel"]["x"]] == tag for _, r, seat in s["rows"])
            if (part["floor"], part["fresh"]) != (share(spec["floor"], part["seats"]), fresh):
                rec.flag("S25 a tag's counts", s["end"], s)
        if tags and any(part["fresh"] < part["floor"] for _, part in tags) != (s["status"] == "short"):
            rec.flag("S25 a panel's status", s["end"], s)
        if spec["close"] == "deadline" and s["elapsed"] < spec["deadline"] - 0.01:
            rec.flag("S9 closed before its deadline", s["end"], s)
        counted = [rec.of_task[s["j"], *row] for row in s["rows"] if row[1] == s["r"]]
        ends = sorted(min(x["end"] for x in some if x["how"] == "value") for some in counted if some)
        if spec["grace"] and s["owed"] and s["closed_by"] == "quorum":
            rec.counts["graces"] += 1
            if s["end"] < ends[s["quorum"] - 1] + spec["grace"] - 0.05:
                rec.flag("S9 closed within its grace", s["end"], s, story(rec, s))
        may_wait = spec["close"] == "deadline" or spec["late"] == "carry" or not s["key"]
        if s["fresh"] == s["fanout"] and not may_wait and is_calm(rec, runs, s["start"], s["end"]):
            rec.counts["full rounds"] += 1
            if ends and s["end"] > ends[-1] + news_s(rec, s) + NEWS_S:
                rec.flag("S7 R12 a full round stayed open", s["end"], s, story(rec, s))


def cancelled_tasks(rec):
    for s, spec, runs in steady_seals(rec, TERMS):
        if spec["late"] == "refuse" or (spec["late"] == "auto" and s["key"]):
            for run in (run for run in runs if run["end"] > s["end"]):
                rec.counts["tasks to cancel"] += 1
                if run["end"] > s["end"] + 1.5 and is_calm(rec, [run], s["end"], s["end"] + 1.5):
                    rec.flag("L7 a task ran on", s["end"], s, run)


def late_work(rec):
    for s, spec, _ in steady_seals(rec, TERMS):
        for worker, origin, seat in s["rows"] if spec["late"] == "carry" else ():
            for r, run in itertools.product(
                range(origin, s["r"]), rec.of_task[s["j"], worker, origin, seat][-1:]
            ):
                passed = rec.seals[s["j"], r]
                rec.counts["rounds that late work passed"] += 1
                has_room = r == origin or passed["late"] + 1 <= spec["late_share"] * passed["fanout"]
                was_open = passed["end"] > max(run["end"] + news_s(rec, s), passed["start"] + 0.05)
                is_alike = passed["version"] == s["version"] and passed["closed_by"] != "cancelled"
                if has_room and was_open and is_alike and is_calm(rec, [run], run["end"], passed["end"]):
                    rec.flag("L1 late work passed an open round", passed["end"], passed, run)
    for j, seals in rec.seals_of.items():
        for a, b in itertools.pairwise(seals) if rec.fixed(j, "late") == "carry" else ():
            was_stopped = a["cancelled"] or b["cancelled"] or b["closed_by"] == "cancelled"
            if b["end"] < a["end"] - 0.05 and not was_stopped:
                rec.flag("R13 it closed before an earlier round", b["end"], a, b)


CHECKS = [rules, cancelled_tasks, late_work]
