"""The definition of _exact.c. Tests hold the C to it."""

import numpy as np
from numpy.typing import NDArray

LEAST_EXPONENT = -1074  # every finite float is a whole multiple of 2 to this power


def total(numbers: NDArray[np.float64]) -> tuple[bytes, int]:
    """The sum of finite floats: a signed little-endian integer, and the power of two that it counts in."""
    ratios = map(float.as_integer_ratio, numbers.tolist())
    whole = sum((numerator << -LEAST_EXPONENT) // denominator for numerator, denominator in ratios)
    return whole.to_bytes(whole.bit_length() // 8 + 1, "little", signed=True), LEAST_EXPONENT


def total_squares(numbers: NDArray[np.float64], scale: float, centre: float, /) -> tuple[bytes, int]:
    offsets = numbers / scale - centre
    return total(offsets * offsets)
