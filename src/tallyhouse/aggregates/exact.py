"""Sums without rounding, so that a result depends on neither order nor the processor's vector width."""

import math
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from tallyhouse.aggregates._exact import total, total_squares


def sum_floats(numbers: NDArray[np.float64]) -> Fraction:
    """The exact sum of finite floats."""
    return Fraction(*sum_as_ratio(numbers))


def sum_as_ratio(numbers: NDArray[np.float64]) -> tuple[int, int]:
    """The same as a numerator and a denominator, since a few steps with Fractions cost more than a sum."""
    return _ratio(*total(numbers))


def squares_as_ratio(numbers: NDArray[np.float64], scale: float, centre: float) -> tuple[int, int]:
    """The sum of each `(number / scale - centre) ** 2`."""
    return _ratio(*total_squares(numbers, scale, centre))


def _ratio(digits: bytes, unit: int) -> tuple[int, int]:
    whole = int.from_bytes(digits, "little", signed=True)
    return (whole << unit, 1) if unit >= 0 else (whole, 1 << -unit)


def rounded(number: Fraction) -> float:
    """The nearest float, which past the largest is an infinity."""
    try:
        return float(number)
    except OverflowError:
        return math.inf if number > 0 else -math.inf
