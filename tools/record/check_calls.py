"""What drivers asked and were told, against the seals."""

import itertools
from collections import defaultdict

from check_seals import is_unasked
from record import grouped

ALLOWED = {
    "submit": ["Conflict", "Overloaded", "JobClosed"],
    "enqueue": ["Overloaded", "JobClosed"],
    "key": ["NotFound", "JobClosed"],
    "answer": ["JobClosed"],
    "map": ["JobClosed", "Cancelled"],
}


def errors(rec):
    for call in rec.events["call"]:
        rec.counts["calls"] += 1
        j, error = call["j"], call["err"]
        if call["op"] == "read_deleted" and error not in ("NotFound", "TimeoutError"):
            rec.flag("D14 a deleted job was read", call["t"], call)
        if (
            not error
            or error == "TimeoutError"
            or (error == "NotFound" and rec.called(j, ["delete"], call["t"]))
        ):
            continue
        if error == "Conflict" and any(rec.settings(j, "version")):
            continue
        if error == "Expired" and call["op"] == "answer" and "brief" in j:  # its key's round was nearly due
            continue
        if call["op"] == "reread":  # a fault may have held it up for longer than the job's `keep`
            if not rec.faults_in(call["t"] - 2, call["t"]):
                rec.flag("D12 C34 a round expired too soon", call["t"], call)
            continue
        causes = {"JobClosed": ["close", "delete"], "Cancelled": ["cancel", "delete", "close"]}.get(error)
        if error not in ALLOWED.get(call["op"], []) or (causes and not rec.called(j, causes, call["t"])):
            rec.flag(f"C1 {call['op']} raised {error}", call["t"], call)


def answers(rec):
    for (j, by), got in grouped(rec.events["got"], "j", "by").items():
        if j not in rec.audits:
            continue
        rec.counts["answers"] += len(got)
        for e in got:
            if rec.seals.get((j, e["r"]), {}).get("digest") != e["digest"]:
                rec.flag("R7 R12 an answer is not its seal", e["t"], e, rec.seals.get((j, e["r"])))
        numbers, every = [e["r"] for e in got], list(range(1, len(rec.seals_of[j]) + 1))
        read = {"follow": numbers, "stream": numbers, "answers": sorted(numbers)}
        if (read | {"unordered stream": sorted(set(numbers))}).get(by, every) != every:
            rec.flag(f"C5 H9 H12 a gap or repeat in {by}", got[-1]["t"], j, len(numbers), len(every))


def audits(rec):
    for j, some in rec.audits.items():
        seals, info = rec.seals_of[j], some[0]["info"]
        if len({audit["whole"] for audit in some}) > 1:
            rec.flag("R7 nodes differ", some[0]["t"], j, [(a["by"], a["read"], a["whole"]) for a in some])
        wanted = {
            "sealed": len(seals),
            "settled": len(seals),
            "short": sum(s["status"] == "short" and not s["cancelled"] for s in seals),
            "partial": sum(s["status"] == "partial" for s in seals),
            "withdrawn": sum(s["cancelled"] for s in seals),
            "submitted": len(seals),
        }
        got = {name: info[name] for name in wanted}
        if got != wanted or [s["r"] for s in seals] != list(range(1, len(seals) + 1)):
            rec.flag("R6 C7 C23 info() differs from the seals", some[0]["t"], j, str(got), str(wanted))


def submits(rec):
    for j in rec.audits:
        calls, rounds_of = rec.calls[j, "submit"], defaultdict(set)
        by_key, by_input = grouped(calls, "key"), grouped(calls, "i")
        for s in rec.seals_of[j]:
            for run in rec.of_round[j, s["r"]][:1]:
                rounds_of[run["i"], s["version"] if j.startswith("mixed") else None].add(s["r"])
        for c in calls:
            s, runs = rec.seals.get((j, c["r"])), rec.of_round[j, c["r"]]
            if c["r"] and not s:
                rec.flag("C7 an accepted input never sealed", c["t"], c)
            if s and (s["key"] != c["key"] or any(run["i"] != c["i"] for run in runs)):
                rec.flag("C8 a submit got another input's round", c["t"], c, s)
            if c["r"] and c.get("after", c["r"] - 1) != c["r"] - 1:
                rec.flag("C12 after", c["t"], c)
            is_alone = all(other["i"] == c["i"] for other in by_key[c["key"]]) and not rec.calls[j, "enqueue"]
            may_conflict = (
                "after" in c or any(rec.settings(j, "version")) or not (c.get("replace") or is_alone)
            )
            if c["err"] == "Conflict" and not may_conflict:
                rec.flag("C10 an untrue Conflict", c["t"], c)
            was_refused = all(other["err"] not in (None, "TimeoutError") for other in by_input[c["i"]])
            if was_refused and c["i"] != c["key"] and rounds_of[c["i"], None]:
                rec.flag("J9 C12 a refused input ran", c["t"], c)
        # A queued input runs under the version that its job has by then, which may have graded it before.
        may_repeat = rec.jobs[j]["standing"] or "versions" in j or rec.jobs[j].get("source")
        for (i, _), numbers in () if may_repeat else rounds_of.items():
            earlier = [rec.seals[j, r] for r in sorted(numbers)[:-1]]
            if i != "same" and any(s["status"] == "complete" or not s["key"] for s in earlier):
                last = rec.seals[j, max(numbers)]
                rec.flag("C8 C31 a graded input was asked again", last["start"], i, *earlier, last)


