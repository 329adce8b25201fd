"""What the whole-array code in gateways and shards has in common."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Column = NDArray[Any]


def among(values: Column, ordered: Column) -> Column:
    """Which of the values are in a sorted column."""
    if not len(ordered):
        return np.zeros(len(values), bool)
    found: Column = ordered.take(np.searchsorted(ordered, values), mode="clip") == values
    return found


def true_at(mask: Column) -> Column:
    """numpy.flatnonzero for one dimension, at a third of its cost."""
    places: Column = mask.nonzero()[0]
    return places
