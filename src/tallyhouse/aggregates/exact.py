"""Sums without rounding, so that a result depends on neither order nor the processor's vector width."""

import math
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

_LEAST_EXPONENT = -1074


def sum_floats(numbers: NDArray[np.float64]) -> Fraction:
    """The exact sum of finite floats.

    Each pass cuts the leading bits off every number, few enough that adding them up cannot round.
    Ordinary data takes two passes.
    """
    bits = 53 - len(numbers).bit_length()
    total, unit = 0, 1024
    while peak := np.abs(numbers).max(initial=0.0):
        exponent = max(math.frexp(peak)[1] - bits, _LEAST_EXPONENT)
        scale = math.ldexp(1.0, exponent)
        heads = np.trunc(numbers / scale)
        total = (total << (unit - exponent)) + int(heads.sum())
        numbers, unit = numbers - heads * scale, exponent
    return Fraction(total << unit) if unit >= 0 else Fraction(total, 1 << -unit)


def rounded(number: Fraction) -> float:
    """The nearest float, which past the largest is an infinity."""
    try:
        return float(number)
    except OverflowError:
        return math.inf if number > 0 else -math.inf
