"""Answers the calls of wire.objects: who may have a URL for what."""

import asyncio
import random
from collections.abc import Awaitable, Iterable
from typing import Any, NamedTuple, TypeVar

from tallyhouse.config.tokens import Token, permit
from tallyhouse.errors import Invalid, NotFound, Unauthorized
from tallyhouse.front.router import Router, on_behalf_of
from tallyhouse.gateway import ticket_rules
from tallyhouse.gateway.tickets import Tickets, worker_ids
from tallyhouse.model.teams import SHARED, sees_job
from tallyhouse.model.view import GROUPS
from tallyhouse.rounds.replicated.job_table import NO_SUCH_JOB
from tallyhouse.store.backend import Backend, path_of
from tallyhouse.wire.objects import Access, Confirm, Download, Reference, Target, Upload
from tallyhouse.wire.pins import HoldObjects, NameObjects, ReadRights, Rights

JOBS_REMEMBERED = 100_000

T = TypeVar("T")
ObjectCall = Upload | Confirm | Download


class Asker(NamedTuple):
    shard: int
    job: int
    round: int  # 0 for a driver


class Calls:
    def __init__(self, router: Router, backend: Backend) -> None:
        self._router, self._backend, self._config = router, backend, router.mesh.config
        self._tickets = Tickets(self._config.secret, random.SystemRandom(), 0)
        self._rights: dict[tuple[int, int], Rights] = {}  # by shard and job, the oldest first

    async def answer(self, caller: Token, call: ObjectCall) -> Any:
        is_reading = isinstance(call, Download)
        permit(caller, (), "worker" if call.ticket else "reader" if is_reading else "submitter")
        asker = self._asker(call)
        try:
            rights = await self._rights_of(asker)
        except NotFound:
            if caller.viewer is not None or not is_reading:
                raise
            rights = Rights(SHARED, [asker.job])  # a backup still copies a job that was deleted while it ran
        if caller.team != SHARED and not sees_job(caller.viewer, rights.team):
            raise NotFound(NO_SUCH_JOB)
        with on_behalf_of(caller._replace(team=rights.team)):  # as the shard may know of a revocation first
            if isinstance(call, Upload):
                return await self._upload(asker, call)
            references = [_checked(each, rights) for each in call.references]
            if is_reading:
                return await _all(
                    self._backend.download_url(path_of(asker.shard, each)) for each in references
                )
            await _all(self._backend.confirm(path_of(asker.shard, each), each.size) for each in references)
            hold = HoldObjects(job=asker.job, round=asker.round, references=call.references)
            return await self._router.leader(asker.shard, hold, None)

    async def _upload(self, asker: Asker, call: Upload) -> list[Target]:
        async def target(packed: bytes) -> Target:
            reference = Reference.unpack(packed)
            return Target(
                packed, *await self._backend.upload_url(path_of(asker.shard, reference), reference.size)
            )

        await self._backend.check_room(sum(each.size for each in call.contents))
        naming = NameObjects(job=asker.job, round=asker.round, contents=call.contents)
        return await _all(map(target, await self._router.leader(asker.shard, naming, list[bytes])))

    def _asker(self, call: Access) -> Asker:
        if not call.ticket:
            if not 0 < call.shard < GROUPS:
                raise Invalid("give a job's `shard` and its id as `job`, or a task's `ticket` and `identity`")
            return Asker(call.shard, call.job, 0)
        if len(call.ticket) != ticket_rules.TICKET.size:
            raise Invalid(f"a ticket has {ticket_rules.TICKET.size} bytes")
        ticket = ticket_rules.Ticket(*ticket_rules.TICKET.unpack(call.ticket))
        self._tickets.check([call.identity])
        (worker,) = worker_ids(call.identity)
        if not (shard := ticket_rules.shard_for(self._config.secret, worker, ticket) % GROUPS):
            raise Unauthorized("this worker was not offered that task")
        return Asker(shard, ticket.job, ticket.origin)

    async def _rights_of(self, asker: Asker) -> Rights:
        key = asker.shard, asker.job
        if key not in self._rights:
            self._rights[key] = await self._router.leader(asker.shard, ReadRights(job=asker.job), Rights)
            if len(self._rights) > JOBS_REMEMBERED:
                del self._rights[next(iter(self._rights))]
        return self._rights[key]


def _checked(packed: bytes, rights: Rights) -> Reference:
    try:
        reference = Reference.unpack(packed)
    except ValueError as error:
        raise Invalid(str(error)) from None
    if reference.job not in rights.owners:
        raise NotFound(f"the stored object {reference.id.hex()} is another job's")
    return reference


async def _all(steps: Iterable[Awaitable[T]]) -> list[T]:
    return await asyncio.gather(*steps)
