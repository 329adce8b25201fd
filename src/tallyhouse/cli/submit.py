"""`tallyhouse submit`: a round for each record of a file."""

import json
import shlex
import signal
import sys
from collections import Counter
from collections.abc import Generator, Iterable, Iterator
from contextlib import closing, nullcontext, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, cast

import click

from tallyhouse import limits
from tallyhouse.cli.common import json_option, profile_option
from tallyhouse.cli.connect import attach, connected
from tallyhouse.cli.definition import named_texts
from tallyhouse.cli.inputs import Input, file_argument, file_options, read_inputs, with_row_numbers
from tallyhouse.cli.seals import HEADING, echo_lines, load_option, seal_line
from tallyhouse.client.items import Key
from tallyhouse.client.stand_ins import NO_ROUND
from tallyhouse.client.stowing import most_bytes
from tallyhouse.client.sync import Client, Job, Run, Seal
from tallyhouse.client.window import Encoded, Pair, known_keys, sample_of
from tallyhouse.errors import Conflict, JobClosed
from tallyhouse.model.job import describe_version
from tallyhouse.text import counted

if TYPE_CHECKING:
    from rich.progress import Progress

FLUSH_CHARS = 1 << 16
SOME_SHORT = 3  # the exit status
INTERRUPTED, TERMINATED = 130, 143
KEYS_SHOWN = 10


class _Terminated(KeyboardInterrupt):
    pass


