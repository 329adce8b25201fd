"""Gives a forked process random streams of its own. Copies of one generator would all draw alike."""

import random
import secrets
import sys
from typing import Any

import numpy.random  # now, so that its default generator exists when the heap is searched

from tallyhouse.worker.inherited import instances
from tallyhouse.worker.process import libc


class Generators:
    """The generators of `random` and NumPy that exist when this is made, wherever the program keeps them."""

    def __init__(self) -> None:
        self._plain = instances(random.Random)
        self._bits = instances(numpy.random.BitGenerator)
        self._legacy = instances(numpy.random.RandomState)
        self._sequences = instances(numpy.random.SeedSequence)

    def reseed(self) -> None:
        for plain in self._plain:
            random.Random.seed(plain)  # a subclass may want arguments
        for bits in self._bits:
            if type(bits).__module__.startswith("numpy."):
                fresh = type(bits)().__getstate__()  # unlike `state`, it has the sequence that `spawn` uses
                bits.__setstate__(fresh)  # type: ignore[attr-defined]
        for legacy in self._legacy:
            legacy.set_state({**legacy.get_state(legacy=False), "has_gauss": 0})  # a draw kept for later
        for sequence in self._sequences:  # it keeps its own seed, but spawns from another place in its series
            state: dict[str, Any] = {**sequence.state, "n_children_spawned": secrets.randbits(31)}
            numpy.random.SeedSequence.__init__(sequence, **state)
        libc.srand(secrets.randbits(31))  # the C library's, which native code that has none of its own uses
        libc.srandom(secrets.randbits(31))
        libc.srand48(secrets.randbits(31))
        if torch := sys.modules.get("torch"):
            torch.default_generator.seed()
