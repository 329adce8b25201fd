"""Errors to plant in a record, to show that the checker catches them."""

from collections.abc import Callable
from typing import NamedTuple


class Plant(NamedTuple):
    breach: str  # the start of the one that it must add
    kind: str  # of the event that it changes
    job: str  # the start of that event's job's name
    fits: Callable
    change: Callable  # gives the fields to change, or None to drop the event
    is_added: bool = False  # the changed event follows the true one

    def into(self, events):
        """A copy of the record with this error, or None if it has no event that fits."""
        some = list(events[self.kind])
        places = [n for n, e in enumerate(some) if (e.get("j") or "").startswith(self.job) and self.fits(e)]
        if not places or (self.breach.startswith("O5") and not events["restored"]):
            return None
        at = places[len(places) // 2]
        fields = self.change(some[at])
        some[at + self.is_added : at + 1] = [] if fields is None else [some[at] | fields]
        return events | {self.kind: some}


def where(**fields):
    return lambda e: all(e.get(name) == value for name, value in fields.items())


def to(**fields):
    return lambda _: fields


def plus(field, amount):
    return lambda e: {field: e[field] + amount}


def respecified(**settings):
    return lambda e: {"spec": e["spec"] | settings}


def with_source(at, part):
    return lambda e: {"source": [*e["source"][:at], part, *e["source"][at + 1 :]]}


def drop(_):
    return None


COUNTED, COMPLETE, FOLLOWED = where(state="counted"), where(status="complete"), where(by="follow")
PLANTS = [
    Plant("R1", "outcome", "small", COUNTED, plus("to", 1)),
    Plant("R2 refused", "outcome", "small", COUNTED, to(state="refused", why="too_old")),
    Plant("R2 R4", "outcome", "vote", where(why="abstained"), to(why="not_offered")),
    Plant("R5", "seal", "full", COMPLETE, lambda e: {"rows": e["rows"] + e["rows"][-1:]}),
    Plant("R6 C34", "run", "full", where(), to(i="planted")),
    Plant("R7 nodes", "audit", "", where(by="b"), to(whole="planted")),
    Plant("R7 R12", "got", "small", where(by="map"), to(digest="planted")),
    Plant("R8", "seal", "small", COMPLETE, plus("value", 1)),
    Plant("R8", "seal", "vectors", COMPLETE, to(value="planted")),
    Plant("R9 C31", "read", "", where(key="knob"), to(i=2)),
    Plant("R15", "seal", "full", COMPLETE, to(closed_by="cancelled")),
    Plant("T1", "got", "full2", where(by="follow", r=2), plus("t", 3)),
    Plant("T3 the schedule", "seal", "full", COMPLETE, plus("started", 0.1)),
    Plant("S1", "seal", "full", COMPLETE, plus("floor", -1)),
    Plant("S2", "seal", "full", COMPLETE, to(status="partial")),
    Plant("S4", "seal", "full#", where(r=2), to(silent=1)),
    Plant("S8", "seal", "decided", where(closed_by="decided"), to(owed=7)),
    Plant("R10", "seal", "nobody", where(), to(usable=True)),
    Plant("R13", "seal", "stream", where(), plus("end", -5)),
    Plant("S5", "seal", "graced", where(fresh=6), to(unoffered=1)),
    Plant("S7 R12", "seal", "fails", where(r=2), lambda e: {"fresh": 3, "end": e["end"] + 2}),
    Plant("S9 closed before", "seal", "whole", where(), to(elapsed=1)),
    Plant("S9 closed within", "seal", "graced", where(owed=1), plus("end", -0.7)),
    Plant("S12 S15", "seal", "fails", where(), to(silent=1)),
    Plant("S12 S30", "seal", "graced", where(owed=2), to(owed=0)),
    Plant("S16 too many", "job", "fails", where(), respecified(attempts=2)),
    Plant("S16 S18", "job", "fails", where(), respecified(attempts=4)),
    Plant("S19 S21", "benched", "", where(), to(w="b0-1")),
    Plant("S25", "seal", "tags", COMPLETE, to(status="short")),
    Plant("L1 late work passed", "seal", "trickle", where(r=3), plus("end", 3)),
    Plant("L7", "job", "stream", where(), respecified(late="refuse")),
    Plant("P6", "job", "retries", where(), lambda e: {"conduct": e["conduct"] | {"after": 1}}),
    Plant("S23", "run", "mixed", where(version="v1"), to(version="v2")),
    Plant("L3", "seal", "carry", COMPLETE, to(late=9)),
    Plant("N1 N2", "live", "", where(count=24), to(count=99)),
    Plant("C5", "got", "full", FOLLOWED, drop),
    Plant("C5 H9 H12", "got", "batch", where(by="answers"), drop),
    Plant("C6", "call", "spool", where(op="key", err=None), plus("r", 1)),
    Plant("C8 a submit", "call", "batch", where(op="submit", err=None), plus("r", 1)),
    Plant("C17 C27", "call", "vote", where(op="map", err=None), lambda e: {"got": e["got"][1:]}),
    Plant("C23", "seal", "small", COMPLETE, to(cancelled=True)),
    Plant("D12", "expect", "", where(got="same"), to(got="other")),
    Plant("D14", "call", "", where(op="read_deleted"), to(err=None)),
    Plant("P4", "job", "small", where(), respecified(rate=20)),
    Plant("P9", "step", "hangs", where(), drop),
    Plant("P10", "held", "", where(), plus("t", 100)),
    Plant("W1 no", "outcome", "small", COUNTED, drop),
    Plant("W24", "run", "saves", where(), to(saved=[1, 1])),
    Plant("W23 a confirmed", "run", "saves", lambda e: e["attempt"] > 1 and e["saved"], to(saved=None)),
    Plant("P6", "paid", "", where(), plus("t", 5)),
    Plant("T8", "expect", "", where(got=[0, True]), to(got=[1, True])),
    Plant("X3", "expect", "", where(got="Unauthorized"), to(got="done")),
    Plant("O5 O7", "seal", "filed", where(r=1), to(digest="planted")),
    Plant("X12 X13", "run", "every", where(), to(fleet="s0")),
    Plant("J1", "expect", "", where(what="J1 the reserve of periodic seats"), to(got="Overloaded")),
]
ASKED = where(status="complete", withheld=None)
PLANTS += [
    Plant("V1", "seal", "stored-results", COMPLETE, to(damaged="planted")),
    Plant("R8", "seal", "stored-results", COMPLETE, lambda e: {"value": [[v, "x"] for v, _ in e["value"]]}),
    Plant("R8", "seal", "stored-model", COMPLETE, to(value="planted")),
    Plant("R8", "seal", "stored-passed", COMPLETE, lambda e: {"value": [[v, False] for v, _ in e["value"]]}),
    Plant("C33 W23", "run", "stored-inputs", where(), to(whole=False)),
    Plant("R6 C34", "seal", "stored-inputs", COMPLETE, to(asked=False)),
    Plant("W24", "run", "stored-states", where(), to(saved=[1, 1])),
    Plant("V2", "expect", "reused", where(), to(got="Damaged")),
    Plant("V3", "expect", "", where(what="V3 states that outlast their rounds"), to(got=["planted"])),
    Plant("G1 a source's round was missed", "seal", "echo", ASKED, drop),
    Plant("G1 a source's round was fed twice", "seal", "echo", ASKED, with_source(0, 1)),
    Plant("G1 a complete stage", "seal", "stage3", ASKED, plus("r", 10**6), is_added=True),
    Plant("G2 a stage names", "seal", "stage2", ASKED, with_source(2, "planted")),
    Plant("G2 a task got", "run", "stage3", where(), with_source(2, 1)),
    Plant("G2 a task got", "run", "digests", where(), with_source(2, [])),
    Plant("G3 a stage's status", "seal", "branch", where(status="partial"), to(status="complete")),
    Plant("G3 a short", "seal", "stage2", where(withheld="short"), to(withheld=None)),
    Plant("G3 an answer", "seal", "stage3", ASKED, to(withheld="expired")),
    Plant("G4 a key's second", "expect", "stage2", where(), plus("got", -1)),
    Plant("R5", "job", "samples#", where(), respecified(seats_per_worker=1)),
    Plant("M2", "run", "samples-lost", where(), lambda e: {"s": e["s"] ^ 1}),
    Plant("M3", "run", "samples-failed", where(), lambda e: {"v": 1, "t": e["t"] + 1}, is_added=True),
    Plant("R8", "seal", "ballots#", COMPLETE, lambda e: {"value": [e["value"][0] + 0.1, *e["value"][1:]]}),
    Plant("R8", "seal", "scores", COMPLETE, lambda e: {"value": [e["value"][0], 4.4321, *e["value"][2:]]}),
    Plant("K2", "seal", "ballots-decided", where(closed_by="decided"), to(owed=9)),
    Plant("U1", "run", "stage3", where(), to(old=True)),
    Plant("U2", "run", "samples#", where(old=False), to(old=True)),
    Plant("O5 O7", "seal", "stored-results", where(r=1), to(value="planted")),
]