def _terminate(*_: object) -> None:
    """Only once, since `timeout` signals both the process and its group."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    raise _Terminated


@dataclass
class _Tally:
    statuses: Counter[str] = field(default_factory=Counter)
    reused: int = 0  # grades, which short rounds are not
    version: str | None = None
    short_keys: list[str] = field(default_factory=list)
    short_versions: set[str | None] = field(default_factory=set)
    changed_keys: list[str] = field(default_factory=list)  # which have a round with another input
    closed_keys: list[str] = field(default_factory=list)  # which a closed job has no round for
    why_closed: str = ""  # for the first of those
    first_short: Seal | None = None
    stopped: int = 0  # rounds, before or after they started

    def add_closed(self, key: Key, error: Conflict) -> None:
        self.closed_keys.append(str(key))
        self.why_closed = self.why_closed or str(error)

    def add(self, seal: Seal) -> None:
        self.statuses[seal.status] += 1
        self.stopped += seal.cancelled or (seal.closed_by == "cancelled" and not seal.reused)
        if seal.status == "short":
            self.first_short = self.first_short or (None if seal.round == NO_ROUND else seal)
            self.short_keys.append(str(seal.key))
            self.short_versions.add(seal.version)
        else:
            self.reused += bool(seal.reused)
            self.version = seal.version or self.version


@click.command()
@click.argument("name", metavar="JOB")
@file_argument
@file_options
@click.option(
    "--version", help="Insist on grades from this version. Default: the job's, or the only one that fits."
)
@click.option("--replace", is_flag=True, help="Ask again for keys that have a round with another input.")
@click.option(
    "--retry",
    type=click.Choice(["short", "thin"]),
    is_flag=False,
    flag_value="short",
    default="short",
    help="Ask again for keys that were short, or also for those with few results. Default: short.",
)
@click.option("--no-retry", is_flag=True, help="Ask no key again.")
@click.option(
    "--unordered", is_flag=True, help="Print each answer as it settles, and not in the file's order."
)
@click.option(
    "--timeout",
    type=click.FloatRange(0, min_open=True),
    metavar="SECONDS",
    help="Then start no more, and stop the unfinished rounds.",
)
@click.option(
    "--meta",
    metavar="NAME=TEXT",
    multiple=True,
    callback=lambda _, __, pairs: named_texts(pairs, "run=17"),
    help="For each new round's tasks, and no part of the question. Repeatable.",
)
@click.option(
    "--detach", is_flag=True, help="Queue the records and exit. Run it again without this for the seals."
)
@click.option("--window", type=int, help="Inputs to keep in hand. Default: as many as keep the fleet busy.")
@load_option
@profile_option
@json_option
def submit(
    name: str,
    file: Path,
    version: str | None,
    replace: bool,
    retry: str,
    no_retry: bool,
    unordered: bool,
    timeout: float | None,
    meta: dict[str, str],
    detach: bool,
    window: int | None,
    load: bool,
    profile: str | None,
    as_json: bool,
    **reading: Any,
) -> None:
    """Run a round for each record of a JSON, CSV, TSV or Parquet file, and print the seals.

    It waits while too few workers are live, and exits with status 3 if any round was short. Run it again to
    finish a file: only new and short keys are asked. Ctrl-C or SIGTERM withdraws the inputs that have not
    started. FILE may be - for standard input.
    """
    if detach and (unordered or timeout or window):
        raise click.UsageError(
            "--detach waits for no seal, so it takes no --unordered, --timeout or --window"
        )
    inputs, tally = read_inputs(file, **reading), _Tally()
    asking: dict[str, Any] = {
        "meta": meta,
        "retry": not no_retry and ("thin" if retry == "thin" else True),
        "replace": replace,
        "version": version,
        "on_conflict": lambda key, _: tally.changed_keys.append(str(key)),
    }
    with connected(profile) as client:
        found = attach(client, name)
        output = _Output(found, len(inputs), as_json, load, tally)
        job = Run(
            found, [], output.flush, minds_order=reading["key_field"] is None, on_closed=tally.add_closed
        )
        if isinstance(inputs, list):
            if inputs[0].row_numbers:
                inputs = _as_graded(job, inputs, reading["key_field"], version)
            _check_sizes(client, file, inputs, found.spec.fanout)
            job.keys = known_keys(list(_pairs(inputs)))
        else:
            _check_sizes(client, file, inputs.largest, found.spec.fanout)
            job.keys = inputs.sample_keys
        if found.info().state == "paused":
            resume = _suggestion("job", "resume", name)
            click.echo(f"Job {name!r} is paused, so new inputs will wait for: {resume}", err=True)
        pairs = _pairs(inputs)
        on_sigterm = signal.signal(signal.SIGTERM, _terminate)
        try:
            if detach:
                _tell_queued(job, job.enqueue(pairs, **asking), as_json)
            else:
                seals = job.map(pairs, ordered=not unordered, timeout=timeout, window=window, **asking)
                with closing(cast(Generator[Seal, None, None], seals)):
                    output.print(seals)
        except KeyboardInterrupt as stop:
            _withdraw(job, tally)
            raise SystemExit(TERMINATED if isinstance(stop, _Terminated) else INTERRUPTED) from None
        finally:
            signal.signal(signal.SIGTERM, on_sigterm)
    _summarize(name, tally)
    passed_over = len(tally.changed_keys) + len(tally.closed_keys)
    left = len(inputs) - tally.statuses.total() - passed_over if timeout else 0
    if timeout and (left or tally.stopped):
        _tell_timeout(left, tally.stopped)
    _check_conflicts(tally)
    if tally.short_keys or left:
        raise SystemExit(SOME_SHORT)


def _as_graded(job: Run, inputs: list[Input], key_field: str | None, version: str | None) -> list[Input]:
    """Earlier releases sent a frame's row numbers, and a job's grades of such inputs still count."""
    sample = sample_of(inputs)
    plain, numbered = (
        job.count_known(list(_pairs(form)), version) for form in (sample, with_row_numbers(sample, key_field))
    )
    return with_row_numbers(inputs, key_field) if numbered > plain else inputs


def _tell_timeout(left: int, stopped: int) -> None:
    before = f" before {counted(left, 'record')}" if left else ""
    during = f", and stopped {counted(stopped, 'round')}" if stopped else ""
    click.echo(f"Time ran out{before}{during}. Run the same command to go on.", err=True)


def _suggestion(*words: str) -> str:
    """A command for the same cluster."""
    context = click.get_current_context()
    is_given = context.get_parameter_source("profile") is click.core.ParameterSource.COMMANDLINE
    return shlex.join(["tallyhouse", *words, *["--profile", str(context.params["profile"])] * is_given])


def _tell_queued(job: Job, records: int, as_json: bool) -> None:
    info = job.info()
    queued = info.submitted - info.opened
    if as_json:
        click.echo(json.dumps({"job": job.name, "records": records, "queued": queued}))
    else:
        click.echo(f"Job {job.name!r} took {counted(records, 'record')}, and has {queued:,} queued.")


def _check_conflicts(tally: _Tally) -> None:
    reasons = []
    if keys := tally.changed_keys:
        reasons.append(
            f"{counted(len(keys), 'record')} got no grade, as the key has a round with "
            f"another input: {_some(keys)}. To grade the new input, add --replace"
        )
    if keys := tally.closed_keys:
        reasons.append(
            f"{counted(len(keys), 'record')} got no round: {_some(keys)}. The first: {tally.why_closed}"
        )
    if reasons:
        raise (JobClosed if tally.closed_keys else Conflict)(". ".join(reasons))


def _check_sizes(client: Client, file: Path, inputs: list[Input], fanout: int) -> None:
    most = most_bytes(fanout)
    large = next((each for each in inputs if len(each.data) > most), None)
    if large is None or client.status().store:
        return
    if len(large.data) > limits.INPUT_BYTES:
        raise limits.needs_store(
            f"{file}: {large.place}: the encoded input", len(large.data), limits.INPUT_BYTES
        )
    what = f"{file}: {large.place}: the input of key {large.key!r} times the job's fan-out of {fanout:,}"
    raise limits.needs_store(what, len(large.data) * fanout, limits.FANNED_INPUT_BYTES)


def _pairs(inputs: Iterable[Input]) -> Iterator[Pair]:
    return ((each.key, Encoded(each.data)) for each in inputs)


class _Output:
    """Lines are written together, but none is held while the run waits."""

    def __init__(self, job: Job, total: int, as_json: bool, load: bool, tally: _Tally) -> None:
        self._job, self._as_json, self._load, self._tally = job, as_json, load, tally
        self._bar = _progress() if sys.stderr.isatty() else None
        self._task = self._bar.add_task("", total=total, short=0) if self._bar else None
        self._lines: list[str] = []
        self._chars = 0

    def print(self, seals: Iterable[Seal]) -> None:
        if not self._as_json:
            click.echo(HEADING)
        with self._bar or nullcontext():
            try:
                for seal in seals:
                    self._lines.append(seal_line(seal, self._job, self._as_json, self._load))
                    self._chars += len(self._lines[-1])
                    self._tally.add(seal)
                    if self._chars > FLUSH_CHARS:
                        self.flush()
            except KeyboardInterrupt:
                with suppress(BrokenPipeError):
                    self.flush()
                raise
            finally:
                self.flush()

    def flush(self) -> None:
        text, self._lines, self._chars = "\n".join(self._lines), [], 0
        if text and self._bar and sys.stdout.isatty():
            self._bar.console.out(text)
        elif text:
            echo_lines(text, self._as_json)
        if self._bar and self._task is not None:
            tally = self._tally
            self._bar.update(self._task, completed=tally.statuses.total(), short=len(tally.short_keys))


def _withdraw(job: Run, tally: _Tally) -> None:
    """Only its own inputs, since other drivers may share the job. The signal may have ended its reader."""
    stop = _suggestion("job", "cancel", job.name)
    with suppress(BrokenPipeError):
        click.echo(f"\nWithdrawing the inputs that have not started. If this is cut short: {stop}", err=True)
    job.withdraw()
    with suppress(BrokenPipeError):
        _summarize(job.name, tally)
        click.echo(
            f"Withdrawn. Rounds that had started still run, for up to {job.spec.deadline:g} s, and their "
            "grades are kept. Run the same command to go on.",
            err=True,
        )


def _summarize(job: str, tally: _Tally) -> None:
    rounds = tally.statuses.total()
    if grades := rounds - len(tally.short_keys):
        new_and_reused = f"{grades - tally.reused:,} new and {tally.reused:,} reused"
        click.echo(f"Grades from {describe_version(tally.version)}: {new_and_reused}.", err=True)
    elif tried := sorted(filter(None, tally.short_versions)):
        click.echo(f"No grades from {' or '.join(map(describe_version, tried))}.", err=True)
    if rounds:
        counts = ", ".join(f"{count:,} {status}" for status, count in sorted(tally.statuses.items()))
        click.echo(f"{counted(rounds, 'round')}: {counts}.", err=True)
    if tally.short_keys:
        click.echo(f"Short: {_some(tally.short_keys)}.", err=True)
    if first := tally.first_short:
        is_by_key = not (first.cancelled or click.get_current_context().params["version"])
        explain = _suggestion(
            "explain", job, *(["--key", str(first.key)] if is_by_key else [str(first.round)])
        )
        click.echo(f"To see why: {explain}", err=True)


def _some(keys: list[str]) -> str:
    more = len(keys) - KEYS_SHOWN
    return ", ".join(map(repr, keys[:KEYS_SHOWN])) + (f" and {more:,} more" if more > 0 else "")


def _progress() -> "Progress":
    """Only a terminal needs `rich`, which is slow to import."""
    from rich.console import Console
    from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeRemainingColumn

    return Progress(
        BarColumn(),
        MofNCompleteColumn(),
        TextColumn("{task.fields[short]} short"),
        TimeRemainingColumn(),
        console=Console(stderr=True, highlight=False),
        redirect_stdout=False,
        transient=True,
    )
