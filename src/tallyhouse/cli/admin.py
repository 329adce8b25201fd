"""An operator's commands: status, capacity, tokens, nodes, settings and forced recovery."""

import asyncio
import contextlib
import secrets
import shlex
import shutil
import time
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from types import NoneType
from typing import Any, get_args

import click
from msgspec.structs import replace
from rich.console import Console
from rich.table import Table
from rich.text import Text

from tallyhouse.cli import recovery
from tallyhouse.cli.common import echo_json, json_option, profile_option
from tallyhouse.cli.connect import connected
from tallyhouse.cli.nodes import gateways_option, parse_zones, store_option, warn_of_zones
from tallyhouse.cli.units import parse_bytes, parse_seconds
from tallyhouse.config.profile import (
    Profile,
    ProfileSource,
    editing,
    load_profile,
    profiles_in,
    write_profile,
)
from tallyhouse.config.store import describe_store, make_folder
from tallyhouse.errors import Conflict, Invalid, Unavailable
from tallyhouse.model.view import NodeInfo, View, balancer_of
from tallyhouse.text import columns, counted, printable, size, utc
from tallyhouse.wire import api
from tallyhouse.wire.calls import Call, new_request

POLL_S = 0.5
LEAVING_S = 3600.0
TELL_S = 10.0  # between reports of what a leaving node waits for

node_option = click.option("--node", "through", metavar="NAME", help="Ask this node alone.")
dir_type = click.Path(exists=True, file_okay=False, path_type=Path)


def _call(profile: ProfileSource, call: Call, reply: Any = NoneType, through: str | None = None) -> Any:
    with connected(profile, through, advice="") as client:
        return client.call(call, reply)


