"""What the catalog and a shard each add to a replica process."""

import asyncio
from collections.abc import Callable
from typing import Any, Protocol

from tallyhouse.cluster.mesh import Mesh
from tallyhouse.config.node import NodeConfig
from tallyhouse.consensus.service import Service
from tallyhouse.errors import TallyhouseError, Unavailable
from tallyhouse.model.teams import Viewer
from tallyhouse.model.view import View
from tallyhouse.replica.host import Host
from tallyhouse.wire.calls import JobCall, ReplicaStatus
from tallyhouse.wire.transport.link import Link


class Replica(Protocol):
    """What an application may use of its process. The host does not exist until the application does."""

    config: NodeConfig
    group: int
    host: Host
    mesh: Mesh
    links: set[Link]  # that others have dialled

    def set_view(self, view: View) -> None: ...


class PurgingService(Service, Protocol):
    needs_purge: bool  # the files of the log may hold a forgotten job, or an earlier format


class App:
    service: PurgingService
    calls: Any  # the union of calls that it answers
    notices: Any  # and of notices that it takes

    def __init__(self, replica: Replica) -> None:
        self.replica = replica
        self.jam = ""  # why no entry can be committed now, if disks are the cause
        # For how long after it was last heard a link had no reason to speak. If infinite, it needs no beat.
        self.leeway_s: Callable[[Link], float] = lambda link: 0.0
        self.idle_nodes: set[str] = set()  # all of whose gateways are bystanders that answer their polls
        self._logging: set[asyncio.Future[Any]] = set()

    @property
    def leading(self) -> int | None:
        """The term, while its service leads."""
        raise NotImplementedError

    @property
    def is_calm(self) -> bool:
        """Whether `beat` can do with being called seldom, while its group rests."""
        return True

    async def run(self) -> None:
        raise NotImplementedError

    def opened(self, link: Link) -> None: ...

    def closed(self, link: Link) -> None: ...

    def notice(self, link: Link, message: Any) -> None: ...

    async def caught_up(self) -> None:
        """Returns once its state has all that any caller has been told."""

    async def answer(self, link: Link, call: Any) -> Any:
        raise NotImplementedError

    async def answer_for(self, team: str, link: Link, call: JobCall) -> Any:
        """For a client, to whom no job of another team exists."""
        raise NotImplementedError

    def beat(self) -> None:
        """Called as its service starts to lead, and then with each heartbeat."""

    def flush(self) -> None:
        """Called after each step of consensus."""

    def go_on_without(self, gone: list[str]) -> None:
        """An operator has given up these nodes' replicas."""

    def describe(self, status: ReplicaStatus, viewer: Viewer) -> None:
        """Fill in its own fields."""

    def note_jam(self, jam: str) -> None:
        """Callers are told the cause rather than left to wait. Their entries may yet be committed."""
        self.jam = jam
        for future in self._logging if jam else ():
            if not future.done():
                future.set_result(Unavailable(jam))

    async def through_log(self, submit: Callable[[Callable[[Any], None]], None]) -> Any:
        """Call `submit` with a callback for the service's reply, and wait for that. An error is raised."""
        if self.jam:
            raise Unavailable(self.jam)
        future = asyncio.get_running_loop().create_future()
        submit(lambda reply: None if future.done() else future.set_result(reply))
        self.replica.host.poke()
        self._logging.add(future)
        future.add_done_callback(self._logging.discard)
        reply = await future
        if isinstance(reply, TallyhouseError):
            raise reply
        return reply
