"""`tallyhouse job ...`: make, inspect and change jobs."""

from typing import Any

import click
import msgspec

from tallyhouse.cli.common import echo_json, json_option, profile_option
from tallyhouse.cli.connect import attach, connected
from tallyhouse.cli.definition import given, parse_aggregate, parse_input, settings_options
from tallyhouse.cli.disks import trim
from tallyhouse.cli.seals import export, watch
from tallyhouse.client.sync import Job
from tallyhouse.errors import Invalid
from tallyhouse.model.job import JobInfo
from tallyhouse.model.notes import Amounts, checked_amounts, describe
from tallyhouse.text import columns

name_argument = click.argument("name")


@click.group(commands=[export, trim, watch])
def job() -> None:
    """Create, list, watch, export and change jobs."""


@job.command()
@name_argument
@click.option("--handler", required=True, help="The workers' handler to call.")
@click.option("--aggregate", required=True, help="""As in Python: 'Stats(lo=0, hi=10)', '{"n": Sum()}'.""")
@click.option("--source", metavar="JOB", help="Follow that job: run a round on each of its seals.")
@settings_options
@click.option("--paused", is_flag=True, help="Open no round until `job resume`.")
@profile_option
@json_option
def create(
    name: str, aggregate: str, input_: str | None, profile: str | None, as_json: bool, **options: Any
) -> None:
    """Create a job. It needs --fanout or --panel, and --deadline. Repeating the command changes nothing."""
    for required in ("panel" if options["panel"] else "fanout", "deadline"):
        if options[required] is None:
            raise click.UsageError(f"Missing option '--{required}'.")
    definition: dict[str, Any] = given(options) | {"aggregate": parse_aggregate(aggregate)}
    standing = None if input_ is None else parse_input(input_)
    with connected(profile) as client:
        _report(client.job(name, input=standing, **definition), as_json)


@job.command("list")
@profile_option
@json_option
def list_jobs(profile: str | None, as_json: bool) -> None:
    """List every job."""
    with connected(profile) as client:
        jobs = client.jobs()
    if as_json:
        echo_json(jobs)
    elif jobs:
        click.echo(_table(jobs))
    else:
        click.echo("There are no jobs. Make one with `tallyhouse job create`.")


@job.command()
@name_argument
@profile_option
@json_option
def show(name: str, profile: str | None, as_json: bool) -> None:
    """Show a job's counts and its whole definition."""
    with connected(profile) as client:
        info = attach(client, name).info()
    if as_json:
        echo_json(info)
    else:
        settings = [(field, repr(value)) for field, value in msgspec.structs.asdict(info.spec).items()]
        click.echo(f"{_table([info])}\n\n{columns(settings)}")


@job.command()
@name_argument
@settings_options
@profile_option
@json_option
def update(name: str, input_: str | None, profile: str | None, as_json: bool, **options: Any) -> None:
    """Change settings or the standing input, from the next round that opens."""
    settings = given(options)
    if not settings and input_ is None:
        raise Invalid("nothing to change: give a setting such as --deadline 30")
    standing = None if input_ is None else parse_input(input_)
    with connected(profile) as client:
        found = attach(client, name)
        budget = settings.pop("budget", None)
        checked_amounts(
            "the budget", {name: most for name, most in (budget or {}).items() if most is not None}
        )
        if settings:
            found.update(**settings)
        if budget:
            found.change_budget(budget)
        if input_ is not None:
            found.set_input(standing)
        _report(found, as_json)


def _add_action(action: str, text: str) -> None:
    @job.command(action, help=text)
    @name_argument
    @profile_option
    @json_option
    def command(name: str, profile: str | None, as_json: bool) -> None:
        with connected(profile) as client:
            found = attach(client, name)
            getattr(found, action)()
            _report(found, as_json)


_add_action("pause", "Open no more rounds until `job resume`.")
_add_action("resume", "Let a paused job open rounds again.")
_add_action("close", "End a job for good, once its inputs have run. To drop queued ones, cancel them first.")


@job.command()
@name_argument
@click.option("--key", "keys", multiple=True, help="Only this key. It may be given several times.")
@click.option(
    "--running", is_flag=True, help="Also close open rounds with what they hold, and stop their tasks."
)
@profile_option
@json_option
def cancel(name: str, keys: tuple[str, ...], running: bool, profile: str | None, as_json: bool) -> None:
    """Withdraw the inputs that have not started. Their keys can be submitted again."""
    with connected(profile) as client:
        found = attach(client, name)
        found.cancel(keys or None, running=running)
        _report(found, as_json)


@job.command()
@name_argument
@click.option("--yes", "-y", is_flag=True, help="Do not ask first.")
@profile_option
@json_option
def delete(name: str, yes: bool, profile: str | None, as_json: bool) -> None:
    """Delete a job and all its seals."""
    with connected(profile) as client:
        found = attach(client, name)
        if not yes:
            click.confirm(f"Delete {name!r} and all its seals? (--yes skips this)", abort=True, err=True)
        found.delete()
    if as_json:
        echo_json({"name": name, "id": found.id, "state": "deleted"})
    else:
        click.echo(f"Deleted {name!r}.")


def _report(found: Job, as_json: bool) -> None:
    if as_json:
        echo_json(found.info())
    else:
        click.echo(_table([found.info()]))


def _amounts(spent: Amounts) -> str:
    return " ".join(f"{name}={describe(amount)}" for name, amount in spent.items()) or "-"


def _table(jobs: list[JobInfo]) -> str:
    has_teams = any(info.spec.team for info in jobs)
    has_spent = any(info.spent for info in jobs)
    rows = [
        {
            "job": info.name,
            **({"team": info.spec.team or "-"} if has_teams else {}),
            "state": info.state + (f" ({info.blocked})" if info.blocked else ""),
            "handler": info.spec.handler,
            "fanout": info.spec.fanout,
            "deadline": f"{info.spec.deadline:g} s",
            "every": "-" if info.spec.every is None else f"{info.spec.every:g} s",
            "queued": info.submitted - info.opened,
            "open": info.opened - info.settled,
            "sealed": info.sealed,
            "partial": info.partial,
            "short": info.short,
            "skipped": info.skipped,
            **({"spent": _amounts(info.spent)} if has_spent else {}),
        }
        for info in jobs
    ]
    return columns([list(rows[0]), *(list(row.values()) for row in rows)])
