"""Prints where a drill's time went: in each phase of a round, on each kind of machine, and in the slowest 1%.

Run `python tools/storm/phases.py FOLDER` on what `marks.py` and `gauges.py` recorded. Each machine's records
may be in a folder of their own under it. Times are milliseconds from a round's scheduled start.
"""

import math
from collections import Counter, defaultdict

import click
import numpy as np
from accounts import Accounts

SLOWEST = 0.01
CLOCK_S = 0.1  # by which a leader's start of a round may differ from the auditor's
PARTS = "work", "start", "hold", "trip", "news", "commit", "reader"  # the first five are as in timeline.py
CORES = "user", "kernel", "interrupts", "iowait", "stolen", "idle"
LEAST_CORES = 0.005


class Rounds:
    """A column for each figure, with a row for each timed round that both a leader and an auditor marked."""

    def __init__(self, accounts):
        decided, found, self.unmarked = defaultdict(list), [], 0
        for name, rows in accounts.within("decided", -math.inf, math.inf):
            for _, key, times in rows:
                decided[int(name.rpartition("-")[2]), key].append(times)
        for _, rows in accounts.within("round", -math.inf, math.inf):
            for _, key, row in rows:  # a deposed leader may have marked a seal that did not stand
                marks = [times for times in decided[row["shard"], key] if times[-1] < row["took"] + CLOCK_S]
                found += [(row, max(marks, key=lambda times: times[-1]))] if marks else []
                self.unmarked += not marks
        self.rows = [row for row, _ in found]
        self.start, self.took, self.shard = map(self.column, ("start", "took", "shard"))
        *self.verdicts, quorum, self.sealed, self.committed = np.array([times for _, times in found]).T
        moments = *self.column("stages").T, quorum, self.sealed, self.committed, self.took
        self.parts = np.diff(moments, axis=0, prepend=0).T
        self.is_slow = self.took >= np.quantile(self.took, 1 - SLOWEST)

    def column(self, name, *place):
        return np.array([row[name][place[0]] if place else row[name] for row in self.rows])

    def phases(self):
        yield "| Phase | Typical: half, 90%, last | Slowest 1%: half, 90%, last |"
        names = {"arrived": "Tasks out", "finished": "Work", "sent": "Results sent"}
        levels = {
            f"{name}, by {unit}": self.column(moment, place)
            for moment, name in names.items()
            for place, unit in enumerate(("seat", "machine"))
        }
        levels["Results in, by seat"] = np.array(self.verdicts).T
        levels |= {"Sealed": self.sealed, "Committed": self.committed, "At its reader": self.took}
        for name, times in levels.items():
            yield _row(name, *(_ms(np.median(each, axis=0)) for each in (times, times[self.is_slow])))

    def causes(self, step_s):
        """Means add up, which medians do not."""
        yield _row("Rounds", "Count", "Of the slowest 1%", "Mean", "Worst", *PARTS)
        groups = {"All": np.ones(len(self.took), bool), "The slowest 1%": self.is_slow}
        spans = self.start // step_s * step_s
        for span in np.unique(spans):
            groups[f"From {span:g} s"] = spans == span
        for name, picked in groups.items():
            times = self.took[picked].mean(), self.took[picked].max(), *self.parts[picked].mean(axis=0)
            yield _row(name, picked.sum(), self.is_slow[picked].sum(), *map(_ms, times))

    def last_machines(self):
        for moment in "arrived", "sent":
            counts = Counter(self.column(moment, 2).tolist())
            most = ", ".join(str(count) for _, count in counts.most_common(5))
            yield f"Last to have {moment}: {len(counts)} machines in turn, the commonest {most} times"


