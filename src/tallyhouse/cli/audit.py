"""The command that shows who changed what."""

import click

from tallyhouse.cli.common import echo_json, json_option, profile_option
from tallyhouse.cli.connect import connected
from tallyhouse.model.audit import AuditEvent
from tallyhouse.text import columns, utc
from tallyhouse.wire.api import AUDIT_EVENTS


@click.command()
@click.option("--job", help="Only the jobs that have or had this name.")
@click.option(
    "--limit", type=click.IntRange(1), default=AUDIT_EVENTS, show_default=True, help="The most events."
)
@profile_option
@json_option
def audit(job: str | None, limit: int, profile: str | None, as_json: bool) -> None:
    """Show which token created, changed, cancelled or deleted what, and when."""
    with connected(profile) as client:
        events = client.audit(job=job, limit=limit)
    if as_json:
        echo_json(events)
    else:
        click.echo(columns([("time", "token", "team", "event"), *map(_row, events)]))


def _row(event: AuditEvent) -> tuple[str, ...]:
    subject = f"job {event.subject}" if event.job else event.subject
    repeats = f" ({event.count:,} times since {utc(event.first)})" if event.count > 1 else ""
    return utc(event.time), event.token, event.team or "-", f"{event.action} {subject}{repeats}"
