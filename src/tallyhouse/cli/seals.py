"""Commands that read seals: `job watch`, `job export`, `explain` and `verify`."""

import re
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from itertools import islice
from pathlib import Path
from typing import Any, TypeVar

import click
import msgspec

from tallyhouse import values
from tallyhouse.cli.common import echo_json, json_option, profile_option
from tallyhouse.cli.connect import attach, connected
from tallyhouse.cli.inputs import file_argument, json_lines
from tallyhouse.cli.stored_values import StoredValues
from tallyhouse.client.sync import Job, Seal
from tallyhouse.errors import Expired, Invalid, NotFound
from tallyhouse.model import export as exports
from tallyhouse.model.explaining.explain import Explanation
from tallyhouse.model.explaining.progress import Progress
from tallyhouse.model.explaining.timeline import Timeline
from tallyhouse.model.seal import Detail, SealRecord
from tallyhouse.text import columns, counted, printable

VALUE_CHARS = 100
EXPORT_SEATS, KEPT_SEATS = 8192, 256  # whose rounds are exported together, without values and with them,
EXPORT_BYTES = 1 << 20  # with about so many bytes of results at most
HEADING = (
    f"{'round':>7}  {'status':<8}  {'fresh':>11}  {'late':>5}  {'seconds':>7}  "
    f"{'version':<10}  {'key':<16}  value"
)

T = TypeVar("T")
Exported = list[tuple[SealRecord, Detail | None, bytes | None]]  # each with its input
Account = Explanation | Timeline | Progress
Teller = Callable[[Seal], Account]

count_option = click.option("--count", type=click.IntRange(1), help="Stop after this many seals.")
load_option = click.option(
    "--load", is_flag=True, help="Fetch the stored parts of values, in place of blobs."
)


def seal_line(seal: Seal, job: Job, as_json: bool, load: bool) -> str:
    """A line of JSON, or one to go under HEADING."""
    aggregate = job.spec.aggregate
    is_loaded = load and seal.status != "short" and seal._has_blobs
    shown = values.to_json(seal.load()) if is_loaded else exports.json_value(seal.record, aggregate)
    fields = exports.summary(seal.record, aggregate, shown)
    if as_json:
        return msgspec.json.encode(fields).decode()
    value = "-" if seal.status == "short" else msgspec.json.encode(fields["value"]).decode()
    value = value if len(value) <= VALUE_CHARS else value[: VALUE_CHARS - 3] + "..."
    return printable(
        f"{seal.round:>7}  {seal.status:<8}  {f'{seal.fresh}/{seal.record.fanout}':>11}  {seal.late:>5}  "
        f"{seal.record.elapsed:>7.3f}  {seal.version or '-':<10}  {seal.key or '-':<16}  {value}"
    )


def echo_lines(text: str, as_json: bool) -> None:
    click.echo(text.encode() if as_json else text)  # JSON is UTF-8 whatever the locale


@click.command()
@click.argument("name")
@click.option("--after", type=click.IntRange(0), help="Start after this round. Default: with the next seal.")
@count_option
@load_option
@profile_option
@json_option
def watch(
    name: str, after: int | None, count: int | None, load: bool, profile: str | None, as_json: bool
) -> None:
    """Print each seal as it comes, until the job is closed."""
    with connected(profile) as client:
        job = attach(client, name)
        seals = job.seals(job.info().sealed if after is None else after)
        if not as_json:
            click.echo(HEADING)
        for seal in islice(seals, count):
            echo_lines(seal_line(seal, job, as_json, load), as_json)