def machines(accounts, begin, end):
    """By role, each machine's name and its rates: in all, in each second, and of each kind of process."""
    roles = defaultdict(list)
    for name, rows in accounts.within("gauges", begin - 0.5, end + 0.5):
        if len(rows) < 2:
            continue
        (first_at, _, first), (last_at, _, last) = rows[0], rows[-1]
        host, role = name.split("/")
        times, span_s = np.array([row[0] for row in rows]), last_at - first_at
        gains = {gauge: np.diff([row[1][gauge] for row in rows]) for gauge in rows[0][1]}
        means = {gauge: gain.sum() / span_s for gauge, gain in gains.items()}
        peaks = {gauge: (gain / np.diff(times).clip(1)).max() for gauge, gain in gains.items()}
        kinds = {kind: np.subtract(row, first.get(kind, 0)) / span_s for kind, row in last.items()}
        roles[role].append((host, means, peaks, kinds))
    return roles


def describe_machines(name, found):
    """The mean machine among these."""
    means = {gauge: np.mean([each[1][gauge] for each in found]) for gauge in found[0][1]}
    peaks = {gauge: max(each[2][gauge] for each in found) for gauge in means}
    cores = sum(means[gauge] for gauge in CORES)
    shares = ", ".join(f"{gauge} {means[gauge] / cores:.1%}" for gauge in (*CORES, "queued"))
    yield f"{name}, {cores:.1f} cores: {shares}; most stolen in a second {peaks['stolen']:.2f}"
    rates = (f"{gauge} {means[gauge]:,.0f} ({peaks[gauge]:,.0f})" for gauge in list(means)[len(CORES) + 1 :])
    yield f"  a second (at most): {', '.join(rates)}"
    kinds = defaultdict(lambda: np.zeros(2))
    for *_, each in found:
        for kind, row in each.items():
            kinds[kind] += row / len(found)
    busy = [(kind, *row) for kind, row in sorted(kinds.items()) if row[0] >= LEAST_CORES]
    yield "  cores (and waiting for one): " + ", ".join("{} {:.3f} ({:.3f})".format(*row) for row in busy)


def waits(accounts, begin, end):
    for kind in "committed", "synced":
        for name, rows in sorted(accounts.within(kind, begin, end)):
            if not name.endswith("-0"):
                took = np.array(rows)[:, 1]
                share = took.sum() / max(rows[-1][0] - rows[0][0], 1)
                yield f"{name} {kind} {len(took)} in {_levels(took)}: {share:.0%} of the time"
    trips = defaultdict(list)
    for _, rows in accounts.within("trip", begin, end):
        for _, peer, took_s in rows:
            trips[peer].append(took_s)
    for peer, took in sorted(trips.items()):
        yield f"{len(took)} round trips to {peer} in {_levels(took)}"


def _levels(seconds):
    return "{:.1f}, {:.1f}, {:.1f} and {:.0f} ms at p50, p90, p99 and worst".format(
        *np.percentile(seconds, [50, 90, 99, 100]) * 1000
    )


def _ms(seconds):
    return ", ".join(f"{each * 1000:,.0f}" for each in np.atleast_1d(seconds))


def _row(*cells):
    return f"| {' | '.join(map(str, cells))} |"


@click.command()
@click.argument("folder")
@click.argument("span", nargs=-1, type=float)
@click.option("--step-s", default=2.0, help="Group the rounds by when they started, this far apart.")
def main(folder, span, step_s):
    """A SPAN, from and to, is that of the machines' figures."""
    accounts = Accounts(folder)
    span, rounds = span or (0, accounts.duration_s), Rounds(accounts)
    print(f"{len(rounds.took)} rounds, and {rounds.unmarked} unmarked, in {_levels(rounds.took)}")
    print(f"Their work alone: {_levels(rounds.parts[:, 0])}")
    print(f"A typical one has {np.median(rounds.column('machines')):.0f} machines")
    print(*rounds.phases(), "", *rounds.causes(step_s), "", *rounds.last_machines(), sep="\n")
    for role, found in sorted(machines(accounts, *span).items()):
        for name, some in [(f"{len(found)} {role}", found)] if len(found) > 9 else _each(role, found):
            print(*describe_machines(name, some), sep="\n")
    print(*waits(accounts, *span), sep="\n")


def _each(role, found):
    return [(f"{role} {each[0]}", [each]) for each in sorted(found, key=lambda each: each[0])]


if __name__ == "__main__":
    main()
