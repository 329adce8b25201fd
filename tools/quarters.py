"""Shows what drifts in a long drill: python tools/quarters.py ROUNDS.csv USAGE.csv

The files come from `tallyhouse drill --rounds --usage`. It prints a Markdown table with a column for each
quarter of the timed part. Memory and descriptors are medians, so that a node's restart does not hide a trend.
"""

import csv
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

rounds, usage = (list(csv.DictReader(Path(path).read_text().splitlines())) for path in sys.argv[1:])
duration_s = max(float(row["at_s"]) for row in usage)


def show(name: str, points: list[tuple[float, float]], level: float = 0.5) -> None:
    times, values = np.array(points).T
    quarters = [values[(times * 4 // duration_s == n) & ~np.isnan(values)] for n in range(4)]
    cells = [np.quantile(each, level, method="higher") if len(each) else np.nan for each in quarters]
    print("|", name, *(f"| {cell:,.0f}" for cell in cells), f"| {cells[3] / cells[0] - 1:+.1%} |")


print("| Quarter | 1 | 2 | 3 | 4 | Last against first |\n| --- | --- | --- | --- | --- | --- |")
for name, level in ("p50", 0.5), ("p99", 0.99), ("worst", 1):
    show(f"Answer {name}, ms", [(float(row["start_s"]), float(row["answer_ms"])) for row in rounds], level)
for column, title in ("resident_mb", "Memory, MB"), ("descriptors", "Descriptors"):
    for kind, whose in ("", "all"), ("gateway", "gateways"), ("replica", "replicas"), ("front", "fronts"):
        totals: defaultdict[float, float] = defaultdict(float)
        for row in usage:
            totals[float(row["at_s"])] += float(row[column]) * row["process"].startswith(kind)
        show(f"{title}: {whose}", list(totals.items()))
