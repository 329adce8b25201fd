"""The workers behind all of a leader's gateways: their counts, their versions, and how they are failing."""

import random

from tallyhouse.rounds.leading.presence.cells import Cells
from tallyhouse.rounds.leading.presence.fleet_counts import FleetCounts
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tallyhouse.rounds.leading.starting.bad_inputs import BadInputs
from tallyhouse.rounds.leading.starting.setbacks import Setbacks
from tallyhouse.rounds.leading.starting.throttles import Throttles
from tallyhouse.rounds.leading.starting.versions import Versions
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.machine import Machine


class Fleet(FleetCounts):
    def __init__(
        self, machine: Machine, sessions: Sessions, surroundings: Surroundings, rng: random.Random
    ) -> None:
        super().__init__(sessions, Cells(sessions, machine.jobs, surroundings))
        self.bad_inputs = BadInputs()
        self.setbacks = Setbacks(machine.jobs, self.bad_inputs)
        self.versions = Versions(machine, self, sessions, self.setbacks, rng)
        self.throttles = Throttles(machine, self.versions.served, self.bad_inputs, surroundings)
