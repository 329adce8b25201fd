"""Each following job against its source."""

from record import grouped

RANKS = {"short": 0, "partial": 1, "complete": 2}


def followers(rec):
    return [(j, job["source"]) for j, job in rec.jobs.items() if {j, job.get("source")} <= set(rec.audits)]


def once_in_order(rec):
    for j, source in followers(rec):
        by_source = grouped((s | {"of": s["source"][0]} for s in rec.seals_of[j] if s["source"]), "of")
        rec.counts["source rounds"] += len(rec.seals_of[source])
        if list(by_source) != [s["r"] for s in rec.seals_of[source]]:
            missed = {s["r"] for s in rec.seals_of[source]} - set(by_source)
            rec.flag("G1 a source's round was missed or is out of order", rec.until, j, sorted(missed))
        asked_again = {call["r"] for call in rec.calls[j, "submit"]}
        for first, *more in by_source.values():
            for s in more:
                rec.counts["stages that were asked again"] += 1
                if s["r"] not in asked_again and not any(c["err"] for c in rec.calls[j, "submit"]):
                    rec.flag("G1 a source's round was fed twice", s["end"], first, s)
                if first["status"] == "complete":
                    rec.flag("G1 a complete stage ran again", s["end"], first, s)


def what_is_passed_on(rec):
    for j, source in followers(rec):
        for s in rec.seals_of[j]:
            of = rec.seals.get((source, s["source"][0])) if s["source"] else None
            if not of or s["source"][1:3] != [of["status"], of["digest"]] or s["key"] != of["key"]:
                rec.flag("G2 a stage names another seal than its source's", s["end"], s, of)
                continue
            runs = rec.of_round[j, s["r"]]
            is_answer = of["status"] != "short" and of["closed_by"] != "cancelled" and not of["cancelled"]
            rec.counts["rounds that were withheld"] += not is_answer
            if RANKS[s["status"]] > RANKS[of["status"]]:
                rec.flag("G3 a stage's status is better than its source's", s["end"], s, of)
            if not is_answer and (runs or s["status"] != "short" or not s["withheld"]):
                rec.flag("G3 a short or cancelled round was passed on", s["end"], s, of)
            if is_answer and s["withheld"]:
                rec.flag("G3 an answer was withheld", s["end"], s, of)
            inputs = {run["i"] for run in rec.of_round[source, of["r"]]}
            for run in runs:
                rec.counts["tasks of followers"] += 1
                if run["source"] != [of["r"], of["digest"], of["value"]] or run["i"] not in inputs:
                    rec.flag("G2 a task got another seal or input than its source's", run["t"], run, of)


CHECKS = [once_in_order, what_is_passed_on]
