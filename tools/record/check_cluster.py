"""Spend, saved states, the live count, tokens, the restored backup and the nodes' logs."""

import itertools
import math
import re
from collections import Counter

import check_features
import check_seals
import check_stages
from check_seals import UPLOAD_S
from check_seats import absences
from payloads import STATE_BYTES
from record import Record, grouped

DISK_TROUBLE = re.compile("Input/output error|No space left|disk I/O error|damaged|disk is full")


def spend(rec):
    sent = Counter((step["j"], step["fleet"]) for step in rec.events["step"])
    rec.counts["spends and saves"] = sent.total()
    for (j, fleet), count in sent.items():
        for audit in rec.audits.get(j, [])[-1:]:
            counted = audit["info"]["spent"].get(fleet, 0)
            was_heard = fleet in rec.lasting and audit["t"] > rec.until
            if counted > count or (counted < count and was_heard):
                rec.flag("P9 spend", audit["t"], j, f"{fleet} sent {count}, and {counted} were counted")
    for held in rec.events["held"]:
        rec.counts["inputs at a budget"] += 1
        if any(run["t"] < held["t"] for run in rec.of_round[held["j"], held["r"]]):
            rec.flag("P10 started over the budget", held["t"], held)


def has_stored_states(rec, j):
    return rec.jobs[j]["conduct"].get("state", 0) > STATE_BYTES


def must_be_kept(rec, step, dealt):
    """Whether a save had a second in which to be sent and stored, before the next task was dealt."""
    stops = [e["t"] for e in rec.fleets[step["fleet"]] if e["what"] in ("kill", "pause")]
    limit = min([dealt, *(t for t in stops if t > step["t"] - 0.05)])
    faults = rec.faults_in(step["t"], step["t"] + 1, 1)
    if has_stored_states(rec, step["j"]):  # an upload may wait for any one node
        return step["t"] < limit - UPLOAD_S and not rec.faults_in(step["t"], step["t"] + UPLOAD_S)
    return step["t"] < limit - 1 and not any(f["reach"] or "relay" in f["kind"] for f in faults)


def saved_states(rec):
    steps = [step | {field: rec.runs[step["v"]][field] for field in "rs"} for step in rec.events["step"]]
    saves = grouped(steps, "j", "r", "s")
    for run in rec.runs.values():
        state = run["saved"]
        before = [step for step in saves.get((run["j"], run["r"], run["s"]), []) if step["t"] < run["t"]]
        if state and state not in [[step["v"], step["step"]] for step in before]:
            rec.flag("W24 a state that this seat never saved", run["t"], run)
        elif before:
            rec.counts["resumed tasks"] += 1
            # A task that a worker reads as it resumes may have been dealt when its pause began.
            turns = itertools.pairwise(rec.fleets[run["fleet"]])
            pauses = [a["t"] for a, b in turns if b["what"] == "resume" and abs(run["t"] - b["t"]) < 0.3]
            old = [step for step in before if must_be_kept(rec, step, min([run["t"], *pauses]))]
            if old and (not state or (state[0] == old[-1]["v"] and state[1] < old[-1]["step"])):
                rec.flag("W23 W24 a stale state", old[-1]["t"], run, old[-1])


def confirmed_saves(rec):
    """A later worker of the seat starts from that state or a later one, through any fault."""
    saved_at = {(step["v"], step["step"]): step["t"] for step in rec.events["step"]}
    for e in rec.events["confirmation"]:
        saver = rec.runs[e["v"]]
        s = rec.seals.get((saver["j"], saver["r"]))
        if not (e["ok"] and s and e["t"] < s["end"]):  # once its round has closed, a save just ends
            continue
        rec.counts["confirmed saves"] += 1
        was_away = any(a < e["t"] and e["t0"] < b + 1 for _, a, b in absences(rec, saver["fleet"]))
        allowed_s = UPLOAD_S if has_stored_states(rec, saver["j"]) else 1
        if e["t"] > e["t0"] + allowed_s and not was_away and not rec.faults_in(e["t0"], e["t"]):
            rec.flag("W23 a confirmation took over a second", e["t"], e, saver)
        for run in rec.of_round[saver["j"], saver["r"]]:
            if run["s"] == saver["s"] and run["attempt"] > saver["attempt"] and run["t"] > e["t"]:
                rec.counts["tasks after a confirmed save"] += 1
                v, step = run["saved"] or (None, 0)
                is_earlier = saved_at.get((v, step), -math.inf) < saved_at[e["v"], e["step"]]
                if is_earlier and (v not in rec.runs or rec.runs[v]["attempt"] <= saver["attempt"]):
                    rec.flag("W23 a confirmed save was lost", run["t"], run, e, saver)


def slots(rec):
    for runs in grouped((run for run in rec.runs.values() if run["fleet"] == "t0"), "w").values():
        for a, b in itertools.pairwise(runs):
            if b["t"] < a["end"]:
                rec.flag("W2 more tasks than slots", b["t"], a, b)
    for run in rec.runs.values():
        limit = run["fleet"].startswith("s") and rec.fixed(run["j"], "task_timeout")
        if limit and run["end"] > run["t"] + limit + 0.5:
            rec.flag("W27 it ran past task_timeout", run["t"], run)


