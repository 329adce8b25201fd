"""Reads what `meter.py` recorded: where the CPU went, which rounds were slow, and what held them up.

Run `python tools/storm/accounts.py FOLDER [FROM_S TO_S]` to look again at part of a run.
"""

import itertools
import json
import math
from collections import Counter, defaultdict
from pathlib import Path

import click
import numpy as np

from tallyhouse.wire.mesh import TICK_S

BUCKET_S = 0.5  # slow rounds are grouped by when they would usually have been answered
SPAN_S = 4


class Accounts:
    """Times are seconds from the run's `window` event."""

    def __init__(self, folder):
        self.events = defaultdict(lambda: defaultdict(list))  # by kind, then by process
        for path in Path(folder).rglob("*.jsonl"):
            rows = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
            name = "/".join(rows[0][2:]) if rows and rows[0][0] == "process" else ""
            for kind, *fields in rows:
                self.events[kind][name, path].append(fields)
        [[(_, self.zero, self.duration_s)]] = self.events["window"].values()

    def within(self, kind, begin, end):
        for (name, _), rows in self.events[kind].items():
            if rows := [(at - self.zero, *rest) for at, *rest in rows if begin <= at - self.zero <= end]:
                yield name, rows

    def cpu(self, begin, end, least=0.004):
        """A line for each role and unit of work, with each function's cores and calls a second."""
        for role, rows in sorted(self._spent(begin, end).items()):
            yield f"{role} {sum(cores for cores, _ in rows.values()):.2f}"
            for unit, keys in itertools.groupby(sorted(rows), lambda key: key.split()[0]):
                costs = [(key.split()[1].split(".")[-1], *rows[key]) for key in keys]
                named = [f"{name} {cores:.3f} {calls:.0f}/s" for name, cores, calls in costs if cores > least]
                if named:
                    yield f"  {unit} {sum(cores for _, cores, _ in costs):.2f}: {', '.join(named)}"

    def _spent(self, begin, end):
        roles = defaultdict(lambda: defaultdict(lambda: np.zeros(2)))
        for name, rows in self.within("spent", begin - 0.1, end + 0.1):
            first, last = rows[0][1], rows[-1][1]
            spent = {key: np.subtract(row, first.get(key, 0)) / (1e9, 1) for key, row in last.items()}
            for key, row in spent.items():
                roles[_role(name)][key] += row / (end - begin)
        return roles

    def lines(self, role, begin, end, most=25):
        """The costliest lines, each with its caller and its cores."""
        spent = Counter()
        for name, rows in self.within("lines", begin + 0.1, end + 0.1):
            for _, lines in rows if _role(name) == role else ():
                spent.update(lines)
        return [f"{ns / 1e9 / (end - begin):.3f} {line}" for line, ns in spent.most_common(most)]

    def tail(self, begin, end, most=14):
        """Answer times, and then why each burst among the slowest 1.5% of rounds was slow, in milliseconds.

        `sent` is by how much its tasks were late. `results` is when it had as many as its final quorum, and
        `news` how much longer it waited to know that, with a ? if seats were in doubt meanwhile.
        """
        held, took, shard, sent, results, news, doubt, delivery = np.array(
            [*self.rounds(begin, end).values()]
        ).T
        usual, slow, *_ = levels = np.percentile(took, [50, 98.5, 99, 99.9])
        yield f"{len(took)} rounds; p50, 98.5, 99, 99.9: {_ms(*levels)}; delivery {_ms(np.median(delivery))}"
        spans = (held - took - begin) // SPAN_S
        yield f"p50 by {SPAN_S} s: {_ms(*(np.median(took[spans == each]) for each in np.unique(spans)))}"
        entries = np.array([row for _, rows in self.within("entry", begin, end) for row in rows])
        began = (entries[:, 0] + self.zero - entries[:, 1]) % TICK_S
        yield f"entries begin {_ms(np.median(began))} after a tick, and take {_ms(np.median(entries[:, 1]))}"
        buckets = (held - took + usual) // BUCKET_S * BUCKET_S
        bursts = Counter(zip(buckets[took > slow], shard[took > slow].astype(int), strict=True))
        yield "due shard:rounds took sent results news delivery gap/commit/horizon/greeted"
        for (at, each), count in sorted(bursts.most_common(most)):
            picked = (took > slow) & (buckets == at) & (shard == each)
            medians = (np.median(column[picked]) for column in (took, sent, results, news))
            mark = "?" * int(np.median(doubt[picked] - results[picked]) > -2 * TICK_S)
            rest = _ms(np.median(delivery[picked])), _ms(*self._entries(each, at), between="/")
            yield f"{at:.1f} {each}:{count} {_ms(*medians)}{mark} {' '.join(rest)}"

    def rounds(self, begin, end):
        """By shard and key."""
        sent, quorums, rows = {}, {}, {}
        for _, offers in self.within("offer", -math.inf, math.inf):
            for _, shard, key, late, count in offers:
                sent[shard, key] = max((count, late), sent.get((shard, key), (0, 0)))
        for name, found in self.within("quorum", -math.inf, math.inf):
            quorums |= {(int(name.rpartition("-")[2]), key): times for _, key, *times in found}
        for _, answers in self.within("answer", -math.inf, math.inf):
            for held, took, sealed, shard, key, elapsed in answers:
                if begin <= held - took < end:
                    results, doubt = quorums.get((shard, key), (elapsed, 0))
                    _, late = sent.get((shard, key), (0, 0))
                    delivery = held - (sealed - self.zero)
                    rows[shard, key] = held, took, shard, late, results, elapsed - results, doubt, delivery
        return rows

    def costliest(self, role, begin, end, most=9):
        """One line of a role's cores, and of its functions' shares in them."""
        spent = Counter(
            {key.split()[1].split(".")[-1]: row[0] for key, row in self._spent(begin, end)[role].items()}
        )
        named = (
            f"{_brief(name)} {cores * 100 / spent.total():.0f}" for name, cores in spent.most_common(most)
        )
        described = self._spent(begin, end)[role]["evidence Assignment.describe"][1]
        head = f"{begin:g} to {end:g} s, {role} {spent.total():.2f}, {described:.0f} described/s"
        return f"{head}: {', '.join(named)}"

    def most_of_fleet(self, begin, end):
        rows = [row for _, rows in self.within("fleet", begin, end) for _, row in rows]
        return "most on a gateway: " + ", ".join(f"{key} {max(row[key] for row in rows)}" for key in rows[0])

    def fleet(self, begin, end):
        """A line for each gateway: the most of each figure that is not always 0, in each half second."""
        for name, rows in sorted(self.within("fleet", begin, end)):
            parts = [
                [row for _, row in part]
                for _, part in itertools.groupby(rows, lambda row: row[0] // BUCKET_S)
            ]
            most = {key: [max(row[key] for row in part) for part in parts] for key in rows[0][1]}
            figures = (
                f"{key[:4]} {','.join(map(str, each))}" for key, each in most.items() if max(each) > 50
            )
            yield f"{name[:3]}{name[-1]} {' '.join(figures)}"

    def _entries(self, shard, at):
        found = self.within("entry", at - BUCKET_S, at + 2 * BUCKET_S)
        rows = np.array(sorted(row for name, rows in found if name.endswith(f"-{shard}") for row in rows))
        if len(rows) < 2:
            return ()
        later = rows[1:, 0] >= at
        return np.diff(rows[:, 0])[later].max(initial=0), *rows[1:][later, 1:].max(axis=0, initial=0)

    def stalls(self, begin, end, most=6):
        """The calls that used most CPU without a break, in milliseconds: in all, of CPU, and by function."""
        found = [(row, name) for name, rows in self.within("stall", begin, end) for row in rows]
        yield f"{len(found)} stalls"
        for (at, took, cpu, costs), name in sorted(sorted(found, key=lambda each: -each[0][2])[:most]):
            named = " ".join(f"{_brief(function)} {ns / 1e6:.0f}" for function, ns in costs)
            yield f"{at - took:.2f} {name[:3]}{name[-1]} {_ms(took, cpu, between='/')} {named}"


def _brief(function):
    return function.strip("_")[:8]


def _role(name):
    return "catalog" if name.endswith("replica-0") else name.split("/")[1].split("-")[0]


def _ms(*seconds, between=" "):
    return between.join(f"{each * 1000:.0f}" for each in seconds)


@click.command()
@click.argument("folder")
@click.argument("span", nargs=-1, type=float)
@click.option("--lines", metavar="ROLE", help="The costliest lines of a gateway or replica: see meter.py.")
def main(folder, span, lines):
    accounts = Accounts(folder)
    span = span or (0, accounts.duration_s)
    if lines:
        print(*accounts.lines(lines, *span, 50), sep="\n")
    else:
        print(*accounts.cpu(*span), *accounts.stalls(*span, 30), sep="\n")
        print(*accounts.fleet(*span), *accounts.tail(*span), sep="\n")


if __name__ == "__main__":
    main()
