"""`tallyhouse submit`: a round for each record of a file."""

import shlex
import sys
from collections import Counter
from pathlib import Path
from typing import Any

import click
from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeRemainingColumn

from tallyhouse.cli.common import json_option, profile_option
from tallyhouse.cli.connect import attach, connected
from tallyhouse.cli.inputs import Input, file_argument, file_options, read_inputs
from tallyhouse.cli.seals import HEADING, seal_line
from tallyhouse.client.sync import Job
from tallyhouse.client.window import WINDOW
from tallyhouse.text import counted


@click.command()
@click.argument("name", metavar="JOB")
@file_argument
@file_options
@click.option("--window", type=int, default=WINDOW, help=f"Rounds to keep open. Default: {WINDOW}.")
@profile_option
@json_option
def submit(name: str, file: Path, window: int, profile: str | None, as_json: bool, **reading: Any) -> None:
    """Run a round for each record of a JSON, CSV, TSV or Parquet file, and print the seals in order.

    If it is interrupted, run it again: no key is run twice. FILE may be - for standard input.
    """
    inputs = read_inputs(file, **reading)
    with connected(profile) as client:
        statuses, short = _run(attach(client, name), inputs, window, as_json)
    counts = ", ".join(f"{count:,} {status}" for status, count in sorted(statuses.items()))
    click.echo(f"{counted(len(inputs), 'round')}: {counts}.", err=True)
    if short:
        click.echo(f"To see why one was short: tallyhouse explain {shlex.quote(name)} {short}", err=True)


def _run(job: Job, inputs: list[Input], window: int, as_json: bool) -> tuple[Counter[str], int]:
    """The rounds by status, and the number of the first short one or 0."""
    statuses: Counter[str] = Counter()
    short = 0
    if not as_json:
        click.echo(HEADING)
    with _progress() as progress:
        echo = progress.console.out if sys.stdout.isatty() and not progress.disable else click.echo
        task = progress.add_task("", total=len(inputs), short=0)
        for seal in job.map(((each.key, each.value) for each in inputs), window=window):
            echo(seal_line(seal, job, as_json))
            statuses[seal.status] += 1
            short = short or (seal.round if seal.status == "short" else 0)
            progress.update(task, advance=1, short=statuses["short"])
    return statuses, short


def _progress() -> Progress:
    return Progress(
        BarColumn(),
        MofNCompleteColumn(),
        TextColumn("{task.fields[short]} short"),
        TimeRemainingColumn(),
        console=Console(stderr=True, highlight=False),
        disable=not sys.stderr.isatty(),
        redirect_stdout=False,
        transient=True,
    )
