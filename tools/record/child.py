"""One process of a run, started by stage.py as: child.py OUT '[ROLE, ARGUMENTS...]'."""

import json
import logging
import os
import sys

import loads
import readers
import rollouts
import seating
import synthesis
import uvloop
from arithmetic import arithmetic
from driver import drive
from events import open_log
from network import proxy
from operators import operators, read_restored
from stored import stored, trimmed
from tangle import tangle
from teams import teams

_STEADY = [loads.periodic, loads.bulk, loads.long_tasks, loads.limits, loads.spool, loads.short_keep]
_OTHERS = [loads.brim, loads.ballast, readers.live, readers.registers, readers.web, tangle, operators]
_OTHERS += [seating.attempts, seating.patience, seating.benching, seating.closing, seating.stragglers]
_OTHERS += [seating.medley, rollouts.backlogs, rollouts.trades, arithmetic, teams]
_OTHERS += [synthesis.stages, synthesis.stored_stages, synthesis.samples, synthesis.weights]
_OTHERS += [stored, trimmed]
LOADS = {f.__name__: f for f in _STEADY + _OTHERS}


async def load(name, home, until):
    await drive(LOADS[name], home, until)
    os._exit(0)  # calls that were given up would hold up the loop's end


if __name__ == "__main__":
    role, *arguments = json.loads(sys.argv[2])
    open_log(sys.argv[1], role)
    logging.basicConfig(level=logging.ERROR, format=f"{role} %(asctime)s %(message)s")
    uvloop.run({"proxy": proxy, "load": load, "restored": read_restored}[role](*arguments))