def table(heads: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    grid = Table(*heads, box=None, pad_edge=False)
    for row in rows:
        grid.add_row(*(Text("-" if cell is None else printable(str(cell))) for cell in row))
    Console().print(grid)


@click.command()
@profile_option
@node_option
@json_option
def status(profile: str | None, through: str | None, as_json: bool) -> None:
    """Show each node's state, what it waits for, the live count, and each pool's free slots."""
    seen: api.Status = _call(profile, api.ReadStatus(), api.Status, through)
    if as_json:
        return echo_json(seen)
    click.echo(f"Cluster {seen.cluster}, as node {seen.node} sees it")
    table(
        ["node", "address", "state", "workers", "replicas", "leads", "jobs led", "release"],
        [_node_row(node, seen.leaders) for node in seen.nodes],
    )
    _tell_zones(seen)
    if seen.replace_after is not None:
        click.echo(_replacing(seen.replace_after))
    if seen.team_max_bytes:
        full = ", ".join(team or "(none)" for team in seen.full_teams)
        click.echo(_sharing(seen.team_max_bytes) + (f" These are full: {full}" if full else ""))
    live = seen.live
    count = "unknown" if live.count is None else f"{live.count:,}, as of {live.age:.1f} s ago"
    click.echo(f"Live workers: {count}")
    if seen.store:
        click.echo(describe_store(seen.store))
    if seen.store_alarm:
        click.echo(printable(f"{seen.node} ALARM: {seen.store_alarm}"))
    if live.relays:
        click.echo(f"Relayed workers: {live.relayed:,}, through {counted(live.relays, 'relay')}")
    if live.lagging_relays:
        click.echo(printable(f"Lagging relays: {', '.join(live.lagging_relays)}"))
    if live.over_budget:
        nodes = ", ".join(sorted(live.over_budget))
        click.echo(f"Over the budget of packets: {nodes}. Add nodes, or put direct workers behind relays.")
    if leaderless := [str(group or "catalog") for group, leader in enumerate(seen.leaders) if leader is None]:
        click.echo(f"No leader: {', '.join(leaderless)}")
    for node in seen.nodes:
        for kind, lines in ("waits", node.waiting), ("ALARM", node.alarms):
            for line in lines:
                click.echo(f"{node.name} {kind}: {line}")
    if seen.pools:
        _pool_table(seen.pools)
    if live.benched:
        table(["benched worker", "cause"], live.benched)
    return None


def _tell_zones(seen: api.Status) -> None:
    zones: dict[str, list[str]] = {}
    for node in seen.nodes:
        zones.setdefault(node.zone, []).append(node.name)
    if any(zones):
        listed = (f"{zone or 'none'} ({', '.join(names)})" for zone, names in sorted(zones.items()))
        click.echo(f"Zones: {'; '.join(listed)}")
    for zone, groups in seen.zone_majorities.items():
        held = ", ".join(str(group or "catalog") for group in groups)
        click.echo(f"Zone {zone} holds a majority of these groups, which its loss would stop: {held}")


@click.command()
@click.option("--handler", help="Count only the workers that have it, and the jobs that need it.")
@click.option("--tag", "tags", multiple=True, help="Likewise. Give it once for each tag.")
@profile_option
@json_option
def capacity(handler: str | None, tags: tuple[str, ...], profile: str | None, as_json: bool) -> None:
    """Show the workers, their free slots, and the seats that wait for them."""
    with connected(profile) as client:
        pool = client.capacity(handler=handler, tags=tags)
    if as_json:
        echo_json(pool)
    else:
        _pool_table([pool])


def _pool_table(pools: list[api.Capacity]) -> None:
    heads = ["handler", "tags", "workers", "slots", "free", "waiting seats", "longest wait"]
    table(heads, map(_pool_row, pools))


def _pool_row(pool: api.Capacity) -> list[object]:
    counts = pool.workers, pool.slots, pool.free, pool.waiting
    return [
        pool.handler or "(any)",
        ", ".join(pool.tags) or "(any)",
        *("unknown" if count is None else f"{count:,}" for count in counts),
        "unknown" if pool.longest_wait is None else f"{pool.longest_wait:.1f} s",
    ]


def _node_row(node: api.NodeStatus, leaders: list[str | None]) -> list[object]:
    led = " ".join(str(group or "catalog") for group, leader in enumerate(leaders) if leader == node.name)
    state = f"{node.state}, leaving" if node.leaving else node.state
    counts = node.workers, len(node.replicas), led or None, node.jobs_led
    return [node.name, node.address, state, *counts, node.release and node.release.name]


@click.command()
@click.option("--accept-data-loss", is_flag=True, help="Required.")
@profile_option
@click.option("--node", "through", metavar="NAME", help="Give the orders through this node alone.")
@click.option("--without", multiple=True, metavar="NAME", help="Go on though this node answers and refuses.")
def recover(
    accept_data_loss: bool, profile: str | None, through: str | None, without: tuple[str, ...]
) -> None:
    """Make each group that has no leader go on from the replicas within reach.

    It first asks every node what it sees, and does nothing if one is running but refuses.
    Seals and receipts that only the missing replicas held are lost, and their round numbers are used again.
    History that no replica within reach has is given up too, and reads as expired.
    Bring back every node that can be brought back first, and keep the rest switched off.
    """
    if not accept_data_loss:
        raise Invalid("this can lose confirmed seals and receipts; to go on, add --accept-data-loss")
    orders, out_of_reach = asyncio.run(recovery.recover(load_profile(profile), through, without))
    if orders:
        groups = ", ".join(str(order.group) for order in orders)
        click.echo(f"Recovering groups {groups}. Follow it with `tallyhouse status`.")
    else:
        click.echo("No group within reach has lost its leader or any history, so nothing was done.")
    for order in orders:
        if order.gone:
            click.echo(f"Group {order.group} goes on without {', '.join(order.gone)}.")
    for group in out_of_reach:
        click.echo(
            f"Group {group} has no replica within reach. Start one, even an empty one, and run this again."
        )


@click.group()
def token() -> None:
    """Issue, list and revoke tokens."""


@token.command("issue")
@click.argument("role", type=click.Choice(get_args(api.Role)))
@click.option("--id", "token_id", help="What to list and revoke it by. Default: random.")
@click.option(
    "--team", default="", help="Confine it to this team's jobs and workers. '*' lets a worker serve all."
)
@click.option("--max-priority", type=int, help="The highest priority of a job that it may drive.")
@click.option("--ttl", metavar="TIME", help="It expires after this long, such as 12h or 90d. Default: never.")
@click.option("--note", default="", help="Who or what it is for.")
@click.option("--out", type=click.Path(dir_okay=False, path_type=Path), help="Write a whole profile here.")
@profile_option
def issue(
    role: api.Role,
    token_id: str | None,
    team: str,
    max_priority: int | None,
    ttl: str | None,
    note: str,
    out: Path | None,
    profile: str | None,
) -> None:
    """Print a new token, or write a profile that holds it."""
    if out and (out.exists() or not out.parent.is_dir()):
        raise Invalid(f"{out} must be a new file in a folder that exists")
    admin, token_id = load_profile(profile), token_id or secrets.token_hex(6)
    call = api.IssueToken(
        id=token_id,
        role=role,
        note=note,
        team=team,
        max_priority=max_priority,
        request=new_request(),
        ttl=None if ttl is None else _ttl_s(ttl),
    )
    text: str = _call(admin, call, str)
    if out:
        write_profile(out, replace(admin, token=text))
    click.echo(f"Wrote {out}, with the {role} token {token_id}." if out else text)


def _ttl_s(text: str) -> float:
    seconds = parse_seconds(text)
    if seconds is None or not 1 <= seconds <= api.LONGEST_TTL_S:
        raise Invalid(f"--ttl is {text!r}; give a time from 1s to 3650d, such as 12h or 90d")
    return seconds


@token.command("list")
@profile_option
@json_option
def list_tokens(profile: str | None, as_json: bool) -> None:
    """List the tokens' ids, roles and teams, when they expire, and when they were last used."""
    tokens: list[api.TokenInfo] = _call(profile, api.ListTokens(), list[api.TokenInfo])
    if as_json:
        echo_json(tokens)
    else:
        heads = ["id", "role", "state", "team", "max priority", "expires", "last used", "note"]
        click.echo(columns([heads, *map(_token_row, tokens)]))


def _token_row(token: api.TokenInfo) -> list[str]:
    state = "valid" if not token.revoked else "expired" if token.expires_in == 0 else "revoked"
    expires = None if token.revoked or token.expires_in is None else utc(time.time() + token.expires_in)
    used = None if token.last_used is None else utc(token.last_used)
    cells = token.id, token.role, state, token.team or None, token.max_priority, expires, used, token.note
    return ["-" if cell is None else str(cell) for cell in cells]


@token.command()
@click.argument("id")
@profile_option
def revoke(id: str, profile: str | None) -> None:
    """Refuse a token from now on, and cut the connections that use it."""
    _call(profile, api.RevokeToken(id=id))
    click.echo(f"Revoked {id}.")
    tokens: list[api.TokenInfo] = []
    with contextlib.suppress(Unavailable):
        tokens = _call(profile, api.ListTokens(), list[api.TokenInfo])
    if any((each.id, each.role) == (id, api.UNKNOWN_ROLE) for each in tokens):
        click.echo("It was not listed. A forced recovery may have lost its issue, but check its spelling.")


@click.group()
def node() -> None:
    """Add or remove a running cluster's nodes, or set their zones."""


@node.command()
@click.argument("dir", type=dir_type)
@click.argument("pair", metavar="NAME=HOST:PORT")
@click.option("--gateway-only", is_flag=True, help="It takes workers and clients, and holds no replicas.")
@click.option("--zone", default="", metavar="ZONE", help="The zone that it is in.")
@gateways_option
def add(dir: Path, pair: str, gateway_only: bool, zone: str, gateways: int | None) -> None:
    """Add a node to the cluster that `init` wrote into DIR, and write its folder there.

    Once the node runs, workers, replicas and leaders spread onto it. A new shard takes new jobs,
    unless `init` was given `--shards`.
    """
    from tallyhouse.config.init import init_node  # a driver's install cannot import it

    name, equals, address = pair.partition("=")
    if not equals:
        raise Invalid(f"{pair} must be NAME=HOST:PORT")
    zone = zone.removeprefix(f"{name}=")  # as `init` takes it
    with editing(dir):
        admin = load_profile(dir / "admin.toml")
        view: View = _call(admin, api.ReadView(), View)
        folder = init_node(dir, view, name, address, gateways=gateways, gateway_only=gateway_only, zone=zone)
        try:
            joined = view.version + 1  # as in its folder
            call = api.AddNode(
                name=name, address=address, replicas=not gateway_only, joined=joined, zone=zone
            )
            before = _change_view(admin, call)
        except BaseException:
            shutil.rmtree(folder)  # so that the command can be run again
            raise
        known = {*view.nodes, *view.former}
        _edit_profiles(dir, lambda nodes: nodes if balancer_of(nodes, known) else nodes | {name: address})
    click.echo(f"Added {name}. Move its folder to its machine, and run it there:")
    click.echo(f"  tallyhouse serve {shlex.quote(str(dir / name))}")
    warn_of_zones(replace(before, nodes=before.nodes | {name: NodeInfo(address, call.replicas, zone=zone)}))
    if set(view.former.get(name, ())) - {address}:
        click.echo(
            f"Note: an earlier {name} had another address. Workers and relays of earlier releases go on "
            "dialling that one until they are given a new profile.",
            err=True,
        )


@node.command()
@click.argument("dir", type=dir_type)
@click.argument("name")
@click.option("--wait/--no-wait", default=True, help="Default: return when the node can be switched off.")
@click.option(
    "--timeout",
    type=click.FloatRange(min=0),
    default=LEAVING_S,
    show_default=True,
    help="Seconds to wait, before it fails with the cause. The node goes on leaving.",
)
def remove(dir: Path, name: str, wait: bool, timeout: float) -> None:
    """Move a node's workers and replicas to the others, and drop it. It may be dead already.

    DIR is the folder that `init` wrote. The profiles in it stop listing the node.
    """
    with editing(dir):
        admin = load_profile(dir / "admin.toml")
        if admin.nodes.keys() == {name}:
            raise Conflict(f"{dir / 'admin.toml'} lists no other node to talk to")
        before = _change_view(admin, api.RemoveNode(name=name))
        _edit_profiles(dir, lambda nodes: {other: at for other, at in nodes.items() if other != name})
    click.echo(f"Node {name} is leaving. If it runs, keep it running until `tallyhouse status` drops it.")
    warn_of_zones(
        replace(before, nodes={other: info for other, info in before.nodes.items() if other != name})
    )
    if wait:
        _await_departure(dir / "admin.toml", name, timeout)
        click.echo(f"Node {name} has left, and can be switched off.")


@node.command("zone")
@click.argument("pairs", metavar="NODE=ZONE...", nargs=-1, required=True)
@profile_option
def set_zones(pairs: tuple[str, ...], profile: str | None) -> None:
    """Say which zone each node is in. `NODE=` takes its zone away.

    Replicas then move until no zone has a majority of any group, where the nodes allow that.
    """
    admin, zones = load_profile(profile), parse_zones(pairs)
    _change_view(admin, api.SetZones(zones=zones))
    click.echo(f"Set the zone of {', '.join(zones)}. Follow any moves with `tallyhouse status`.")
    warn_of_zones(_call(admin, api.ReadView(), View))


@click.group()
def cluster() -> None:
    """Change a running cluster's settings. `tallyhouse status` shows those that are set."""


@cluster.command("set")
@click.option(
    "--replace-after",
    metavar="TIME",
    help="Move a node's replicas to spare nodes once it has been dead for this long, such as 5m. "
    "A new cluster has `never`.",
)
@click.option(
    "--team-max-bytes",
    metavar="SIZE",
    help="Open no round for a team that has this much history, such as 200G. A new cluster has `none`.",
)
@store_option
@click.option("--store-moved", is_flag=True, help="You have copied the present store's objects to that one.")
@profile_option
def set_settings(
    replace_after: str | None, team_max_bytes: str | None, store: str, store_moved: bool, profile: str | None
) -> None:
    """Change settings of the whole cluster."""
    change, told = api.SetCluster(), []
    if replace_after is not None:
        change.replace_after = seconds = None if replace_after == "never" else _replace_after_s(replace_after)
        told.append(_replacing(seconds))
    if team_max_bytes is not None:
        change.team_max_bytes = most = None if team_max_bytes == "none" else _team_bytes(team_max_bytes)
        told.append(_sharing(most))
    if not (told or store):
        raise Invalid("nothing to change: give a setting such as --team-max-bytes 200G")
    if store:
        _set_store(profile, store, store_moved)
        click.echo(describe_store(store))
    if told:
        _change_view(load_profile(profile), change)
        click.echo("\n".join(told))


def _set_store(profile: str | None, store: str, is_moved: bool) -> None:
    view = _call(profile, api.ReadView(), View)
    switch = partial(_call, profile, api.SetStore(store=store, instead_of=view.store if is_moved else ""))
    if is_moved and view.store not in ("", store):
        from tallyhouse.cli.store_move import move

        seen = _call(profile, api.ReadStatus(), api.Status)
        move([view.store, seen.store], store, seen.cluster, range(1, len(view.groups)), switch)
    else:
        make_folder("" if view.store else store)
        switch()


def _replace_after_s(text: str) -> float:
    seconds = parse_seconds(text) or 0
    if not api.LEAST_REPLACE_S <= seconds <= api.MOST_REPLACE_S:
        raise Invalid(f"--replace-after is {text!r}; give a time from 1s to 365d, such as 5m or 2h, or never")
    return seconds


def _team_bytes(text: str) -> int:
    most = parse_bytes(text) or 0
    if not api.LEAST_TEAM_BYTES <= most <= api.MOST_TEAM_BYTES:
        raise Invalid(f"--team-max-bytes is {text!r}; give a size from 1K to 1024P, such as 200G, or none")
    return most


def _replacing(seconds: float | None) -> str:
    if seconds is None:
        return "A dead node keeps its replicas until it is removed."
    return f"A dead node's replicas move to spare nodes after {seconds:,.10g} s."


def _sharing(most: int | None) -> str:
    return f"Each team may keep {size(most)} of history." if most else "Teams' histories have no limit."


def _change_view(admin: Profile, change: api.ViewChange) -> View:
    with connected(admin, advice="") as client:
        return client._change_view(change)


def _await_departure(profile: Path, name: str, timeout: float) -> None:
    began = told_at = time.monotonic()
    with connected(profile, advice="") as client:
        while name in (view := client.call(api.ReadView(), View)).nodes:
            now = time.monotonic()
            if now - began >= timeout:
                cause = _hindrance(name, view, client.status())
                raise Unavailable(f"node {name} has not left within {timeout:g} s: {cause}")
            if now - told_at >= TELL_S:
                told_at = now
                click.echo(f"Waiting: {_hindrance(name, view, client.status())}", err=True)
            time.sleep(POLL_S)


def _hindrance(name: str, view: View, seen: api.Status) -> str:
    """What keeps a leaving node in the view."""
    held = [str(group or "catalog") for group in range(len(view.groups)) if name in view.holders(group)]
    causes = [f"it holds replicas of {', '.join(held)}" if held else "its workers are moving"]
    for other in seen.nodes:
        if other.state != "serving":
            causes.append(
                f"node {other.name} is {other.state}" + "".join(f" ({why})" for why in other.waiting[:1])
            )
    if seen.live.count is None:
        causes.append("the live count is unknown")
    return "; ".join(causes)


def _edit_profiles(dir: Path, edit: Callable[[dict[str, str]], dict[str, str]]) -> None:
    for path, profile in profiles_in(dir, load_profile(dir / "admin.toml").cluster).items():
        write_profile(path, replace(profile, nodes=edit(profile.nodes) or profile.nodes))
