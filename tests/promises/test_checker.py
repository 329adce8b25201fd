"""The checks pass a real record of a failover, and catch each fault planted in a copy of it."""

import time

import msgspec
import pytest

from tests.promises import faults, report
from tests.promises.record import Record, read_folder
from tests.promises.trial import Trial, mixed_jobs

pytestmark = pytest.mark.slow

PLANTS = []


def plant(rule):
    return lambda change: PLANTS.append((rule, change))


def first(lines, kind, where=lambda *_: True):
    return next(line for line in lines if line[0] == kind and where(*line[1:]))


def receipt(lines):
    return first(lines, "outcome", lambda *told: told[1] == "carry" and told[5] == "counted")


def seal(lines, job="carry", round=3):
    return first(lines, "seal", lambda *who: who[:2] == (job, round))[3]


def calm_count(lines):
    """Of the whole fleet. On a starved machine some counts are unknown, or lack workers."""
    began = first(lines, "fault")[1]["began"]
    return [line for line in lines if line[0] == "live" and line[3] < began and line[4] == 20][-8]


def listed(lines, later=0):
    """In a round that has some, or one after it."""
    return seal(lines, round=receipt(lines)[7] + later)["listed"]


def seal_with(rule, job="carry", **changes):
    """Adds these amounts to the fields of one seal."""
    plant(rule)(lambda lines: (it := seal(lines, job)).update({k: it[k] + v for k, v in changes.items()}))


def line_with(rule, find, at, value):
    def change(lines):
        line = find(lines)
        line[at] = value(line[at]) if callable(value) else value

    plant(rule)(change)


def roaming_read(lines):
    return first(
        lines, "read", lambda reader, job, round, *_: (reader, job, round) == ("roaming-1", "carry", 3)
    )


def refusal(lines):
    return first(lines, "outcome", lambda *told: told[7] == "handler_error")


line_with("receipt not kept", receipt, 7, lambda round: round + 1)
line_with("refused but counted", receipt, 6, "refused")
line_with("outcome forgotten", receipt, 6, "unknown")
line_with("false reason", refusal, 8, "too_old")
line_with("submit not kept", lambda lines: first(lines, "submitted"), 3, lambda round: round + 1)
line_with("seals differ", roaming_read, 5, "other")
line_with("seals differ", lambda lines: first(lines, "copy"), 6, "other")
line_with("sealed round missing", lambda lines: first(lines, "copy"), 5, None)
line_with("gap or repeat", lambda lines: first(lines, "kept"), 3, lambda rounds: rounds[:-1])
line_with("late seal", roaming_read, 4, lambda at: at + 2.1)
line_with("task run early", lambda lines: first(lines, "task", lambda _, job, *__: job == "carry"), 5, 0.0)
line_with("count too high", calm_count, 4, lambda count: count + 1)
line_with("count too low", calm_count, 4, 0)
line_with("count too old", calm_count, 5, 2.1)
line_with("unknown with a majority", calm_count, 4, None)
plant("gap or repeat")(lambda lines: lines.remove(roaming_read(lines)))
plant("gap or repeat")(lambda lines: lines.append(roaming_read(lines)))
plant("count not answered")(lambda lines: lines.append(["unanswered", *calm_count(lines)[1:4]]))
plant("no outcome")(lambda lines: lines.remove(refusal(lines)))
plant("two outcomes")(lambda lines: lines.append([*receipt(lines)[:7], 999, None]))
plant("counted twice")(lambda lines: listed(lines, later=1).append(listed(lines)[0]))
plant("receipt not kept")(lambda lines: listed(lines).pop())
plant("counts what was never sent, or is bad")(lambda lines: seal(lines)["listed"].append(["w0-99", 3, 99]))
plant("key run twice")(lambda lines: seal(lines, "keyed-auto").update(key="k0"))
plant("against the policy")(lambda lines: seal(lines, "refuse")["listed"].append(["w0-0", 2, 0]))
plant("against the policy")(lambda lines: seal(lines, "keyed-auto")["listed"].append(["w0-0", 2, 0]))
plant("over the share")(lambda lines: seal(lines, "narrow")["listed"].extend([["w0-0", 2, 0]] * 3))
plant("wrong status")(lambda lines: (it := seal(lines)).update(status=it["status"][::-1]))
plant("closed early")(lambda lines: seal(lines).update(status="partial", fresh=10, owed=10, elapsed=0.5))
plant("short value unguarded")(lambda lines: (it := seal(lines)).update(guarded=not it["guarded"]))
plant("a client got an error")(lambda lines: lines.append(["error", 0, "NotFound"]))
seal_with("wrong result", value=1)
seal_with("wrong status", quorum=-1)
seal_with("seats do not add up", owed=1)
seal_with("counts differ from the list", late=1)
seal_with("failures invented", failed=20)
seal_with("silent though nothing was lost", silent=1)
seal_with("offered seats called unoffered", unoffered=41)
seal_with("waiting for nobody", waiting=21, owed=21)
seal_with("more waiting and unknown than owed", waiting=21)
plant("exhausted with seats left")(
    lambda lines: seal(lines, "patient", 1).update(closed_by="exhausted", failed=-1)
)
plant("too many attempts")(lambda lines: first(lines, "job")[2].update(attempts=0))
seal_with("sealed out of order", elapsed=2)
seal_with("skipped start", skipped=1)
seal_with("off the schedule", started=0.05)


