"""Each seal against what workers were asked, sent and told."""

import itertools
import math
from collections import Counter, defaultdict
from fractions import Fraction

import payloads
from driver import SEAT_STATES, UNREAD
from record import grouped

FAILURES = ("handler_error", "abstained", "wrong_type")
BEAT_S = 0.35  # a worker's last frame may be this much before its pause
UPLOAD_S = 3  # for a value to reach the store, away from faults
NEWS_S = 0.5  # for a result or a seal to get about, away from faults


def patience_of(spec):
    if spec["patience"] is not None:
        return spec["patience"]
    d = spec["deadline"]
    patience = min(60, max(d / 10, min(d - 2, max(3, d / 4))))
    return patience if spec["every"] and spec["late"] == "carry" else max(3, patience)


def relay_outlasted(rec, s, patience):
    """Whether a relay was frozen or cut off for the patience. One that was cut off may have to dial again."""
    back_s = {"relay_pause": 0, "relay_cut": 3}
    silences = (f for f in rec.faults_in(s["start"], s["end"]) if f["kind"] in back_s)
    return any(min(s["end"], f["t1"] + back_s[f["kind"]]) > f["t0"] + patience - BEAT_S for f in silences)


def is_unasked(s):
    """Whether it was withdrawn, or its source's round was not passed on."""
    return s["cancelled"] or bool(s.get("withheld"))


def share(part, count):
    return math.ceil(Fraction(str(part)) * count)


def story(rec, seal):
    """Its round's tasks, for a report."""
    runs = rec.of_round[seal["j"], seal["r"]]
    return " ".join(
        f"{x['w']}/{x['s']}:{x['how']}@{x['t'] - rec.began:.2f}-{x['end'] - rec.began:.2f}" for x in runs
    )


def timed_out(rec, run):
    limits = [limit for limit in rec.settings(run["j"], "task_timeout") if limit]
    began = rec.of_task[run["j"], run["w"], run["r"], run["s"]][0]["t"]
    return bool(limits) and run["end"] > began + min(limits) - 0.1


def may_have_failed(rec, run):
    return run["how"] in (*FAILURES, "retry") or timed_out(rec, run)


def values(rec):
    for (j, r), s in rec.seals.items():
        rec.counts["seals"] += 1
        rows, conduct = s["rows"] or [], rec.jobs[j]["conduct"]
        if sum(row[1] == r for row in rows) != s["fresh"] or len(rows) != s["fresh"] + s["late"]:
            rec.flag("S3 D12 the counts differ from the list", s["end"], s)
        if rows != sorted(rows, key=lambda row: row[1:]):
            rec.flag("A1 the order of rows", s["end"], s)
        sent = [[x["v"] for x in rec.of_task[j, *row] if x["how"] == "value"] for row in rows]
        kind, size, missing = conduct.get("kind", "sum"), conduct.get("size", 0), s["fanout"] - s["fresh"]
        if s["value"] != UNREAD and not any(
            payloads.expected(kind, vs, size, missing) == s["value"] for vs in itertools.product(*sent)
        ):
            rec.flag("R8 the value is not what was sent", s["end"], s, story(rec, s))


def questions(rec):
    for run in rec.runs.values():
        if not run["whole"] or run["meta"] not in (None, str(run["i"])):
            rec.flag("C33 W23 an input, its meta or a state was changed", run["t"], run)
    for key, s in rec.seals.items():
        runs = rec.of_round[key]
        inputs = {run["i"] for run in runs} | ({s["asked"]} if "asked" in s else set())
        if len(inputs) > 1 or s.get("asked") is False or any(run["key"] != s["key"] for run in runs):
            rec.flag("R6 C34 one round, two inputs", s["end"], s, inputs)
        if any(run["version"] != s["version"] != "*" for run in runs):
            rec.flag("S23 another version ran", s["end"], s, story(rec, s))
        if s["cancelled"] and (runs or s["rows"] or s["status"] != "short"):
            rec.flag("C23 a withdrawn round ran", s["end"], s, story(rec, s))
        panel = rec.fixed(s["j"], "panel")
        if panel and any(int(run["w"].split("-")[1]) % 2 != (run["s"] >= panel["x"]) for run in runs):
            rec.flag("S24 a seat went to another tag", s["end"], s, story(rec, s))
        if "seats" in s:
            fresh = [[x["worker"], s["r"], x["seat"]] for x in s["seats"] if x["state"] == "fresh"]
            named = [x for x in s["seats"] if "failed by " in (x["error"] or "")]
            if (
                fresh != [row for row in s["rows"] if row[1] == s["r"]]
                or Counter(x["state"] for x in s["seats"])
                != Counter({state: s[state] for state in SEAT_STATES})
                or any(f"failed by {x['worker']}." not in x["error"] for x in named)
            ):
                rec.flag("C35 seats() differs from the seal", s["end"], s, [x["state"] for x in s["seats"]])


