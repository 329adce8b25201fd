"""A record read back and indexed, with the breaches found in it."""

import math
from collections import Counter, defaultdict

import msgspec


def read_events(folder, files="*"):
    """By kind, in order of time."""
    events = defaultdict(list)
    for path in folder.glob(f"{files}.jsonl"):
        for line in path.read_bytes().split(b"\n")[:-1]:
            event = msgspec.json.decode(line)
            events[event["e"]].append(event)
    for some in events.values():
        some.sort(key=lambda event: event["t"])
    return events


def grouped(events, *fields):
    groups = defaultdict(list)
    for event in events:
        groups[tuple(event[field] for field in fields) if len(fields) > 1 else event[fields[0]]].append(event)
    return groups


class Record:
    def __init__(self, folder, events):
        self.folder, self.events = folder, events
        self.breaches, self.counts = defaultdict(list), Counter()
        begin = events["begin"][0]
        self.began, self.until, self.options = begin["t"], begin["until"], begin["options"]
        self.faults, self.fleets = events["fault"], grouped(events["fleet"], "name")
        ended = {e["name"] for e in events["fleet"] if e["what"] in ("kill", "term")}
        self.lasting = set(self.fleets) - ended
        self.jobs = {job["j"]: job for job in events["job"]}
        self.calls = grouped(events["call"], "j", "op")
        self.audits = grouped(events["audit"], "j")
        self.seals = {(s["j"], s["r"]): s for s in events["seal"]}
        self.seals_of = grouped(events["seal"], "j")
        for seal in events["seal"]:
            seal["start"] = seal["end"] - seal["elapsed"]
        self.runs = {run["v"]: run | {"how": None, "end": math.inf} for run in events["run"]}
        for end in events["end"]:
            self.runs[end["v"]].update(how=end["how"], end=end["t"])
        self.of_round = grouped(self.runs.values(), "j", "r")
        self.of_task = grouped(self.runs.values(), "j", "w", "r", "s")
        self.of_worker = grouped(self.runs.values(), "w")
        self.unreadable = grouped(events["unreadable"], "name", "r")
        self._settings = {}

    def settings(self, j, name):
        """Every value that a job's setting may ever have had."""
        if (j, name) not in self._settings:
            later = [call["new"][name] for call in self.calls[j, "update"] if name in call["new"]]
            self._settings[j, name] = [self.jobs[j]["spec"].get(name), *later]
        return self._settings[j, name]

    def fixed(self, j, name):
        """A setting's value, or None if it may have changed."""
        first, *later = self.settings(j, name)
        return first if all(value == first for value in later) else None

    def called(self, j, ops, before):
        return any(call["t0"] < before for op in ops for call in self.calls[j, op])

    def faults_in(self, a, b, after=3):
        """Those from whose start until `after` seconds past their healing overlaps the time from a to b."""
        return [fault for fault in self.faults if fault["t0"] <= b and a <= fault["t"] + after]

    def outage(self, a, b, after=1):
        """Whether a majority may have been missing."""
        return any(fault["reach"] for fault in self.faults_in(a, b, after))

    def stood_still(self, a, b):
        """Whether every machine may have rebooted, which stops the shard's clock."""
        return any(f["reach"] and "power" in f["kind"] + f["note"] for f in self.faults_in(a, b, 0))

    def flag(self, what, t, *evidence):
        def shown(item):
            if not isinstance(item, dict):
                return str(item)[:900]
            times = {
                k: round(item[k] - self.began, 2) for k in ("t", "t0", "t1", "start", "end") if k in item
            }
            fields = {k: v for k, v in (item | times).items() if v and k not in ("e", "digest", "seats")}
            return " ".join(f"{k}={str(v)[:250]}" for k, v in fields.items())

        near = [shown(fault) for fault in self.faults_in(t - 3, t + 1)]
        self.breaches[what].append(f"@{t - self.began:.2f} {' | '.join(map(shown, evidence))} {near}")
