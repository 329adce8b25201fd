"""Carries single submits to their shard in batches, so that a flood waits here and not at the leader."""

from functools import partial
from weakref import WeakValueDictionary

from tallyhouse.cluster.lines import Lines, Outcome
from tallyhouse.errors import Overloaded, TallyhouseError, Unavailable
from tallyhouse.front.router import Router
from tallyhouse.wire.calls import Submit, SubmitMany, Taken


class Submits:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._lines = WeakValueDictionary[int, Lines[int]]()  # by shard, while it has any submits

    async def submit(self, shard: int, call: Submit, resent: bool) -> int:
        """A call that is `resent` may have taken effect, so it needs the leader's answer even in a flood."""
        lines = self._lines.get(shard)
        if lines is None:
            lines = self._lines[shard] = Lines(partial(self._send, shard))
        if not resent and (refusal := lines.refusal(call.job)):
            raise (Overloaded if self._router.mesh.leader(shard) else Unavailable)(refusal)
        outcome = await lines.join(call.job, call)
        if isinstance(outcome, TallyhouseError):
            raise outcome
        return outcome

    async def _send(self, shard: int, job: int, calls: list[Submit]) -> list[Outcome]:
        taken: Taken = await self._router.leader(shard, SubmitMany(job=job, submits=calls), Taken)
        return [answer if isinstance(answer, int) else answer.as_error() for answer in taken.answers]