@click.command()
@click.argument("name")
@click.option(
    "--after",
    type=click.IntRange(0),
    default=0,
    help="Default: from the oldest that is kept.",
    metavar="ROUND",
)
@count_option
@click.option("--contributors/--no-contributors", default=True, help="With any kept values. Default: yes.")
@click.option(
    "--format", "form", type=click.Choice(["jsonl", "parquet"]), default="jsonl", help="Default: jsonl."
)
@click.option("--seats", is_flag=True, help="With parquet: a row for each seat, and not for each round.")
@click.option("--load", is_flag=True, help="With parquet: fetch the stored parts of values.")
@profile_option
@click.option("--json", is_flag=True, hidden=True, expose_value=False)
def export(
    name: str,
    after: int,
    count: int | None,
    contributors: bool,
    form: str,
    seats: bool,
    load: bool,
    profile: str | None,
) -> None:
    """Print the seals so far: as JSON Lines, which `tallyhouse verify` can check, or as a Parquet table."""
    if form == "parquet":
        _export_table(name, profile, seats, after=after, count=count, load=load)
        return
    if seats or load:
        raise click.UsageError("--seats and --load need --format parquet")
    with connected(profile) as client:
        job = attach(client, name)
        aggregate = job.spec.aggregate
        seals = islice(job.seals(after, follow=False) if after else _kept_seals(job), count)
        try:
            for some in _read_ahead(_with_details(seals, job, contributors)):
                lines = (
                    exports.export(seal, aggregate, detail, exports.json_value(seal, aggregate), asked)
                    for seal, detail, asked in some
                )
                click.echo(msgspec.json.Encoder().encode_lines(lines), nl=False)
        except Expired as error:
            raise Expired(f"{error}. To export all that are kept, leave out --after") from None


def _kept_seals(job: Job) -> Iterator[Seal]:
    """Rounds may go on expiring, faster than anyone could follow with `--after`."""
    after = 0
    while True:
        try:
            for seal in job.seals(after, follow=False):
                yield seal
                after = seal.round
            return
        except Expired as error:
            oldest = re.search(r"the oldest round kept is (\d+)$", str(error))
            last = max(after + 1, int(oldest[1]) - 1 if oldest else 0)
            click.echo(f"Rounds {after + 1:,} to {last:,} have expired, and are left out.", err=True)
            after = last


def _export_table(name: str, profile: str | None, seats: bool, **options: Any) -> None:
    if sys.stdout.isatty():
        raise click.UsageError("Parquet is binary, so send it to a file, as in `> grades.parquet`")
    with connected(profile) as client:
        table = attach(client, name).table(seats, **options)
    import pyarrow.parquet

    file = pyarrow.BufferOutputStream()
    pyarrow.parquet.write_table(table, file, compression="zstd", write_page_checksum=True)
    click.echo(file.getvalue().to_pybytes(), nl=False)


def _read_ahead(batches: Iterator[list[T]]) -> Iterator[list[T]]:
    """The cluster works on the next batch while this one is used."""
    pool = ThreadPoolExecutor(1)
    try:
        reading = pool.submit(next, batches, None)
        while (some := reading.result()) is not None:
            reading = pool.submit(next, batches, None)
            yield some
    finally:
        pool.shutdown(wait=False)  # a read ends as the client closes


def _with_details(seals: Iterator[Seal], job: Job, contributors: bool) -> Iterator[Exported]:
    """Seals, inputs and details are each read a batch ahead of the next."""
    batches = _read_ahead(_in_batches(seals, job))
    with_inputs = (list(zip(some, job._inputs(each.round for each in some), strict=True)) for some in batches)
    for some in _read_ahead(with_inputs):
        details = job.details(seal.round for seal, _ in some) if contributors else [None] * len(some)
        yield [(seal, detail, asked) for (seal, asked), detail in zip(some, details, strict=True)]


def _in_batches(seals: Iterator[Seal], job: Job) -> Iterator[list[SealRecord]]:
    """Those before an expired round are given before its error."""
    some, size, seats = [], 0, 0
    try:
        for seal in seals:
            some.append(seal.record)
            size, seats = size + len(seal.record.result or b""), seats + max(1, seal.fresh + seal.late)
            if size > EXPORT_BYTES or seats > (
                KEPT_SEATS if job.spec.keep_values or job.spec.keep_inputs else EXPORT_SEATS
            ):
                yield some
                some, size, seats = [], 0, 0
    except Expired:
        yield some
        raise
    yield some


