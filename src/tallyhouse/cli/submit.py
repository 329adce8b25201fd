"""`tallyhouse submit`: a round for each record of a file."""

import shlex
import sys
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import click
from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeRemainingColumn

from tallyhouse.cli.common import json_option, profile_option
from tallyhouse.cli.connect import attach, connected
from tallyhouse.cli.inputs import file_argument, file_options, read_inputs
from tallyhouse.cli.seals import HEADING, seal_line
from tallyhouse.client.sync import Job, Seal
from tallyhouse.text import counted

SOME_SHORT = 3  # the exit status
SHORT_KEYS_SHOWN = 10


@click.command()
@click.argument("name", metavar="JOB")
@file_argument
@file_options
@click.option("--window", type=int, help="Inputs to keep in hand. Default: as many as keep the fleet busy.")
@click.option("--retry/--no-retry", default=True, help="Ask again for keys that were short. Default: yes.")
@profile_option
@json_option
def submit(
    name: str, file: Path, window: int | None, retry: bool, profile: str | None, as_json: bool, **reading: Any
) -> None:
    """Run a round for each record of a JSON, CSV, TSV or Parquet file, and print the seals in order.

    It waits while too few workers are live, and exits with status 3 if any round was short. Run it again to
    finish a file: only new and short keys are asked. FILE may be - for standard input.
    """
    inputs = read_inputs(file, **reading)
    with connected(profile) as client:
        job = attach(client, name)
        seals = job.map(((each.key, each.value) for each in inputs), window=window, retry=retry)
        statuses, short_keys = _print(job, seals, len(inputs), as_json)
    counts = ", ".join(f"{count:,} {status}" for status, count in sorted(statuses.items()))
    click.echo(f"{counted(len(inputs), 'round')}: {counts}.", err=True)
    if short_keys:
        shown = ", ".join(map(repr, short_keys[:SHORT_KEYS_SHOWN]))
        more = len(short_keys) - SHORT_KEYS_SHOWN
        click.echo(f"Short: {shown}{f' and {more:,} more' if more > 0 else ''}.", err=True)
        explain = shlex.join(["tallyhouse", "explain", name, "--key", short_keys[0]])
        click.echo(f"To see why: {explain}", err=True)
        raise SystemExit(SOME_SHORT)


def _print(job: Job, seals: Iterable[Seal], total: int, as_json: bool) -> tuple[Counter[str], list[str]]:
    """Returns the count of rounds by status, and the keys of the short ones."""
    statuses: Counter[str] = Counter()
    short_keys = []
    if not as_json:
        click.echo(HEADING)
    with _progress() as progress:
        echo = progress.console.out if sys.stdout.isatty() and not progress.disable else click.echo
        task = progress.add_task("", total=total, short=0)
        for seal in seals:
            echo(seal_line(seal, job, as_json))
            statuses[seal.status] += 1
            if seal.status == "short":
                short_keys.append(str(seal.key))
            progress.update(task, advance=1, short=statuses["short"])
    return statuses, short_keys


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