def spans(events, joined):
    """The times in which a fleet was surely live, and those in which it may have been."""
    sure, able = [[joined, math.inf]], [[events[0]["t"], math.inf]]
    for e in events[1:]:
        if e["what"] == "resume":
            sure.append([max(joined, e["t"] + 0.3), math.inf])
            able.append([e["t"] - 0.02, math.inf])
        else:
            sure[-1][1] = min(sure[-1][1], e["t"])
            able[-1][1] = min(able[-1][1], math.inf if e["what"] == "term" else e["t"] + 0.02)
    return sure, able


def live_counts(rec):
    runs, fleets = grouped(rec.runs.values(), "fleet"), []
    for name, events in rec.fleets.items():
        joined = (
            events[0]["t"] if events[0]["t"] < rec.began else runs[name][0]["t"] if runs[name] else math.inf
        )
        fleets.append((events[0], *spans(events, joined)))
    for e in rec.events["live"]:
        rec.counts["live counts"] += 1
        a, b = e["t0"] - 2, e["t"]
        faults, mine = rec.faults_in(e["t0"], b), [f for f in fleets if f[0]["handler"] == e["handler"]]
        low = sum(f["count"] for f, sure, _ in mine if any(x <= a and b <= y for x, y in sure))
        high = sum(f["count"] for f, _, able in mine if any(x <= b and a <= y for x, y in able))
        if e["count"] is not None and (e["count"] > high or e["age"] > 2):
            rec.flag("N1 N2 the count is too high or old", b, e, high)
        elif not faults and (e["count"] is None or e["count"] < low):  # in a fault, workers are on their way
            rec.flag("N1 N5 the count is too low or unknown", b, e, low)


def expectations(rec):
    for e in rec.events["expect"]:
        rec.counts[e["what"]] += 1
        if e["got"] not in e["wanted"]:
            rec.flag(e["what"], e["t"], e)
    for e in rec.events["revoked"]:
        rec.counts["rounds after a revocation"] += 1
        if any(run["fleet"] == e["fleet"] for run in rec.of_round[e["j"], e["r"]]):
            rec.flag("X3 a revoked worker got a task", e["t"], e)
    for e in rec.events["command"]:
        rec.counts["commands"] += 1
        if "Traceback" in e["err"] or (e["status"] and not rec.outage(e["t0"], e["t"])):
            rec.flag(f"F1 O4 `{e['words'][0]}` failed", e["t"], e["status"], e["err"])
    for e in rec.events["trouble"]:
        rec.flag(e["what"], e["t"], e["text"])


def teams(rec):
    owners = {e["j"]: e["team"] for e in rec.events["team"]}
    for run in (run for run in rec.runs.values() if run["j"] in owners):
        rec.counts["tasks of teams"] += 1
        if not run["fleet"].startswith(owners[run["j"]]):
            rec.flag("X12 X13 another team's worker got a task", run["t"], run)
    for e in rec.events["crowded"]:
        rec.counts["requests beside a team's 3,900 connections"] += e["held"] > 3900
        if e["status"] != 200 and not rec.faults_in(e["t0"], e["t"], 1):
            rec.flag("O16 J1 shut out by another team's connections", e["t"], e)


def restored(rec):
    if not (rec.events["restored"] and rec.events["backup"]):
        return
    new = Record(rec.folder / "restored", rec.events["restored"][0] | {"job": rec.events["job"]})
    new.calls = rec.calls  # for the settings that the jobs had
    taken = rec.events["backup"][-1]["t0"]
    lasting = {j for j in rec.audits if not rec.calls[j, "delete"]}
    for e in rec.events["got"]:
        if e["t"] < taken and e["by"] == "follow" and e["j"] in lasting:
            rec.counts["restored seals"] += 1
            old, s = (each.seals.get((e["j"], e["r"]), {}) for each in (rec, new))
            if any(s.get(field) != old.get(field) for field in ("digest", "rows", "value", "asked", "seats")):
                rec.flag("O5 O7 a seal differs after the restore", e["t"], old, s)
    for c in rec.events["call"]:
        if c["op"] == "submit" and c["r"] and c["t"] < taken and c["j"] in lasting:
            key = c["j"], c["r"]
            is_lost = key in rec.seals and new.seals.get(key, {"key": 0})["key"] != c["key"]
            if is_lost or any(run["i"] != c["i"] for run in new.of_round[key]):
                rec.flag("O5 O8 an input differs after the restore", c["t"], c, new.seals.get(key))
    for check in check_seals.questions, check_features.stored_values, expectations, logs:
        check(new)
    check_stages.once_in_order(new)
    rec.breaches.update({f"{what}, after the restore": cases for what, cases in new.breaches.items()})


def logs(rec):
    for path in rec.folder.glob("node-*.log"):
        for line in path.read_text(errors="replace").splitlines():
            is_error = "Traceback" in line or '"level":"error"' in line.replace(" ", "").lower()
            if is_error and not DISK_TROUBLE.search(line[-400:]):
                rec.breaches["an error in a node's log"].append(f"{line[:250]} ... {line[250:][-450:]}")


def finished(rec):
    sums = sum(e["what"].endswith("arithmetic") for e in rec.events["expect"])  # that load logs no receipts
    if not rec.events["finished"] or not (rec.counts["receipts"] or sums > 100):
        rec.flag("the run did not finish", rec.until)


CHECKS = [spend, saved_states, confirmed_saves, slots, live_counts, expectations]
CHECKS += [teams, restored, logs, finished]
