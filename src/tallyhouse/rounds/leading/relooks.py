"""Notes what an open round is waiting for, and when it must next be looked at if no news comes."""

import math

from tallyhouse.rounds.leading.closing import sealing
from tallyhouse.rounds.leading.open_rounds import NEAR_SEATS, OpenRound, OpenRounds
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.presence.sessions import Sessions
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.rounds.leading.seating.offers import losses_to_spare
from tallyhouse.rounds.leading.seating.wants import Wants
from tallyhouse.rounds.leading.starting.capacity import parts_of
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import job_of

RELOOK_S = 0.02  # at a round whose labels may change with no news of its own,
RELOOK_ROUNDS = 200  # and as long again for each so many open rounds, which bounds the work
CALM_TIMES = 10  # as long, while it only awaits workers, whose patience may last a minute
FEW_TAGS = 4  # in a panel. Each further one
RELOOK_TAG_ROUNDS = 32  # counts as so many rounds, for a job's earliest; for the rest, times its open rounds
RELOOK_SHARE = 0.2  # of a round's deadline, that its tags may add at most


class Relooks:
    def __init__(
        self, machine: Machine, rounds: OpenRounds, sessions: Sessions, fleet: Fleet, wants: Wants
    ) -> None:
        self._machine, self._rounds, self._sessions = machine, rounds, sessions
        self._fleet, self._wants = fleet, wants

    def follow(self, open_round: OpenRound, labels: Labels, unmet: Bitmap, clock: float) -> None:
        """Note what an open round is waiting for, so that it is looked at again when that may have come."""
        self._wants.forget(open_round)
        look_at = min(sealing.closes_by(open_round, clock), open_round.slow_at)
        open_round.fresh_to_close = sealing.fresh_to_close(open_round, labels)
        needed = open_round.fresh_to_close
        if labels.unknown and open_round.may_close:
            needed = sealing.fresh_to_close(open_round, labels._replace(running=labels.owed, unknown=0))
        open_round.fresh_to_look = needed - NEAR_SEATS
        seats = open_round.seats
        lacking = seats.lacking_workers(labels) | unmet
        if parts := open_round.parts:
            open_round.losses_to_spare = min(losses_to_spare(part, part.of(labels)) for part in parts)
            for part in parts:
                self._wants.note(open_round, part, labels.waiting, lacking)
        else:
            open_round.losses_to_spare = losses_to_spare(open_round, labels)
            self._wants.note(open_round, open_round, labels.waiting, lacking)
        is_on_its_way = clock < open_round.round.started and not labels.waiting & ~seats.queued
        doubt_matters = labels.unknown and (open_round.is_near or labels.unknown & ~seats.attempts.taken)
        if self._sessions.outlook.taking_over:  # at the end of which every round is looked at
            doubt_matters = False
        if doubt_matters and (calm_until := seats.calm_until(labels.unknown, self._sessions.outlook)) > clock:
            doubt_matters = False
            look_at = min(look_at, calm_until, clock + CALM_TIMES * self.gap_s(open_round, True))
        if self._sessions.bystanders.are_allowed:
            self._fleet.consult(open_round, labels, bool(doubt_matters), bool(lacking), clock)
        is_urgent = bool(doubt_matters or labels.waiting & ~seats.queued)
        if (labels.waiting and not is_on_its_way) or doubt_matters or seats.blocked:
            look_at = min(look_at, clock + self.gap_s(open_round, is_urgent))
        elif labels.waiting:
            look_at = min(look_at, open_round.round.started + RELOOK_S)
        if look_at < math.inf:
            self._rounds.look_again(open_round, look_at)

    def gap_s(self, open_round: OpenRound, is_urgent: bool) -> float:
        """It is urgent if only a look can find that a grace has ended, or deal a seat."""
        spec, key = open_round.round.spec, open_round.round.key
        usual_s = RELOOK_S * (1 + len(self._rounds.awake) / RELOOK_ROUNDS)
        for_tags_s = RELOOK_S * max(0, parts_of(spec) - FEW_TAGS) * RELOOK_TAG_ROUNDS / RELOOK_ROUNDS
        if for_tags_s and not is_urgent and key - 1 in self._machine.open:
            job = self._machine.jobs[job_of(key)]
            for_tags_s *= job.open_count
        return usual_s + min(for_tags_s, spec.deadline * RELOOK_SHARE)
