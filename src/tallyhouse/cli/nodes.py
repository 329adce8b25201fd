"""Commands that make and run nodes. Each imports what it needs, so that `--help` stays quick."""

import gc
import shlex
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import click

from tallyhouse.config.node import load_node
from tallyhouse.config.private import ignore_names
from tallyhouse.config.profile import PROFILES, editing, marked_up, up_link
from tallyhouse.config.store import BESIDE_NODES, describe_store, make_folder, store_for, store_named
from tallyhouse.errors import Invalid, Unavailable
from tallyhouse.model.view import CATALOG, HTTP_PORT, View
from tallyhouse.model.zones import choose, majority_zone
from tallyhouse.text import counted

shards_option = click.option(
    "--shards", type=int, help="Default: one for each node that holds replicas, now or later."
)
gateways_option = click.option(
    "--gateways", type=int, help="Gateway processes on each node. Default: 1 to 4, by its cores."
)
replicas_option = click.option(
    "--replicas", type=int, help="Of each shard: 3 or 5. Default: 5 if that many nodes hold them."
)
store_option = click.option(
    "--store",
    metavar="URL",
    default="",
    callback=lambda context, option, given: given and store_named(given),
    help="For large values: s3://, gs:// or az://, or a folder that every node can reach.",
)


def layout_options(command: Callable[..., None]) -> Callable[..., None]:
    for option in (
        click.option(
            "--zone",
            "zones",
            metavar="NODE=ZONE",
            multiple=True,
            help="Repeatable. No zone is given a majority of any group, where the nodes allow that.",
        ),
        click.option("--tls/--no-tls", default=None, help="Default: on, unless every address is loopback."),
        click.option("--gateway-only", metavar="NAME", multiple=True, help="A node that holds no replicas."),
        click.option(
            "--node", "pairs", metavar="NAME=HOST:PORT", multiple=True, required=True, help="Repeatable."
        ),
    ):
        command = option(command)
    return command


@click.command()
@click.argument("dir", type=click.Path(file_okay=False, path_type=Path))
@layout_options
@shards_option
@gateways_option
@replicas_option
@store_option
def init(
    dir: Path,
    pairs: tuple[str, ...],
    gateway_only: tuple[str, ...],
    zones: tuple[str, ...],
    tls: bool | None,
    shards: int | None,
    gateways: int | None,
    replicas: int | None,
    store: str,
) -> None:
    """Write a new cluster's node folders and profiles into DIR."""
    from tallyhouse.config.init import init_cluster

    nodes = parse_nodes(pairs)
    init_cluster(
        dir,
        nodes,
        tls=tls,
        shards=shards,
        gateways=gateways,
        gateway_only=gateway_only,
        replicas=replicas,
        zones=parse_zones(zones),
        store=store,
    )
    if store:
        click.echo(describe_store(store))
    say_how_to_run(dir, nodes)


def parse_nodes(pairs: tuple[str, ...]) -> dict[str, str]:
    return _by_node(pairs, "--node {} must be NAME=HOST:PORT")


def parse_zones(pairs: tuple[str, ...]) -> dict[str, str]:
    return _by_node(pairs, "the zone {} must be given as NODE=ZONE")


def _by_node(pairs: tuple[str, ...], complaint: str) -> dict[str, str]:
    values: dict[str, str] = {}
    for pair in pairs:
        name, equals, value = pair.partition("=")
        if not equals:
            raise Invalid(complaint.format(pair))
        if name in values:
            raise Invalid(f"node {name} is given twice")
        values[name] = value
    return values


def warn_of_zones(view: View) -> None:
    """Of what no move of replicas can mend."""
    zones = view.zones
    staying = [name for name, info in view.nodes.items() if info.replicas and not info.leaving]
    size = len(view.groups[CATALOG])
    if majority_zone(choose(staying, size, zones), zones):
        click.echo(
            f"Note: these nodes cannot hold {counted(size, 'replica')} without a majority in one zone, "
            "whose loss would stop jobs. Add nodes in other zones; it takes three zones at least.",
            err=True,
        )
    if zones and (unplaced := [name for name in staying if name not in zones]):
        click.echo(
            f"Note: no zone is set for {', '.join(unplaced)}, so each counts as a zone of its own. "
            "`tallyhouse node zone` sets one.",
            err=True,
        )


