"""Carries single submits to their shard in batches, so that a flood waits here and not at the leader."""

from functools import partial
from weakref import WeakValueDictionary

from tallyhouse.cluster.lines import Lines, Outcome
from tallyhouse.config.tokens import Token
from tallyhouse.errors import Overloaded, TallyhouseError, Unavailable
from tallyhouse.front.router import Router, on_behalf_of
from tallyhouse.wire.calls import Submit, SubmitMany, Taken

_Sender = tuple[int, Token]  # a job and a token: a batch is refused as a whole if its token is revoked


class Submits:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._lines = WeakValueDictionary[int, Lines[_Sender]]()  # by shard, while it has any submits

    async def submit(self, shard: int, call: Submit, resent: bool, token: Token) -> int:
        """A call that is `resent` may have taken effect, so it needs the leader's answer even in a flood."""
        lines = self._lines.get(shard)
        if lines is None:
            lines = self._lines[shard] = Lines(partial(self._send, shard))
        if not resent and (refusal := lines.refusal((call.job, token))):
            raise (Overloaded if self._router.mesh.leader(shard) else Unavailable)(refusal)
        [outcome] = await lines.join((call.job, token), [call])
        if isinstance(outcome, TallyhouseError):
            raise outcome
        return outcome

    async def _send(self, shard: int, sender: _Sender, calls: list[Submit]) -> list[Outcome]:
        job, token = sender
        with on_behalf_of(token):
            taken: Taken = await self._router.leader(shard, SubmitMany(job=job, submits=calls), Taken)
        return [answer if isinstance(answer, int) else answer.as_error() for answer in taken.answers]
