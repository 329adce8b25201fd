"""`tallyhouse relay`: one machine's workers on one link to the cluster."""

import resource
import socket
from pathlib import Path

import click

from tallyhouse.cli.common import profile_option
from tallyhouse.config.profile import load_profile
from tallyhouse.config.tls import renewable_server
from tallyhouse.errors import Invalid
from tallyhouse.node.logs import log_as
from tallyhouse.node.relay import Parent
from tallyhouse.relay.metrics import listen_for_scrapes
from tallyhouse.relay.server import listen_for_workers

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
@click.option(
    "--take-over",
    is_flag=True,
    help="Take the socket from a running relay, once linked. On SIGTERM that one passes its workers here.",
)
def relay(
    profile: str | None,
    listen: str,
    cert: Path | None,
    key: Path | None,
    metrics: str | None,
    take_over: bool,
) -> None:
    """Serve this machine's workers over one link to the cluster, until SIGTERM.

    Tell the workers of it with TALLYHOUSE_RELAY=WHERE. They dial the nodes themselves while it is down.
    If its serving process dies or freezes, another takes its place at once.
    """
    if (cert is None) != (key is None):
        raise Invalid("give both --cert and --key, or neither")
    load_profile(profile)
    tls = renewable_server(cert, key).current if cert and key else None
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    log_as(socket.gethostname(), "relay")
    scrapes = listen_for_scrapes(metrics) if metrics else None
    Parent(profile, listen, listen_for_workers(listen, tls is not None, take_over), tls, scrapes).run()