def seat_limits(rec, j):
    return [limit or 1 for limit in rec.settings(j, "seats_per_worker")]


def is_untrue(rec, o, runs, holder, own):
    """Whether a refusal's reason is. `holder` counts for its seat, and `own` are its worker's."""
    j, origin = o["j"], rec.seals.get((o["j"], o["r"]))
    match o["why"]:
        case "handler_error":
            return not any(may_have_failed(rec, run) for run in runs)
        case "abstained" | "wrong_type":
            return not any(run["how"] == o["why"] for run in runs)
        case "seat_taken":
            return not holder
        case "second_seat":
            return len(own) < (1 if any(run.get("old") for run in runs) else min(seat_limits(rec, j)))
        case "too_old":
            due = origin["start"] + min(rec.settings(j, "deadline")) + min(rec.settings(j, "late_window"))
            return o["t"] < due - 0.15 and not rec.stood_still(runs[0]["t"], origin["end"])
        case "late_refused" | "other_question":
            return rec.fixed(j, "late") == "carry" and origin["closed_by"] != "cancelled"
        case "job_closed":
            return not rec.called(j, ["close", "delete"], o["t"])
    return o["why"] not in ("cancelled", "late_share")


def was_given_back(o, runs, told):
    """A task was stopped with no result, and its worker ran the seat again, to an outcome of its own."""
    is_run_again = runs and runs[-1]["t"] > o["t"] - 0.05 and any(later["t"] > o["t"] for later in told)
    return o["why"] == "cancelled" and is_run_again


def outcomes(rec):
    held, own = {}, defaultdict(list)
    for (j, r), s in rec.seals.items():
        for worker, origin, seat in s["rows"] or []:
            own[j, origin, worker].append(seat)
            if (j, origin, seat) in held or len(own[j, origin, worker]) > max(seat_limits(rec, j)):
                rec.flag("R5 counted twice", s["end"], s)
            held[j, origin, seat] = worker, seat, r
    told = grouped(rec.events["outcome"], "j", "w", "r", "s")
    for (j, worker, r, seat), every in told.items():
        # After a delete, a task of the name's next job that never started can be taken for this job's.
        some = [o for o in every if o["why"] != "cancelled" or not rec.called(j, ["delete"], o["t"])]
        runs, holder = rec.of_task[j, worker, r, seat], held.get((j, r, seat))
        for o in some if j in rec.audits else ():
            rec.counts["receipts" if o["state"] == "counted" else "refusals"] += 1
            if (j, r) not in rec.seals:
                rec.flag("R6 a round that ran never sealed", o["t"], o)
            elif o["state"] == "counted":
                if holder != (worker, seat, o["to"]):
                    rec.flag("R1 a receipt is not in its seal", o["t"], o, holder)
            elif was_given_back(o, runs, some):
                rec.counts["seats that a worker was given back"] += 1
            elif holder and holder[0] == worker:
                rec.flag("R2 refused but counted", o["t"], o, story(rec, rec.seals[j, r]))
            elif is_untrue(rec, o, runs, holder, own[j, r, worker]):
                origin = rec.seals[j, r]
                rec.flag(f"R2 R4 untrue outcome: {o['why']}", o["t"], o, origin, story(rec, origin))
        if j and len(some) > max(1, len(runs)):
            rec.flag("W1 several outcomes for one task", some[0]["t"], *some)
    blurred = {(o["w"], o["r"], o["s"]) for o in rec.events["outcome"] if not o["j"]}
    for task, runs in rec.of_task.items():
        is_due = (
            runs and runs[-1]["how"] == "value" and runs[0]["fleet"] in rec.lasting and task[0] in rec.audits
        )
        if is_due and task not in told and task[1:] not in blurred:
            rec.flag("W1 no outcome", runs[-1]["t"], runs[-1])


