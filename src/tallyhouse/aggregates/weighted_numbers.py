"""What `Stats` says of numbers with unequal weights. They come sorted by number, and then by weight.

Each product is rounded and each sum is exact, so nothing depends on the processor's vector width.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from tallyhouse.aggregates.exact import sum_floats

Numbers = NDArray[np.float64]


def mean_and_deviation(ordered: Numbers, weights: Numbers) -> tuple[float, float]:
    """The deviation is a population's. Both are worked out at a scale where nothing can overflow."""
    peak = max(-ordered.item(0), ordered.item(-1))
    (numbers, scale), (weights, _) = _scaled(ordered, peak), _scaled(weights, weights.max())
    total = sum_floats(weights)
    with np.errstate(under="ignore"):
        mean = min(max(float(sum_floats(numbers * weights) / total), numbers.item(0)), numbers.item(-1))
        variance = float(sum_floats((numbers - mean) ** 2 * weights) / total)
    return mean * scale + 0.0, min(math.sqrt(variance) * scale, peak + 0.0)


def quantiles(ordered: Numbers, weights: Numbers, levels: Sequence[float]) -> list[float]:
    """For each level, the least number at which the weights so far reach that share of them all."""
    reached = np.cumsum(weights)
    places = np.searchsorted(reached / reached[-1], levels)
    return [ordered.item(-1 if level == 1 else place) for level, place in zip(levels, places, strict=True)]


def effective_count(weights: Numbers) -> float:
    """Kish's: so many numbers of equal weight would give a mean that is as precise."""
    weights, _ = _scaled(weights, weights.max())
    with np.errstate(under="ignore"):
        return float(sum_floats(weights) ** 2 / sum_floats(weights**2))


def _scaled(numbers: Numbers, peak: float) -> tuple[Numbers, float]:
    """Divided by the largest power of two that is no greater than the peak, and that power."""
    scale = math.ldexp(1.0, math.frexp(peak)[1] - 1)
    with np.errstate(under="ignore"):
        return numbers / scale, scale