def say_how_to_run(dir: Path, nodes: dict[str, str]) -> None:
    click.echo("Move each node's folder to its machine, and run it there:")
    for name, address in nodes.items():
        click.echo(f"  tallyhouse serve {shlex.quote(str(dir / name))}    # {address}")
    click.echo(f"Profiles: {', '.join(str(dir / f'{name}.toml') for name in PROFILES)}")
    click.echo(f"Keep the rest of {dir} private: it holds the cluster's secret and the key of its CA.")
    warn_of_zones(load_node(dir / next(iter(nodes))).view())


@click.command()
@click.argument("dir", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option(
    "--name",
    "names",
    metavar="HOST",
    multiple=True,
    help="Add a name, such as a load balancer's, to every node's certificate from now on. Repeatable.",
)
def renew(dir: Path, names: tuple[str, ...]) -> None:
    """Give the CA in DIR, and each node, a certificate for another ten years.

    The CA keeps its key, so old and new certificates work together and nothing need restart.
    """
    from tallyhouse.config.renew import renew_certificates

    with editing(dir):
        folders = renew_certificates(dir, names)
    for folder in folders:
        click.echo(f"Renewed ca.pem, node.pem and node.key in {folder}")
    click.echo("Copy those into each node's own folder, if it is elsewhere. A running node takes them up.")
    click.echo(f"The profiles in {dir} have the renewed CA. Other copies work until the old one expires.")


@click.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.option(
    "--trust-view",
    is_flag=True,
    help="Allow `recover` by the view that 0.2.0 or older saved here, when no catalog can confirm it.",
)
def serve(folder: Path, trust_view: bool) -> None:
    """Run the node in FOLDER until SIGTERM or Ctrl-C."""
    config = load_node(folder)
    gc.disable()  # imports leave little garbage, and searching for it took a sixth of their time
    from tallyhouse.node import old_view, supervisor

    gc.freeze()
    gc.enable()
    if trust_view:
        old_view.trust_old_view(config)
    supervisor.serve(config)


@click.command()
@click.argument("dir", type=click.Path(file_okay=False, path_type=Path), default=".tallyhouse")
@click.option("--nodes", type=int, default=3, help="Default: 3.")
@click.option("--tls", is_flag=True, help="Use TLS although every address is loopback.")
@shards_option
@gateways_option
@store_option
def up(dir: Path, nodes: int, tls: bool, shards: int | None, gateways: int | None, store: str) -> None:
    """Run a whole cluster on this machine until interrupted.

    Its files are in DIR, by default .tallyhouse. A cluster that is already there is resumed with its own
    settings. Large values go to DIR/store. While it runs, commands and the library need no profile.
    """
    from tallyhouse.config.init import cluster_files
    from tallyhouse.node.local import LocalCluster

    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, signal.default_int_handler)
    with (
        suppress(KeyboardInterrupt),
        LocalCluster(dir, nodes, tls, shards, gateways, store=store or BESIDE_NODES) as cluster,
        _advertised(cluster.profile("admin")),
    ):
        ignore_names(dir, cluster_files(cluster.names))  # a resumed folder may have lost its .gitignore
        config = cluster.config(cluster.names[0])
        if not config.store(config.view()):  # an earlier release made it
            _give_store(cluster.profile("admin"), config.folder, store or BESIDE_NODES)
        host, port = config.listen(HTTP_PORT)
        click.echo(f"Nodes {', '.join(cluster.names)} are up. Ctrl-C stops them.")
        click.echo(f"Dashboard: {'https' if config.server_tls() else 'http'}://{host}:{port}/")
        click.echo(f"Profiles:  {dir}/admin.toml, client.toml and worker.toml")
        click.echo(f"Logs:      {dir}/*/node.log")
        while any(map(cluster.running, cluster.names)):
            time.sleep(0.5)
        raise Unavailable(f"every node has exited; see {dir}/*/node.log")


def _give_store(admin: Path, node: Path, store: str) -> None:
    from tallyhouse.cli.connect import connected
    from tallyhouse.wire.api import SetStore

    make_folder(store_for(node, store))
    with connected(admin) as client:
        client.call(SetStore(store=store), None)


@contextmanager
def _advertised(profile: Path) -> Iterator[None]:
    """Make it the default profile, until a later `up` takes that over."""
    link = up_link()
    try:
        link.parent.mkdir(parents=True, exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(profile)
    except OSError as error:
        click.echo(f"Cannot write {link} ({error.strerror}), so set TALLYHOUSE_PROFILE={profile}", err=True)
    try:
        with marked_up(profile):
            yield
    finally:
        if link.resolve() == profile.resolve():
            link.unlink()
