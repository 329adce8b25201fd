import numpy as np
from numpy.typing import NDArray

def total(numbers: NDArray[np.float64], /) -> tuple[bytes, int]:
    """The sum of finite floats: a signed little-endian integer, and the power of two that it counts in."""

def total_squares(numbers: NDArray[np.float64], scale: float, centre: float, /) -> tuple[bytes, int]:
    """Likewise, of each `(number / scale - centre) ** 2`."""