def late_work(rec):
    for (j, r), s in rec.seals.items():
        if s["late"] >= max(rec.settings(j, "late_share")) * s["fanout"] + 1:
            rec.flag("L3 late work is over its share", s["end"], s)
        for row in s["rows"] or []:
            run = next((run for run in rec.of_task[j, *row] if run["how"] == "value"), None)
            if run and run["end"] > s["end"] + 0.05:
                rec.flag("L1 counted though sent after the seal", s["end"], s, run)
            if not run or row[1] == r:
                continue
            rec.counts["late contributions"] += 1
            policies, origin = rec.settings(j, "late"), rec.seals[j, row[1]]
            is_same = not s["key"] and all(other["i"] == run["i"] for other in rec.of_round[j, r])
            is_same &= rec.jobs[j]["conduct"].get("kind") != "vote"
            if (
                row[1] > r
                or s["version"] not in ("*", run["version"])
                or not ("carry" in policies or ("auto" in policies and is_same))
            ):
                rec.flag("L4 L5 late work is in the wrong round", s["end"], s, run)
            due = origin["start"] + origin["deadline"] + max(rec.settings(j, "late_window"))
            if run["end"] > due + 0.2 and not rec.stood_still(origin["start"], s["end"]):
                rec.flag("L2 counted past its window", s["end"], s, run)


def statuses(rec):
    for (j, r), s in rec.seals.items():
        was_stopped = (s["cancelled"] or s["closed_by"] == "cancelled") and not s.get("withheld")
        has_timeout = any(call.get("timeout") for call in rec.calls[j, "map"][:1])
        if was_stopped and not has_timeout and not rec.called(j, ["cancel", "delete"], s["end"] + 0.05):
            rec.flag("R15 cancelled by nobody", s["end"], s)
        if is_unasked(s):
            continue
        status = (
            "short" if s["fresh"] < s["floor"] else "complete" if s["fresh"] >= s["quorum"] else "partial"
        )
        if status == "complete" and s.get("source") and s["source"][1] == "partial":
            status = "partial"
        if status != s["status"] or sum(s[state] for state in SEAT_STATES) != s["fanout"]:
            rec.flag("S2 S3 status or sum of seats", s["end"], s)
        floors = [share(part, s["fanout"]) for part in rec.settings(j, "floor")]
        quorums = [max(s["floor"], share(part, s["fresh"] + s["owed"])) for part in rec.settings(j, "quorum")]
        if not rec.jobs[j]["spec"].get("panel") and (s["floor"] not in floors or s["quorum"] not in quorums):
            rec.flag("S1 floor or quorum", s["end"], s)
        is_early = s["elapsed"] < s["deadline"] - 0.01 and not was_stopped
        if is_early and s["fresh"] < s["quorum"] and s["closed_by"] not in ("exhausted", "decided"):
            rec.flag("S6 closed early", s["end"], s)
        if s["closed_by"] == "exhausted" and s["owed"] and min(rec.settings(j, "attempts")) > 1:
            rec.flag("S7 exhausted with seats owed", s["end"], s, story(rec, s))
        waits = "quorum" not in rec.settings(j, "close") and not any(rec.settings(j, "every"))
        is_vote = rec.jobs[j]["conduct"].get("kind") == "vote" and s["closed_by"] in ("quorum", "decided")
        if waits and is_vote and s["owed"] and abs(s["value"][0] - s["value"][1]) <= s["owed"]:
            rec.flag("S8 S9 a vote closed while it could turn", s["end"], s, story(rec, s))
        failures = [run for run in rec.of_round[j, r] if may_have_failed(rec, run)]
        if s["failed"] > len({x["s"] for x in failures + rec.unreadable[rec.jobs[j]["name"], r]}):
            rec.flag("S3 seats that nobody failed", s["end"], s, story(rec, s))


