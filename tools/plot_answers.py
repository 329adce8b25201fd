"""Plots a drill's answer times: python tools/plot_answers.py ROUNDS.csv SCENARIO.toml OUT.png

ROUNDS.csv comes from `tallyhouse drill --rounds`. Needs matplotlib.
"""

import csv
import sys
import tomllib
from pathlib import Path

import matplotlib.pyplot as plt

rounds, scenario, out = map(Path, sys.argv[1:])
plan = tomllib.loads(scenario.read_text())
rows = list(csv.DictReader(rounds.read_text().splitlines()))
rows = [row for row in rows if 0 <= float(row["start_s"]) < plan["duration_s"]]
figure, axes = plt.subplots(figsize=(11, 4.5), layout="constrained")
axes.scatter(*([float(row[name]) for row in rows] for name in ("start_s", "answer_ms")), s=2, alpha=0.35)
for number, event in enumerate(plan["events"]):
    axes.axvline(event["at_s"], color="gray", linewidth=0.6)
    axes.text(event["at_s"] + 0.2, 1930 - 90 * (number % 5), event["do"].replace("_", " "), fontsize=8)
axes.set(xlabel="scheduled start (s)", ylabel="answer time (ms)", ylim=(0, 2050), title=scenario.name)
figure.savefig(out, dpi=110)
