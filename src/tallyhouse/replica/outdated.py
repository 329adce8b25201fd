"""Stands in for a replica whose data only a later release can read.

Were it merely down, its peers could take it for lost, and advise a forced recovery. So it tells them why.
"""

import asyncio
import logging
from contextlib import closing

from tallyhouse.config.node import NodeConfig
from tallyhouse.errors import ProtocolError
from tallyhouse.formats.numbers import INCOMPATIBLE, RELEASE
from tallyhouse.model.view import REPLICA_PORT
from tallyhouse.wire.transport.link import Handler, Link, listen_as_group

log = logging.getLogger(__name__)


class _Refuser(Handler):
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._view = config.view()

    def admit(self, link: Link) -> None:
        self._config.authorize(link.greeting.token, self._view, "node")
        raise ProtocolError(
            f"{INCOMPATIBLE}: node {self._config.name} runs release {RELEASE}, and its data is of "
            f"a later one; upgrade node {self._config.name}"
        )


async def refuse_links(config: NodeConfig, group: int, cause: BaseException, stop: asyncio.Event) -> None:
    log.error("%s", cause)
    with closing(listen_as_group(config.listen(REPLICA_PORT), group, config.server_tls(), _Refuser(config))):
        await stop.wait()
