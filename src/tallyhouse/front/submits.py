"""Carries single submits to their shard in batches, so that a flood waits here and not at the leader."""

from tallyhouse.cluster.lines import Lines, Outcome
from tallyhouse.errors import Overloaded, TallyhouseError, Unavailable
from tallyhouse.front.router import Router
from tallyhouse.wire.calls import Submit, SubmitMany, Taken


class Submits:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._lines = Lines(self._send)

    async def submit(self, shard: int, call: Submit, resent: bool) -> int:
        if refusal := self._lines.refusal((shard, call.job)):
            is_flood = not resent and self._router.mesh.leader(shard) is not None
            raise (Overloaded if is_flood else Unavailable)(refusal)
        outcome = await self._lines.join((shard, call.job), call)
        if isinstance(outcome, TallyhouseError):
            raise outcome
        return outcome

    async def _send(self, where: tuple[int, int], calls: list[Submit]) -> list[Outcome]:
        shard, job = where
        taken: Taken = await self._router.leader(shard, SubmitMany(job=job, submits=calls), Taken)
        return [answer if isinstance(answer, int) else answer.as_error() for answer in taken.answers]