def base(rec):
    """Workers that were never touched keep their seats, if the patience covers every way back."""
    for (j, r), s in rec.seals.items():
        runs, conduct = rec.of_round[j, r], rec.jobs[j]["conduct"]
        if (
            rec.fixed(j, "attempts") == 1
            and not conduct.get("retry")
            and len(runs) > len({x["s"] for x in runs})
        ):
            rec.flag("S17 a seat ran twice with attempts=1", s["end"], s, story(rec, s))
        if (
            rec.fixed(j, "handler") not in ("steady", "full")
            or is_unasked(s)
            or s["closed_by"] == "cancelled"
        ):
            continue
        terms = {name: set(rec.settings(j, name)) for name in ("patience", "deadline", "every", "late")}
        specs = (dict(zip(terms, some, strict=True)) for some in itertools.product(*terms.values()))
        patience = min(patience_of(spec) for spec in specs)
        if (patience < 3 and rec.faults_in(s["start"], s["end"])) or relay_outlasted(rec, s, patience):
            continue
        rec.counts["seals of untouched workers"] += 1
        has_no_spare = rec.fixed(j, "handler") == "full" and any(may_have_failed(rec, run) for run in runs)
        if s["silent"] or (s["unoffered"] and not has_no_spare):
            rec.flag(f"S4 live workers' seats left the base ({s['status']})", s["end"], s, story(rec, s))


def waves(rec):
    for (j, _), s in rec.seals.items():
        wave, until = rec.fixed(j, "wave"), rec.fixed(j, "until")
        if wave and until and s["fresh"] == s["fanout"] and s["closed_by"] not in ("deadline", "cancelled"):
            rec.counts["rounds of waves"] += 1
            votes = [-1 if rec.of_task[j, *row][-1]["v"] % 3 == 2 else 1 for row in s["rows"]]
            sure = (n for n in range(wave, len(votes) + 1, wave) if abs(sum(votes[:n])) >= until["votes"])
            if s["fanout"] != next(sure, rec.fixed(j, "fanout")):
                rec.flag("P11 P12 too many or too few waves", s["end"], s, votes)


def times(rec):
    for j, got in grouped((e for e in rec.events["got"] if e["by"] == "follow"), "j").items():
        due = 0
        for e in got:
            if (s := rec.seals.get((j, e["r"]))) and not s["cancelled"]:
                due = max(due, s["start"] + s["deadline"])
                stalls = (stall["t0"] < e["t"] and due < stall["t"] for stall in rec.events["stall"])
                if e["t"] > due + 1 and not rec.outage(due - 1, e["t"]) and not any(stalls):
                    rec.flag("T1 a late seal", due, f"by {e['t'] - due:.2f} s", s)
    for j, seals in rec.seals_of.items():
        for a, b in itertools.pairwise(seals) if rec.jobs[j]["standing"] else ():
            gap = rec.fixed(j, "every") * (1 + b["skipped"])
            moved = abs(b["start"] - a["start"] - gap) > 0.25 and not rec.stood_still(
                a["start"] - 1, b["end"]
            )
            if moved or abs(b["started"] - a["started"] - gap) > 1e-3:
                rec.flag("T3 the schedule moved", b["start"], a, b)
            if b["skipped"] and not rec.outage(a["start"], b["start"], 5):
                rec.flag("T3 skipped starts", b["start"], b)


def rates(rec):
    """In any second, less one round, since a round's tasks start together."""
    for j, seals in rec.seals_of.items():
        if all(limits := rec.settings(j, "rate")):
            starts, first, total = (
                sorted((s for s in seals if not s["cancelled"]), key=lambda s: s["started"]),
                0,
                0,
            )
            for s in starts:
                while starts[first]["started"] <= s["started"] - 1:
                    total, first = total - starts[first]["fanout"], first + 1
                if total > max(limits) * 1.1:
                    rec.flag("P4 over the rate", s["start"], f"{total} for {limits}", s)
                total += s["fanout"]


CHECKS = [values, questions, outcomes, late_work, statuses, base, waves, times, rates]
