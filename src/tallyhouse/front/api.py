"""Answers wire.api calls, whichever way they came in."""

import asyncio
import os
from types import NoneType
from typing import Any

from msgspec import Raw
from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.cluster.mesh import Mesh
from tallyhouse.config import tokens
from tallyhouse.config.addresses import check_layout
from tallyhouse.config.store import check_store
from tallyhouse.config.tokens import Token
from tallyhouse.errors import Conflict, Invalid
from tallyhouse.front.access import as_made_by, author_of, role_for
from tallyhouse.front.audit import read_audit
from tallyhouse.front.capacity import read_capacity
from tallyhouse.front.disk_usage import read_disk_usage
from tallyhouse.front.jobs import Jobs
from tallyhouse.front.live import count_live
from tallyhouse.front.readers import Readers
from tallyhouse.front.recovery import pass_orders, read_sighting
from tallyhouse.front.room import Room
from tallyhouse.front.router import Router, on_behalf_of
from tallyhouse.front.status import read_status
from tallyhouse.front.submits import Submits
from tallyhouse.front.usage import read_usage
from tallyhouse.model.view import CATALOG, View
from tallyhouse.model.zones import check_zone
from tallyhouse.wire import api
from tallyhouse.wire.backup import Capture, ExportChanges, ExportMoreChanges, ReadIndex, ShardRead
from tallyhouse.wire.calls import (
    ChangeJob,
    ReadDetail,
    ReadDetails,
    ReadInputs,
    ReadPage,
    ReadSeals,
    ReadTable,
    Submit,
)
from tallyhouse.wire.pins import PauseSweeps

BULK_ROUNDS = 64  # in one read, which is then left to a follower


class Front:
    def __init__(self, mesh: Mesh) -> None:
        self.mesh, self.config = mesh, mesh.config
        self.router = Router(mesh)
        self.jobs = Jobs(self.router)
        self._submits = Submits(self.router)
        self._readers = Readers(self.router)
        self._room = Room(self.config.name)

    def authorize(self, token: str, role: str = "reader", to_recover: bool = False) -> Token:
        return self.config.authorize(token, self.mesh.view, role, to_recover=to_recover)

    async def answer(self, token: str, call: api.ApiCall) -> Any:
        """The reply that the call's docstring names. That of a Forward may still be encoded, as Raw."""
        to_recover = isinstance(call, api.ReadSighting | api.Recover)
        caller = self.authorize(token, role_for(call), to_recover)
        call = as_made_by(caller, call)
        with self._room.hold(call, caller), on_behalf_of(caller):
            reply = await (
                self._forward(caller, call) if isinstance(call, api.Forward) else self._answer(caller, call)
            )
        self.authorize(token, to_recover=to_recover)  # it may have been revoked while the call waited
        return reply

    async def _forward(self, caller: Token, forward: api.Forward) -> Any:
        shard, call = forward.shard, forward.call
        if shard <= CATALOG:
            raise Invalid(f"shards are numbered from 1, not {shard}")
        if isinstance(call, ChangeJob):
            return await self.jobs.change(shard, call)
        if isinstance(call, Submit):
            return Raw(encode(await self._submits.submit(shard, call, forward.resent, caller)))
        if forward.local and isinstance(call, ReadSeals | ReadDetail | ReadDetails | ReadInputs | ReadPage):
            return await self.router.nearest(shard, call)
        is_bulk = isinstance(call, ReadDetails | ReadInputs) and len(call.rounds) >= BULK_ROUNDS
        if is_bulk or isinstance(call, ReadTable):
            return await self.router.follower(shard, call)
        if isinstance(call, ReadSeals):
            return await self._readers.read(shard, call, caller)
        return await self.router.leader(shard, call)

    async def _answer(self, caller: Token, call: api.ApiCall) -> Any:
        config, view = self.config, self.mesh.view
        match call:
            case api.OpenJob():
                return await self.jobs.open(call, caller.viewer)
            case api.DeleteJob():
                return await self.jobs.delete(call, caller.viewer, author_of(caller))
            case api.AllJobs():
                return await self.jobs.all(caller.viewer)
            case api.ReadJobs():
                return await self.jobs.some(call, caller.viewer)
            case api.CountLive():
                return await count_live(self.router, call)
            case api.ReadCapacity():
                return await read_capacity(self.router, call, caller.viewer)
            case api.DescribeCluster():
                links = filter(None, map(self.mesh.leader, range(len(view.groups))))
                leaders = {link.greeting.group: link.greeting.to for link in links}
                return api.ClusterInfo(
                    id=config.cluster,
                    node=config.name,
                    nodes=view.nodes,
                    groups=view.groups,
                    leaders=leaders,
                    former=view.replaced,
                )
            case api.ReadView():
                return await self.router.view()
            case api.ReadStatus():
                return await read_status(self.router, caller.viewer)
            case api.ReadAudit():
                return await read_audit(self.router, call, caller.viewer)
            case api.ReadDiskUsage():
                return await read_disk_usage(self.router, caller.viewer)
            case api.ReadUsage():
                data = config.data if call.thorough else None
                return await asyncio.to_thread(read_usage, os.getppid(), data)
            case api.IssueToken():
                return await self._issue(call)
            case api.ListTokens():
                return await self.router.leader(CATALOG, call, list[api.TokenInfo])
            case api.RevokeToken() if call.id == caller.id:
                raise Conflict("a token cannot revoke itself; issue another admin token, and use that one")
            case api.RevokeToken():
                limits.check_size("the token's id", len(call.id), limits.NAME_CHARS, "characters")
                return await self.router.leader(CATALOG, call, NoneType)
            case api.AddNode():
                _check_zones({call.name: call.zone})
                self._check_address(call, await self.router.view())
                return await self.router.leader(CATALOG, call, int | None)
            case api.RemoveNode() | api.SetCluster():
                return await self.router.leader(CATALOG, call, int | None)
            case api.SetZones():
                _check_zones(call.zones)
                return await self.router.leader(CATALOG, call, int | None)
            case api.FinalizeUpgrade():
                return await self.router.leader(CATALOG, call, NoneType)
            case api.SetStore():
                check_store(call.store)
                return await self.router.leader(CATALOG, call, NoneType)
            case ShardRead() | PauseSweeps() if call.shard <= CATALOG:
                raise Invalid(f"shards are numbered from 1, not {call.shard}")
            case ReadIndex() | PauseSweeps():
                return await self.router.leader(call.shard, call)
            case ExportChanges(since=Capture(node=node)) | ExportMoreChanges(capture=Capture(node=node)):
                return await self.router.replica(call.shard, node, call)
            case ShardRead():
                return await self.router.follower(call.shard, call)
            case api.Recover():
                return await pass_orders(self.router, call, caller.id)
            case api.ReadSighting():
                return await read_sighting(self.router)

    def _check_address(self, call: api.AddNode, view: View) -> None:
        others = {other: self.config.address_of(other, view) for other in view.nodes}
        check_layout(others | {call.name: call.address})

    async def _issue(self, call: api.IssueToken) -> str:
        limits.check_size("the note", len(call.note), limits.NAME_CHARS, "characters")
        if call.id.startswith("node-"):
            raise Invalid("token ids that start with 'node-' are kept for nodes")
        token = tokens.issue(
            self.config.secret, self.config.cluster, call.role, call.id, call.team, call.max_priority
        )
        await self.router.leader(CATALOG, call)
        return token


def _check_zones(zones: dict[str, str]) -> None:
    for node, zone in zones.items():
        if zone:
            check_zone(node, zone)
