"""Judges the failure detector, its parts and fixed timeouts in a seeded model of one gateway's workers.

python tools/detectors.py journal/detectors.png     # needs matplotlib; about two minutes
"""

import math
import sys
from typing import Any
from unittest.mock import patch

import matplotlib.pyplot as plt
import numpy as np
from numpy.typing import NDArray

from tallyhouse.gateway.core import JUDGE_S
from tallyhouse.liveness import detector
from tallyhouse.timers import BEAT_S

Column = NDArray[Any]

WORKERS, HOST_WORKERS, SEEDS = 5000, 100, 3
LEARN_S, WAVE_AT_S, END_S = 10, 50, 53
LONE, WAVE = slice(19), slice(19, 19 + WORKERS * 3 // 10)
CONDITIONS = "quiet", "jitter", "1% loss", "starved workers", "starved gateway"


def frozen(margin_s: float) -> dict[str, float]:
    return {"FIRST_MARGIN_S": margin_s, "SAMPLES": math.inf}


# Each is the real class, with some of its constants changed.
FIXED = {f"fixed {s} s": frozen(s - BEAT_S) | {"LONE_BEATS": 1} for s in (0.3, 0.35, 0.45, 0.6, 0.8, 1.0)}
ADAPTIVE: dict[str, dict[str, float]] = {
    "learned margin only": {"LONE_BEATS": 1},
    "crowd rule only": frozen(0.05),
    "as built": {},
}


def deaths(rng: np.random.Generator) -> Column:
    """Lone deaths two seconds apart, and then a wave."""
    dies = np.full(WORKERS, math.inf)
    dies[LONE] = LEARN_S + 2 * np.arange(LONE.stop) + rng.random(LONE.stop)
    dies[WAVE] = WAVE_AT_S
    return rng.permutation(dies)


def frames(condition: str, dies: Column, rng: np.random.Generator) -> tuple[Column, Column]:
    """When each frame arrives, in order, and whose it is. Results make about 5.5 frames a second in all."""
    shape = WORKERS, END_S * 8
    lag = rng.exponential(0.03 if condition == "starved workers" else 0.002, shape)
    sent = np.cumsum(np.minimum(BEAT_S, rng.exponential(1 / 3, shape)) + lag, axis=1)
    if condition == "starved workers":  # each host also stalls about every 20 s
        for host in np.split(sent, WORKERS // HOST_WORKERS):
            for at in np.sort(rng.uniform(0, END_S, rng.poisson(END_S / 20))):
                until = at + rng.uniform(0.1, 0.5)
                host[(host > at) & (host < until)] = until
    arrives = sent + (rng.lognormal(math.log(0.03), 0.7, shape) if condition == "jitter" else 0.0005)
    if condition == "1% loss":  # a retransmission takes 0.2 s, and twice as long each time
        arrives += 0.2 * (2.0 ** (rng.geometric(0.99, shape) - 1) - 1)
    arrives = np.maximum.accumulate(arrives, axis=1)  # TCP keeps the order
    senders, which = np.nonzero(sent < dies[:, None])
    order = np.argsort(arrives[senders, which])
    return arrives[senders, which][order], senders[order]


def looks(condition: str, rng: np.random.Generator) -> Column:
    """When the gateway reads its sockets and judges. A starved one stalls about once a second."""
    gaps = np.full(int(END_S / JUDGE_S), JUDGE_S)
    if condition == "starved gateway":
        gaps += (rng.random(len(gaps)) < JUDGE_S) * rng.uniform(0.05, 0.4, len(gaps))
    times = np.cumsum(gaps)
    return times[times < END_S]


def judge(dies: Column, times: Column, heard: list[Column]) -> tuple[float, float, float]:
    """Median ms to notice a lone death and one in the wave, and the % of the living that are suspected."""
    judged = detector.Detector(WORKERS)
    connected, live = np.ones((2, WORKERS), bool)
    last_live, wrong = np.zeros(WORKERS), []
    for now, slots in zip(times.tolist(), heard, strict=True):
        judged.hear(slots, now)
        last_live[live] = now
        live = judged.judge(connected, live, now)
        if LEARN_S < now < WAVE_AT_S:
            wrong.append(np.count_nonzero(~live & (dies > now)) / WORKERS)
    took_ms = (last_live - dies) * 1000
    lone, wave = (float(np.median(took_ms[who])) for who in (dies < WAVE_AT_S, dies == WAVE_AT_S))
    return lone, wave, 100 * float(np.mean(wrong))


def measure(condition: str) -> dict[str, Column]:
    """Every detector sees the same frames."""
    runs: dict[str, list[tuple[float, float, float]]] = {name: [] for name in FIXED | ADAPTIVE}
    for seed in range(SEEDS):
        rng = np.random.default_rng(seed)
        dies, times = deaths(rng), looks(condition, rng)
        arrives, senders = frames(condition, dies, rng)
        heard = [np.unique(part) for part in np.split(senders, np.searchsorted(arrives, times))[:-1]]
        for name, constants in (FIXED | ADAPTIVE).items():
            with patch.dict(vars(detector), constants):
                runs[name].append(judge(dies, times, heard))
    return {name: np.mean(figures, axis=0) for name, figures in runs.items()}


def draw(axes: Any, figures: dict[str, Column], column: int) -> None:
    fixed = np.array([figures[name] for name in FIXED])
    axes.plot(fixed[:, column], fixed[:, 2], ".-", color="grey", label="fixed timeouts, 0.3 to 1 s")
    for name, marker in zip(ADAPTIVE, "s^o", strict=True):
        axes.plot(figures[name][column], figures[name][2], marker, ms=9, mfc="none", mew=2, label=name)
    axes.set_yscale("symlog", linthresh=0.001, linscale=0.5)
    axes.set(xlim=(100, 1100), ylim=(-0.0003, 10))
    axes.grid(alpha=0.3)


def main(picture: str) -> None:
    figure, grid = plt.subplots(2, len(CONDITIONS), figsize=(15, 6.5), sharey=True, layout="constrained")
    for condition, pair in zip(CONDITIONS, grid.T, strict=True):
        figures = measure(condition)
        for name, (lone, wave, wrong) in figures.items():
            print(f"{condition:16} {name:20} lone {lone:4.0f} ms  wave {wave:4.0f} ms  false {wrong:.4f}%")
        for column, death in enumerate(("a lone death", "a 30% wave")):
            draw(pair[column], figures, column)
            pair[column].set_xlabel(f"median ms to notice {death}")
        pair[0].set_title(condition)
    figure.supylabel("% of living workers under suspicion")
    grid[0, 0].legend()
    figure.savefig(picture, dpi=80)


if __name__ == "__main__":
    main(sys.argv[1])