def keys(rec):
    """A key's seal is that of its last new or replacing submit whose round was not withdrawn."""
    for j in rec.audits:
        by_key, rounds = grouped(rec.calls[j, "submit"], "key"), grouped(rec.seals_of[j], "key")
        for read in rec.calls[j, "key"]:
            calls = by_key[read["key"]]
            if any(
                c["err"] == "TimeoutError" or (c["r"] and (j, c["r"]) not in rec.seals)
                for c in [*calls, read]
            ):
                continue
            rec.counts["keys modelled"] += 1
            stood = [c for c in calls if c["r"] and not rec.seals[j, c["r"]]["cancelled"]]
            if any(read["key"] in c["keys"] for c in rec.calls[j, "enqueue"]):
                first = rounds[read["key"]][:1]
                stood = [{"r": s["r"], "i": s["key"]} for s in first if not s["cancelled"]] + stood
            current, latest = None, {}
            for c in stood:
                current = c["i"] if c.get("replace") or c["i"] not in latest else current
                latest[c["i"]] = c["r"]
            if read["r"] != latest.get(current):
                past = [(c["i"], c.get("replace"), c.get("retry"), c["r"], c in stood) for c in calls]
                rec.flag("C6 C10 C22 a key's seal", read["t"], read, f"wanted {latest.get(current)}", past)


def cancels(rec):
    for j in rec.audits:
        rounds = grouped(rec.seals_of[j], "key")
        accepted = [
            (c["t"], rec.seals[j, c["r"]]) for c in rec.calls[j, "submit"] if (j, c["r"]) in rec.seals
        ]
        for c in rec.calls[j, "enqueue"]:
            for key in () if c["err"] else c["keys"]:
                rec.counts["enqueued inputs"] += 1
                accepted += [(c["t"], s) for s in rounds[key][:1]]
                if not rounds[key]:
                    rec.flag("C30 an enqueued input was lost", c["t"], j, key)
        calls = [(c, None if c["keys"] is None else set(c["keys"])) for c in rec.calls[j, "cancel"]]
        for t, s in accepted:
            naming = [c for c, named in calls if named is None or s["key"] in named]
            if s["cancelled"] and not any(c["t"] > t or c["err"] for c in naming):
                rec.flag("C22 C31 withdrawn by no later cancel", t, s)
            for c in naming if not s["cancelled"] and not rec.stood_still(t, s["end"]) else ():
                stopped = s["end"] if c["running"] and s["closed_by"] != "cancelled" else s["start"]
                if not c["err"] and t < c["t0"] and stopped > c["t"] + 0.45:
                    rec.flag("C22 C26 it ran on after its cancel", c["t"], c, s)


def maps(rec):
    for c in (c for c in rec.events["call"] if c["op"] == "map" and not c["err"]):
        got, arrange = [key for key, _ in c["got"]], list if c.get("ordered", True) else sorted
        seals = [(key, rec.seals[c["j"], r]) for key, r in c["got"] if (c["j"], r) in rec.seals]
        if arrange(got) != arrange(c["taken"]):
            rec.flag("C17 C27 not one answer for each input", c["t"], c)
        for key, s in seals:
            if key != s["key"] or any(run["i"] != key for run in rec.of_round[c["j"], s["r"]]):
                rec.flag("C17 map gave another input's seal", c["t"], key, s)
        versions = {s["version"] for _, s in seals if s["status"] != "short"}
        if len(versions | ({c["version"]} if "version" in c else set())) > 1 and "versions" not in c["j"]:
            rec.flag("C13 C14 one map, two versions", c["t"], c)
        for _, s in seals if c.get("timeout") and not rec.faults_in(c["t0"], c["t"]) else ():
            if not s["cancelled"] and s["start"] > c["t0"] + c["timeout"] + 0.5:
                rec.flag("C27 a round started after the timeout", s["start"], c["t0"] - rec.began, s)


def changes(rec):
    for j, seals in rec.seals_of.items():
        started = [s for s in seals if not is_unasked(s) and not rec.stood_still(s["start"] - 1, s["end"])]
        turns = sorted(rec.calls[j, "pause"] + rec.calls[j, "resume"], key=lambda c: c["t0"])
        for a, b in itertools.pairwise([*turns, {"t0": float("inf")}]):
            for s in started if a["op"] == "pause" and not a["err"] else ():
                if a["t"] + 0.45 < s["start"] < b["t0"] - 0.05:
                    rec.flag("C7 a round started while paused", s["start"], a, s)
        for s in started if (sets := rec.calls[j, "set_input"]) else ():
            least = max((c["i"] for c in sets if c["t"] < s["start"] - 0.2 and not c["err"]), default=0)
            if any(run["i"] < least for run in rec.of_round[j, s["r"]]):
                rec.flag("C4 an old standing input", s["start"], least, s)
        updates = [c for c in rec.calls[j, "update"] if "fanout" in c["new"]]
        for s in started if updates else ():
            done = [n for n, c in enumerate(updates) if c["t"] < s["start"] - 0.45 and not c["err"]]
            able = [c["new"] for c in updates[done[-1] :] if c["t0"] < s["end"]] if done else []
            if able and not any(new.get("wave") or new["fanout"] == s["fanout"] for new in able):
                rec.flag("C4 an old fan-out", s["start"], s, able)


def registers(rec):
    writes = grouped(rec.events["write"], "key")
    for read in rec.events["read"]:
        rec.counts["register reads"] += 1
        mine = writes[read["key"]]
        got = read.get("i") or next((run["i"] for run in rec.of_round[read["j"], read["r"]]), None)
        done = [n for n, write in enumerate(mine) if write["ok"] and write["t"] < read["t0"]]
        if got and done and got not in [write["i"] for write in mine[done[-1] :] if write["t0"] < read["t"]]:
            rec.flag("R9 C31 H13 a stale read, or a write undone", read["t"], read, got, mine[done[-1]])


CHECKS = [errors, answers, audits, submits, keys, cancels, maps, changes, registers]
