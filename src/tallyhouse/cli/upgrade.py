"""An operator's commands for a rolling upgrade."""

import time

import click

from tallyhouse.cli.admin import POLL_S, node_option, table
from tallyhouse.cli.common import echo_json, json_option, profile_option
from tallyhouse.cli.connect import connected
from tallyhouse.errors import Unavailable
from tallyhouse.formats.numbers import UNKNOWN_FORMATS, Formats, newest_of
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.api import FinalizeUpgrade, Status

SWITCH_S = 60.0


@click.group()
def upgrade() -> None:
    """Follow a rolling upgrade, and finish it."""


@upgrade.command()
@profile_option
@node_option
@json_option
def status(profile: str | None, through: str | None, as_json: bool) -> None:
    """Show the formats in force, each node's release, and what to do next."""
    with connected(profile, through, advice="") as client:
        seen = client.status()
    releases = {node.name: node.release for node in seen.nodes}
    if as_json:
        echo_json({"in_force": seen.formats, "switching": _switching(seen), "nodes": releases})
        return
    click.echo(f"In force: {'unknown' if seen.formats == UNKNOWN_FORMATS else seen.formats}")
    rows = ([name, each and each.name, each and each.formats] for name, each in releases.items())
    table(["node", "release", "reads up to"], rows)
    click.echo(_next_step(seen))


@upgrade.command()
@profile_option
@click.option(
    "--timeout",
    type=click.FloatRange(min=0),
    default=SWITCH_S,
    show_default=True,
    help="Seconds to wait for every shard. The switch goes on regardless.",
)
def finalize(profile: str | None, timeout: float) -> None:
    """Switch to the newest formats, once every node reads them. No node can go back afterwards."""
    ends = time.monotonic() + timeout
    with connected(profile, advice="") as client:
        wanted = _newest(client.status())
        client.call(FinalizeUpgrade(formats=wanted), None)
        while not (seen := client.status()).formats.covers(wanted) or _switching(seen):
            if time.monotonic() >= ends:
                raise Unavailable(f"the upgrade is finalized, but not yet everywhere. {_next_step(seen)}")
            time.sleep(POLL_S)
    click.echo(f"In force: {seen.formats}")


def _newest(seen: Status) -> Formats:
    return newest_of(seen.formats, *(node.release.formats for node in seen.nodes if node.release))


def _switching(seen: Status) -> list[int]:
    """The shards of which no replica shows the format in force."""
    replicas = (replica for node in seen.nodes for replica in node.replicas)
    done = {replica.group for replica in replicas if replica.formats.shard >= seen.formats.shard}
    return [shard for shard in range(CATALOG + 1, len(seen.leaders)) if shard not in done]


def _next_step(seen: Status) -> str:
    newest = _newest(seen)
    behind = [node.name for node in seen.nodes if not (node.release and node.release.formats.covers(newest))]
    cure = f"Start or upgrade {', '.join(behind)}"
    if seen.formats == UNKNOWN_FORMATS:
        return f"Node {seen.node} hears nothing from the catalog; `tallyhouse status` says why."
    if not seen.formats.covers(newest):
        if behind:
            return f"{cure}, and then run `tallyhouse upgrade finalize`. Until then, any node can go back."
        return "Every node is ready for `tallyhouse upgrade finalize`. Until then, any node can go back."
    if shards := _switching(seen):
        return f"Shards {', '.join(map(str, shards))} switch as soon as they have leaders."
    return f"{cure}." if behind else "There is nothing to finalize."
