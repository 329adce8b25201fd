"""Keys for rows of tasks and contributors, and searches among them."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill import records

Mask = NDArray[np.bool_]
Keys = NDArray[np.uint64]


def seat_keys(rows: records.Rows) -> Keys:
    keys: Keys = rows["origin"].astype(np.uint64) << np.uint64(32) | rows["seat"]
    return keys


def name_keys(origin: NDArray[Any], ids: Keys) -> Keys:
    """A 64-bit stand-in for each (origin, worker id)."""
    return ids * np.uint64(0x9E3779B97F4A7C15) + origin.astype(np.uint64) * np.uint64(0xC2B2AE3D27D4EB4F)


def repeats(keys: Keys) -> Mask:
    """Every place whose key came earlier too."""
    places = np.flatnonzero(shared(keys))  # usually none, and far quicker to find than a stable order
    order = places[np.argsort(keys[places], kind="stable")]
    again = np.zeros(len(keys), bool)
    again[order[1:]] = keys[order[1:]] == keys[order[:-1]]
    return again


def shared(keys: Keys) -> Mask:
    """Every place whose key is in another place too."""
    ordered = np.sort(keys)
    return np.isin(keys, ordered[1:][ordered[1:] == ordered[:-1]])


def find(keys: Keys, among: Keys) -> NDArray[np.intp]:
    """A place in `among` for each key, or -1."""
    if not len(among):
        return np.full(len(keys), -1)
    order = np.argsort(among, kind="stable")
    places = order[np.minimum(np.searchsorted(among[order], keys), len(among) - 1)]
    return np.where(among[places] == keys, places, -1)