@click.command()
@click.argument("name", metavar="JOB")
@click.argument("round", type=click.IntRange(1), required=False)
@click.option("--key", help="Explain this key's current input, under the job's version and needs.")
@click.option("--seats", is_flag=True, help="List each seat of that sealed round instead.")
@click.option("--timeline", is_flag=True, help="Say where its time went instead: queue, workers or cluster.")
@profile_option
@json_option
def explain(
    name: str,
    round: int | None,
    key: str | None,
    seats: bool,
    timeline: bool,
    profile: str | None,
    as_json: bool,
) -> None:
    """Account for every seat of a round: by default the latest short one, or else the latest.

    For a round that has not sealed, it tells how far that has got, and which round holds it up.
    """
    if round is not None and key is not None:
        raise click.UsageError("give either ROUND or --key")
    if seats and timeline:
        raise click.UsageError("give either --seats or --timeline")
    if seats and round is None and key is None:
        raise click.UsageError("--seats needs ROUND or --key")
    with connected(profile) as client:
        job = attach(client, name)
        if seats:
            _list_seats(job.seal(round, timeout=0, key=key, ordered=False), as_json)
            return
        tell: Teller = Seal.timeline if timeline else Seal.explain
        is_named = round is not None or key is not None
        accounts = [_account(job, tell, round, key)] if is_named else _most_telling(job, tell)
    if as_json:
        echo_json(accounts[0])
    else:
        click.echo("\n\n".join(map(str, accounts)))


def _list_seats(seal: Seal, as_json: bool) -> None:
    rows: list[dict[str, Any]] = [{**seat, "value": values.to_json(seat["value"])} for seat in seal.seats()]
    if as_json:
        echo_json(rows)
        return
    for row in rows:
        row["value"] = None if row["value"] is None else msgspec.json.encode(row["value"]).decode()
        row["error"] = row["error"] and row["error"].splitlines()[-1]
    cells = (["-" if cell is None else str(cell)[:VALUE_CHARS] for cell in row.values()] for row in rows)
    click.echo(columns([list(rows[0]), *cells]))


def _account(job: Job, tell: Teller, round: int | None, key: str | None = None) -> Account:
    """A round may seal between any two calls, so its seal is looked for again at the end."""
    with suppress(NotFound):
        return tell(job.seal(round, timeout=0, key=key, ordered=False))
    with suppress(NotFound):
        return job.progress(round, key=key)
    return tell(job.seal(round, timeout=0, key=key, ordered=False))


def _most_telling(job: Job, tell: Teller) -> list[Account]:
    """After a sealed round comes the one that is holding up others, if any is."""
    info = job.info()
    try:
        accounts = [tell(job.latest_short()) if info.short else _account(job, tell, max(1, info.sealed))]
    except Expired as error:
        raise Expired(f"{error}. Name the round to explain") from None
    if info.sealed and info.submitted > info.sealed and info.spec.every is None:
        with suppress(NotFound):
            accounts.append(job.progress())
    return accounts


@click.command()
@file_argument
@click.option("--stored", is_flag=True, help="Also fetch each stored value from the cluster, and check it.")
@profile_option
@json_option
def verify(file: Path, stored: bool, profile: str | None, as_json: bool) -> None:
    """Check exported rounds. Only --stored needs a cluster.

    It checks each digest and contributor hash, and recomputes the result where values were kept.
    """
    passed: Counter[str] = Counter()
    failures, old = [], 0
    with connected(profile) if stored else nullcontext() as client:
        objects = StoredValues(client)
        for number, line in json_lines(file):
            try:
                checks = exports.verify(line)
                objects.check(line)
                passed.update(checks)
                old += exports.is_of_old_seal(line)
            except Invalid as error:
                failures.append({"line": number, "error": str(error)})
    if not passed and not failures:
        raise Invalid(f"{file} has no rounds; make it with `tallyhouse job export`")
    if as_json:
        counts = {check: passed[check] for check in ("digest", "contributors", "result")}
        more = {"stored": {"named": objects.named, "passed": objects.passed}} if objects.named else {}
        echo_json({"ok": not failures, "passed": counts, "old_seals": old, "failures": failures} | more)
    else:
        for failure in failures:
            click.echo(printable(f"FAILED line {failure['line']}: {failure['error']}"))
        click.echo(
            f"{counted(passed['digest'], 'round')} verified and {len(failures):,} failed. Contributors were "
            f"checked in {passed['contributors']:,}, and the result recomputed in {passed['result']:,}."
        )
        if objects.named:
            advice = "" if stored else " To check them, add --stored."
            click.echo(f"Of {counted(objects.named, 'stored value')}, {objects.passed:,} passed.{advice}")
        if old:
            click.echo(
                f"The seals of {counted(old, 'round')} are of an earlier release, and hold no hash of the "
                "aggregate, the values or the workers' names. Compare `aggregate` with `tallyhouse job show`."
            )
    if failures:
        raise SystemExit(1)
