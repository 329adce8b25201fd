"""`python -m tests.promises TRIAL FOLDER`: the long trials, and checking a kept record."""

import argparse
import math
import random
import sys
import time
from contextlib import nullcontext
from pathlib import Path
from threading import Timer

from tests.promises import backups, faults, report
from tests.promises.fleet import named, question
from tests.promises.record import Record, read_folder
from tests.promises.trial import (
    PANEL_SLOTS,
    Trial,
    extreme_jobs,
    mixed_jobs,
    panel_jobs,
    queue_jobs,
    steady_jobs,
)

FLEETS = [20] * 6
SHARDS = 4  # one of them for the steady jobs
CALM_S = 3
BACKUP_EVERY = 6  # faults


def deal(count, only, relays):
    kinds = [getattr(faults, name) for name in only] or faults.ALL + (faults.OF_RELAYS if relays else ())
    deck = [kind for _ in range(math.ceil(count / len(kinds))) for kind in random.sample(kinds, len(kinds))]
    return deck[:count]


def strike(trial, fault, shard):
    time.sleep(random.uniform(0.5, CALM_S))
    fault(trial, trial.leader(shard), random.choice([0.4, random.uniform(0.6, 2), 3, 6]))


def chaos(folder, count, only, **workers):
    """Every kind of fault in turn, mostly on a leader, while workers freeze, die and are replaced."""
    jobs = mixed_jobs(80, 0.1) | steady_jobs(80)
    with Trial(folder, jobs, FLEETS, shards=SHARDS, gateways=2, proxies=True, **workers) as trial:
        for fault in deal(count, only, trial.relays):
            time.sleep(CALM_S)
            fleet, action = random.choice(trial.fleets), random.choice(["freeze", "kill", None, None])
            meanwhile = Timer(random.uniform(0, 0.6), trial.signal, (fleet, action))
            if action:
                meanwhile.start()
            fault(trial, trial.leader(random.randrange(SHARDS + 1)), random.choice([0.4, 3, 3, 6]))
            if action:
                meanwhile.join()
            if action == "freeze":
                trial.signal(fleet, "thaw")
            elif action == "kill":
                trial.hire(fleet.count)
        time.sleep(CALM_S)
        return trial.finish()


def panels(folder, count, only, **workers):
    """The same faults, while slots are scarce and no worker stops. So no long round may lose any seat."""
    fleets = [10] * 4
    jobs, workers = panel_jobs(sum(fleets)), workers | {"slots": PANEL_SLOTS}
    with Trial(folder, jobs, fleets, shards=2, gateways=2, proxies=True, **workers) as trial:
        for fault in deal(count, only, trial.relays):
            strike(trial, fault, random.randrange(3))
        time.sleep(CALM_S)
        return trial.finish()


def extremes(folder, count, only, **workers):
    """The same faults, while jobs are at the stated limits."""
    fleets = [10] * 4
    with Trial(folder, extreme_jobs(sum(fleets)), fleets, gateways=2, proxies=True, **workers) as trial:
        for fault in deal(count, only, trial.relays):
            strike(trial, fault, random.randrange(3))
        time.sleep(CALM_S)
        return trial.finish()


def dealing(folder, count, only, **workers):
    """A majority freezes while large inputs that need every worker are on their way."""
    plan = extreme_jobs(40)["input"] | {"pace_s": 1000, "deadline": 22}
    with Trial(folder, {"first": plan, "second": plan}, [10] * 4, gateways=2, **workers) as trial:
        jobs = [trial.client.job(name) for name in trial.jobs]
        for n, fault in enumerate(deal(count, only or ["freeze_majority"], trial.relays)):
            time.sleep(2)
            leader, key = trial.leader(trial.jobs["first"]["shard"]), f"aimed-{n}"
            rounds = [job.submit(named(plan["input"], key), key=key) for job in jobs]
            time.sleep(random.uniform(0, 0.04))
            fault(trial, leader, random.choice([3, 6]))
            for round in rounds:
                round.result(timeout=2 * plan["deadline"])
        return trial.finish()


def queues(folder, count, only, **workers):
    """The same faults, while inputs are throttled, cancelled and piled up. Some strike a backup."""
    with Trial(folder, queue_jobs(), [10] * 4, gateways=2, proxies=True, **workers) as trial:
        for n, fault in enumerate(deal(count, only, trial.relays), 1):
            with nullcontext() if n % BACKUP_EVERY else backups.being_taken(trial, f"backup-{n}"):
                strike(trial, fault, trial.jobs[random.choice(list(trial.jobs))]["shard"])
        time.sleep(CALM_S)
        trial.finish()
    backups.restore_all(folder, "piled")
    return Record(read_folder(folder))


def failover(folder, count, only, **workers):
    """Kills and freezes a shard's leader, or its whole node, just as it seals a round."""
    target = {"aggregate": "sum", "fanout": 40, "late": "carry", "close": "deadline"}
    quick = target | {"every": 0.25, "deadline": 0.25, "input": question("q", work_s=0.3)}
    steady = target | {"every": 0.5, "deadline": 0.5, "input": question("q", work_s=0.6), "apart": True}
    targets = {f"target-{n}": steady if n < 2 else quick for n in range(2 * SHARDS)}
    jobs = targets | mixed_jobs(60, 0.1) | steady_jobs(60)
    kinds = only or ("kill", "freeze", "kill_process", "freeze_process")
    with Trial(folder, jobs, FLEETS, shards=SHARDS, gateways=2, probes=True, **workers) as trial:
        time.sleep(CALM_S)
        for n in range(count):
            name, kind = random.choice(list(targets)), kinds[n % len(kinds)]
            job = trial.jobs[name]
            leader = trial.leader(job["shard"])
            round = math.ceil((time.monotonic() + 0.1 - job["first"]) / job["every"])
            aim = {"at": job["first"] + round * job["every"] + random.uniform(0, 0.01), "aim": (name, round)}
            if kind.endswith("process"):
                aim["process"] = f"replica-{job['shard']}"
            getattr(faults, kind)(trial, leader, random.uniform(0.6, 1.6), **aim)
            time.sleep(random.uniform(0.2, 0.8))
        time.sleep(CALM_S)
        return trial.finish()


TRIALS = {trial.__name__: trial for trial in (chaos, panels, extremes, dealing, queues, failover)}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trial", choices=[*TRIALS, "check"])
    parser.add_argument("folder", type=Path, help="for the record and the nodes' files")
    parser.add_argument("--faults", type=int, default=len(faults.ALL))
    parser.add_argument("--only", nargs="+", default=(), help="names from faults.py")
    parser.add_argument("--seed", type=int, default=0, help="fixes the faults, though not the timing")
    parser.add_argument("--relays", type=int, default=0)
    parser.add_argument("--pythons", nargs="+", default=[sys.executable], help="of the workers' releases")
    args = parser.parse_args()
    random.seed(args.seed)
    if args.trial == "check":
        record = Record(read_folder(args.folder))
    else:
        args.folder.mkdir(parents=True)
        workers = {"relays": args.relays, "pythons": args.pythons}
        record = TRIALS[args.trial](args.folder.absolute(), args.faults, args.only, **workers)
    findings = report.check(record)
    broken = report.describe(record, [finding for finding in findings if not finding.starved])
    if starved := report.describe(record, [finding for finding in findings if finding.starved]):
        print("Not judged, because the machine was starved:", *starved, sep="\n")
    print(*report.summary(record), *(broken or ["No promise was broken."]), sep="\n")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
