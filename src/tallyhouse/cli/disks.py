"""`tallyhouse du` and `tallyhouse job trim`: what fills the disks, and freeing some of it."""

import click

from tallyhouse.cli.common import echo_json, json_option, profile_option
from tallyhouse.cli.connect import attach, connected
from tallyhouse.cli.units import parse_seconds
from tallyhouse.errors import Invalid
from tallyhouse.model.disk_usage import DiskUsage
from tallyhouse.text import columns, counted, size
from tallyhouse.wire.calls import LAST_ROUND


@click.command()
@profile_option
@json_option
def du(profile: str | None, as_json: bool) -> None:
    """Show history's bytes by job and team, its growth, and the days until a disk is full."""
    with connected(profile) as client:
        usage = client.du()
    if as_json:
        echo_json(usage)
    else:
        click.echo("\n\n".join(_parts(usage)))


def _parts(usage: DiskUsage) -> list[str]:
    jobs = [(name, size(held), _signed(usage.growth.get(name))) for name, held in usage.jobs.items()]
    parts = [columns([("job", "history", "a day"), *jobs]) if jobs else "There are no jobs."]
    most = usage.team_max_bytes
    if usage.teams and (most or any(usage.teams)):
        teams = [
            (team or "(none)", size(held), f"{held / most:.0%} of {size(most)}" if most else "no limit")
            for team, held in usage.teams.items()
        ]
        parts.append(columns([("team", "history", "share"), *teams]))
    nodes = [
        (name, size(disk.history_bytes), _signed(disk.growth), size(disk.free_bytes), _days(disk.days_left))
        for name, disk in usage.nodes.items()
    ]
    parts.append(columns([("node", "history", "a day", "free", "days left"), *nodes]))
    return parts + ["Some history is still being counted or copied, so sizes may be low."] * usage.is_partial


def _signed(growth: int | None) -> str:
    return "-" if growth is None else f"{'-' if growth < 0 else '+'}{size(abs(growth))}"


def _days(days: float | None) -> str:
    return "-" if days is None else f"{days:,.1f}"


@click.command()
@click.argument("name")
@click.option("--before", metavar="TIME", help="The rounds that started longer ago, such as 7d or 12h.")
@click.option("--before-round", type=click.IntRange(1, LAST_ROUND), help="The rounds before this one.")
@click.option("--yes", "-y", is_flag=True, help="Do not ask first.")
@profile_option
@json_option
def trim(
    name: str, before: str | None, before_round: int | None, yes: bool, profile: str | None, as_json: bool
) -> None:
    """Expire a job's older seals now, and free their space. Their keys would be paid for again."""
    if (before is None) == (before_round is None):
        raise Invalid("give either --before, such as 7d, or --before-round")
    seconds = None if before is None else parse_seconds(before)
    if before is not None and seconds is None:
        raise Invalid(f"--before is {before!r}; give a time with its unit, such as 7d, 12h, 30m or 90s")
    with connected(profile) as client:
        job = attach(client, name)
        last = job.trim(before=seconds, before_round=before_round, dry_run=True)
        first = job.info().trimmed + 1
        rounds = f"{counted(last - first + 1, 'round')} of {name!r}, up to round {last}"
        if last >= first:
            if not yes:
                question = f"Delete {rounds}? Their keys would be paid for again. (--yes skips this)"
                click.confirm(question, abort=True, err=True)
            job.trim(before_round=last + 1)
        if as_json:
            echo_json(job.info())
        elif last >= first:
            click.echo(f"Trimmed {rounds}. Their keys will be paid for again if they are submitted.")
        else:
            click.echo(f"Job {name!r} has no such sealed rounds left, so nothing was trimmed.")
