"""Bugs to plant in the product, to show that the simulator catches them."""

from tests.sim.system.planted import backstops, records, status
from tests.sim.system.planted.bug import BUGS

__all__ = ["BUGS", "backstops", "records", "status"]