@plant("schedule shifted")
def _(lines):
    first(lines, "job")[2]["first"] += 0.5


@plant("open past its quorum")
def _(lines):
    # A round that fell short of the whole fan-out's quorum may rightly stay open.
    max((seal(lines, "carry", n) for n in range(1, 15)), key=lambda it: it["fresh"])["elapsed"] += 1


@plant("prompt result not fresh")
def _(lines):
    seal(lines, "patient", 1)["listed"].clear()


@plant("a held seat left the base")
def _(lines):
    """Though its worker was reconnecting, as no majority was left."""
    for line in lines:
        if line[0] == "fault":
            line[1].update(outage=True, nodes=["a", "b", "c"])
    began = first(lines, "fault")[1]["began"]

    def is_fit(_, job, round, at, __):
        """By chance every seat of a round may have answered, which leaves none to take away."""
        return job == "patient" and at > began + 0.2 and seal(lines, job, round)["owed"]

    read = first(lines, "read", is_fit)
    seal(lines, "patient", read[3]).update(owed=0, waiting=0, unknown=0)


@plant("unknown without a cause")
def _(lines):
    lines[:] = [line for line in lines if line[0] not in ("fault", "connected")]
    seal(lines, "patient", 2)["unknown"] += 1


@plant("running seats of the dead")
def _(lines):
    at = first(lines, "job")[2]["first"]
    lines += [["fleet", name, 10, "kill", at - 3, at - 3] for name in ("w0", "w1")]


@plant("cut off, but gave a count")
def _(lines):
    _, node, at, *_ = calm_count(lines)
    lines.append(["fault", {"kind": "x", "nodes": [node], "began": at - 3, "ended": at + 1, "cut_off": True}])


@plant("count too high")
def _(lines):
    """True within 2 s of the question, but not of the answer."""
    count = calm_count(lines)
    count[2] = count[3] - 0.9
    lines.append(["fleet", "w0", 10, "freeze", count[3] - 2.5, count[3] - 2.5])
    lines[:] = [line for line in lines if line[0] != "live" or line is count]


@plant("a moved worker left the count")
def _(lines):
    count = calm_count(lines)
    count[4] -= 1
    arrival = first(lines, "connected")
    lines.insert(lines.index(arrival) + 1, [*arrival[:3], count[3]])


@pytest.mark.timeout(300)
def test_a_true_record_passes_and_every_planted_fault_is_caught(tmp_path):
    with Trial(tmp_path, mixed_jobs(20, 0.2), [10, 10]) as trial:
        time.sleep(7)
        faults.kill(trial, trial.leader(1), 0.5)
        assert not report.broken(trial.finish())
    lines, missed = [line for line in read_folder(tmp_path) if line[0] != "stall"], []
    encoded, before = msgspec.json.encode(lines), set(report.check(Record(lines)))
    for rule, change in PLANTS:
        change(planted := msgspec.json.decode(encoded))
        if rule not in {finding.rule for finding in set(report.check(Record(planted))) - before}:
            missed.append(rule)
    assert not missed
