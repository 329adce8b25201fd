"""Gives a process random streams of its own. Those whose set-up used one seed would draw alike."""

import gc
import random
import secrets
import sys
from typing import Any

from tallyhouse.worker.heap import instances
from tallyhouse.worker.process import libc


def reseed() -> None:
    gc.unfreeze()  # or else the searches would miss what the program has frozen
    random.seed()
    for plain in instances(random.Random):
        random.Random.seed(plain)  # a subclass may want arguments
    libc.srand(secrets.randbits(31))  # the C library's, which native code that has none of its own uses
    libc.srandom(secrets.randbits(31))
    libc.srand48(secrets.randbits(31))
    if numpy_random := sys.modules.get("numpy.random"):
        _reseed_numpy(numpy_random)
    if torch := sys.modules.get("torch"):
        torch.seed()  # of every device


def _reseed_numpy(module: Any) -> None:
    module.seed()
    for bits in instances(module.BitGenerator):
        if type(bits).__module__.startswith("numpy."):
            bits.__setstate__(type(bits)().__getstate__())  # unlike `state`, it has what `spawn` uses
    for legacy in instances(module.RandomState):
        legacy.set_state({**legacy.get_state(legacy=False), "has_gauss": 0})  # a draw kept for later
    for sequence in instances(module.SeedSequence):  # it keeps its seed, but spawns from another place
        state = {**sequence.state, "n_children_spawned": secrets.randbits(31)}
        module.SeedSequence.__init__(sequence, **state)
