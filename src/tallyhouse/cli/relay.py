"""`tallyhouse relay`: one machine's workers on one link to the cluster."""

import asyncio
import resource
import signal
import socket
from contextlib import closing, nullcontext
from pathlib import Path

import click
import uvloop

from tallyhouse.cli.common import profile_option
from tallyhouse.cluster.tasks import linger
from tallyhouse.config.tls import renewable_server
from tallyhouse.errors import Invalid
from tallyhouse.node.garbage import collect_steadily
from tallyhouse.node.logs import log_as
from tallyhouse.relay.core import DRAIN_S
from tallyhouse.relay.metrics import serve_metrics
from tallyhouse.relay.server import RelayServer

FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.command()
@profile_option
@click.option(
    "--listen",
    required=True,
    metavar="WHERE",
    help="The path of a Unix socket, or a loopback HOST:PORT. Any other address needs --cert and --key.",
)
@click.option("--cert", type=FILE, help="The certificate that workers will check, in PEM.")
@click.option("--key", type=FILE, help="Its private key, in PEM.")
@click.option("--metrics", metavar="HOST:PORT", help="Serve Prometheus metrics there.")
def relay(profile: str | None, listen: str, cert: Path | None, key: Path | None, metrics: str | None) -> None:
    """Serve this machine's workers over one link to the cluster, until SIGTERM.

    Tell the workers of it with TALLYHOUSE_RELAY=WHERE. They dial the nodes themselves while it is down.
    """
    if (cert is None) != (key is None):
        raise Invalid("give both --cert and --key, or neither")
    tls = renewable_server(cert, key).current if cert and key else None
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    log_as(socket.gethostname(), "relay")

    async def main() -> None:
        server = RelayServer(profile, listen, tls)
        with closing(await serve_metrics(server.core, metrics)) if metrics else nullcontext():
            await _serve(server)

    uvloop.run(main())


async def _serve(server: RelayServer) -> None:
    for number in signal.SIGTERM, signal.SIGINT:
        asyncio.get_running_loop().add_signal_handler(number, server.stopping.set)
    collect_steadily()
    server.start()
    await server.stopping.wait()
    server.drain()
    await linger(lambda: server.core.workers.hellos, 2 * DRAIN_S)
    server.close()
    if refusal := server.core.links.refusal:
        raise refusal
