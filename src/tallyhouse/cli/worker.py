"""`tallyhouse worker`: any program that reads and writes JSON lines, as a worker."""

import logging

import click

from tallyhouse.cli.common import profile_option
from tallyhouse.worker.worker import GRACE_S, Worker


@click.command(context_settings={"allow_interspersed_args": False})
@profile_option
@click.option("--handler", required=True, metavar="NAME", help="The handler that jobs ask for.")
@click.option("--version", metavar="TEXT", help="The handler's version.")
@click.option("--name", metavar="TEXT", help="This worker's name. Default: HOSTNAME-PID.")
@click.option("--tag", "tags", multiple=True, metavar="TEXT", help="A tag that jobs may need. Repeatable.")
@click.option("--zone", metavar="TEXT", help="Seats are spread over zones.")
@click.option("--slots", default=8, show_default=True, help="The most copies of COMMAND to run at once.")
@click.option("--grace", default=GRACE_S, show_default=True, help="Seconds that a drain may take.")
@click.option("--relay", metavar="WHERE", help="This machine's relay. Default: TALLYHOUSE_RELAY.")
@click.argument("command", nargs=-1, required=True)
def worker(
    profile: str | None,
    handler: str,
    version: str | None,
    name: str | None,
    tags: tuple[str, ...],
    zone: str | None,
    slots: int,
    grace: float,
    relay: str | None,
    command: tuple[str, ...],
) -> None:
    """Run COMMAND as a worker, until SIGTERM.

    \b
    For each task, COMMAND reads one line on stdin:
      {"task_id": 5, "input": ..., "job": "essays", "key": "e7", "round": 1, "seat": 0, "seed": 42, ...}
    and writes one line on stdout, and flushes it:
      {"task_id": 5, "value": ...}

    In place of "value" it may give "error", "abstain" or "retry" (seconds). If it leaves out "task_id", it is
    started afresh for each task.
    """
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    runner = Worker(profile, name=name, tags=tags, zone=zone, slots=slots, grace=grace, relay=relay)
    runner.command(handler, command, version)
    runner.run()
