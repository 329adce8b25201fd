"""Gives a forked process random streams of its own. Copies of one generator would all draw alike."""

import random
import sys

import numpy as np

from tallyhouse.worker.inherited import instances


class Generators:
    """The generators of `random` and NumPy that exist when this is made, wherever the program keeps them."""

    def __init__(self) -> None:
        self._plain = instances(random.Random)
        self._bits = instances(np.random.BitGenerator)
        self._legacy = instances(np.random.RandomState)

    def reseed(self) -> None:
        for plain in self._plain:
            plain.seed()
        for bits in self._bits:
            if type(bits).__module__.startswith("numpy."):
                fresh = type(bits)().__getstate__()  # unlike `state`, it has the sequence that `spawn` uses
                bits.__setstate__(fresh)  # type: ignore[attr-defined]
        for legacy in self._legacy:
            legacy.set_state({**legacy.get_state(legacy=False), "has_gauss": 0})  # a draw kept for later
        if torch := sys.modules.get("torch"):
            torch.default_generator.seed()
