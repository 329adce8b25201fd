"""The workers behind all of a leader's gateways, and which version of them a round should use."""

import random

from tallyhouse.model.job import ANY_VERSION, JobSpec, Need
from tallyhouse.rounds.leading.gateways import NO_SUPPLY
from tallyhouse.rounds.leading.sessions import Sessions
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import UNDECIDED, Job
from tallyhouse.wire.mesh import Supply, round_key


class Fleet:
    """Its answers stand until `recount`, which the leader calls when a supply or a session may change."""

    def __init__(self, machine: Machine, sessions: Sessions, rng: random.Random) -> None:
        self._machine, self._sessions, self._rng = machine, sessions, rng
        self._totals: dict[Need, Supply] = {}
        self._versions: dict[Need, list[Need]] | None = None

    def recount(self) -> None:
        self._totals, self._versions = {}, None

    def total(self, need: Need) -> Supply:
        """Only gateways that are prompt count toward its free slots."""
        if need not in self._totals:
            every = [session.offers(need) for session in self._sessions]
            prompt = [session.offers(need) for session in self._sessions if session.is_prompt]
            self._totals[need] = Supply(
                live=sum(supply.live for supply in every),
                able=sum(supply.able for supply in every),
                free=sum(supply.free for supply in prompt),
                unsure=sum(supply.unsure for supply in every),
                room=tuple(map(sum, zip(NO_SUPPLY.room, *(supply.room for supply in prompt), strict=True))),
                given=sum(supply.given for supply in every),
            )
        return self._totals[need]

    def eligible(self, spec: JobSpec) -> int:
        """The most live workers that one round of such a job could use."""
        return max((self.total(need).live for need in self._needs_of(spec)), default=0)

    def lacks_floor(self, job: Job) -> bool:
        """Whether it is a restored job whose workers have yet to come."""
        return job.awaits_workers and self.eligible(job.spec) < job.spec.floor_count

    def is_uncounted(self, spec: JobSpec) -> bool:
        """Whether some gateway has yet to say how many workers it has for a new job."""
        need = spec.need
        return any(need not in session.supply for session in self._sessions)

    def choices(self, job: Job, spec: JobSpec) -> list[Need]:
        """What the workers of the job's next round may have, the best first.

        A job that names no version takes one with enough workers. It keeps to its last round's while that
        has room, so that late work can join, and is otherwise spread over versions by their free workers.
        """
        needs = self._needs_of(spec)
        if len(needs) <= 1:
            return needs or [spec.need.at(UNDECIDED)]
        enough = min(spec.fanout, max(self.total(need).able for need in needs))
        last = self._machine.rounds.get(round_key(job.id, job.opened))

        def merit(need: Need) -> tuple[bool, float]:
            free = self.total(need).free
            stays = last is not None and last.version == need.version and free >= spec.fanout
            return stays, self._rng.random() ** (1 / (free + 1))

        return sorted((need for need in needs if self.total(need).able >= enough), key=merit, reverse=True)

    def _needs_of(self, spec: JobSpec) -> list[Need]:
        if spec.version is not None:
            return [spec.need]
        if self._versions is None:
            self._versions = {}
            for need in dict.fromkeys(need for session in self._sessions for need in session.supply):
                if need.version != ANY_VERSION:
                    self._versions.setdefault(need.at(ANY_VERSION), []).append(need)
        return self._versions.get(spec.need, [])
