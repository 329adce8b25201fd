"""`backup` and `restore`."""

import math
import os
import signal
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

import click

from tallyhouse import limits
from tallyhouse.backup import file, take
from tallyhouse.backup import restore as restoring
from tallyhouse.backup.continuous.files import open_files
from tallyhouse.backup.continuous.moment import Moment, iso
from tallyhouse.backup.objects import with_objects
from tallyhouse.backup.survey import Contents, Source, survey
from tallyhouse.cli import backup_follow
from tallyhouse.cli.common import profile_option
from tallyhouse.cli.connect import connected
from tallyhouse.cli.nodes import (
    gateways_option,
    layout_options,
    parse_nodes,
    parse_zones,
    replicas_option,
    say_how_to_run,
    store_option,
)
from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import SECRET_FILE
from tallyhouse.config.profile import VARIABLE
from tallyhouse.config.store import check_store, is_folder, store_named
from tallyhouse.errors import Invalid
from tallyhouse.text import counted

place_argument = click.argument(
    "place", metavar="FILE|URL", callback=lambda context, option, given: _place(given)
)


def _place(given: str) -> str:
    """A bucket's URL, or a path as it was typed."""
    if not given:
        raise Invalid("give a file, a folder or a bucket's URL")
    check_store(given.removeprefix("file://"))
    return given.removeprefix("file://")


def _unix_time(given: str | None) -> float:
    if given is None:
        return math.inf
    try:
        if given.replace(".", "").isdecimal():
            return datetime.fromtimestamp(float(given), UTC).timestamp()
        return datetime.fromisoformat(given.replace(" UTC", "Z")).timestamp()
    except (ValueError, OverflowError, OSError):
        raise Invalid(f"--at {given} must be a time such as 2027-01-10T09:30:00Z, or a Unix time") from None


@click.command()
@place_argument
@click.option("--follow", is_flag=True, help="Keep a bucket or a folder up to date, until stopped.")
@click.option("--metrics", metavar="HOST:PORT", help="With --follow, serve its lag to Prometheus.")
@click.option("--rate", type=click.FloatRange(0.1), default=32, metavar="MIB", help="A second. Default: 32.")
@click.option("--lag", is_flag=True, help="Say how far behind a continuous backup is, with no cluster.")
@click.option("--check", is_flag=True, help="Check a backup that exists, with no cluster.")
@click.option(
    "--allow-missing",
    is_flag=True,
    help="Succeed though it lacks seals or objects that are known to be lost.",
)
@profile_option
def backup(
    place: str,
    follow: bool,
    metrics: str | None,
    rate: float,
    lag: bool,
    check: bool,
    allow_missing: bool,
    profile: str | None,
) -> None:
    """Copy a running cluster's jobs, keys, seals, contributor lists and stored objects into a new FILE.

    With --follow, keep copying them to URL: s3://, gs://, az:// or a folder.
    It needs an admin token. A backup holds inputs and results in the clear, and no tokens or secrets.
    """
    if follow + lag + check > 1 or (metrics and not follow):
        raise click.UsageError(
            "give at most one of --follow, --lag and --check, and --metrics only with --follow"
        )
    if follow:
        _clean_up_at_signals()
        backup_follow.follow(store_named(place), profile, rate * limits.MIB, metrics)
    elif lag:
        backup_follow.say_lag(store_named(place))
    else:
        if not check:
            _take(place, profile, rate * limits.MIB)
        _check(_source(place), allow_missing)


def _check(source: Source, allow_missing: bool) -> None:
    contents = survey(source)
    if (holes := _holes(contents)) and not allow_missing:
        raise Invalid(
            f"{source} is not whole: {'; '.join(holes)}. The file is kept, and `restore` gives all "
            "the rest. If you know that they have expired or were given up, add --allow-missing."
        )
    _tell_holes(contents)
    verdict = "has all the rest" if holes else "is whole"
    size = f", in {source.stat().st_size:,} bytes" if isinstance(source, Path) else ""
    click.echo(f"{source} {verdict}: {_describe(source, contents)}{size}.")


def _take(place: str, profile: str | None, bytes_per_s: float) -> None:
    if _is_continuous(place):
        raise Invalid(f"{place} is a directory or a bucket; name a new file, or add --follow")
    _clean_up_at_signals()
    with connected(profile) as client:
        path = Path(place)
        parts = take.parts(take.paced(client.call, bytes_per_s))
        with closing(with_objects(parts, client.call, client._nodes, path.parent, bytes_per_s)) as whole:
            file.write(path, take.with_tokens(whole, client.call))


@click.command()
@place_argument
@click.argument("dir", type=click.Path(file_okay=False, path_type=Path))
@layout_options
@gateways_option
@replicas_option
@store_option
@click.option(
    "--at",
    metavar="TIME",
    callback=lambda context, option, given: _unix_time(given),
    help="Of a continuous backup: leave out all that came later, such as after 2027-01-10T09:30:00Z.",
)
@click.option(
    "--keep-credentials",
    is_flag=True,
    help="Let running workers rejoin. The secret and the CA are read from beside the old admin --profile.",
)
@profile_option
@click.option("--paused", is_flag=True, help="Open no round until each job is resumed.")
@click.option(
    "--same-workers",
    is_flag=True,
    help="Hand on every saved state of a backup from before 0.6.0, since no version has changed.",
)
def restore(
    place: str,
    dir: Path,
    pairs: tuple[str, ...],
    gateway_only: tuple[str, ...],
    zones: tuple[str, ...],
    tls: bool | None,
    gateways: int | None,
    replicas: int | None,
    store: str,
    at: float,
    keep_credentials: bool,
    profile: str | None,
    paused: bool,
    same_workers: bool,
) -> None:
    """Like `init`, but the new cluster in DIR starts with the jobs and seals of a backup.

    It has a new id, secret and CA, so workers and clients need the new profiles, unless --keep-credentials.
    """
    nodes, source = parse_nodes(pairs), _source(place, at)
    old = _old_folder(profile) if keep_credentials else None

    def init(folder: Path, head: file.Head) -> None:
        init_cluster(
            folder,
            nodes,
            tls=tls,
            shards=head.shards,
            gateways=gateways,
            gateway_only=gateway_only,
            replicas=replicas,
            may_grow=not head.fixed_shards,
            zones=parse_zones(zones),
            store=store,
            heir_of=old,
        )

    _clean_up_at_signals()
    contents = restoring.restore(source, dir, init, paused, same_workers, old)
    _tell_holes(contents)
    for job in () if same_workers else contents.with_unmarked_states:
        click.echo(
            f"Note: the backup does not say which version saved the states of job {job.name!r}, so its tasks "
            "may start afresh. If its workers are as they were, restore with --same-workers. If it was "
            "rolled back to an earlier version while they ran, cancel its open rounds and submit them again.",
            err=True,
        )
    if isinstance(source, Moment) and backup_follow.BEHIND_S < at - source.reached < math.inf:
        click.echo(
            f"Note: the backup lacks the last {at - source.reached:,.0f} s before {iso(at)}.", err=True
        )
    click.echo(f"Restored {_describe(source, contents)}.")
    if old and contents.tokens:
        _tell_revocations(contents.tokens)
    say_how_to_run(dir, nodes)


def _is_continuous(place: str) -> bool:
    return not is_folder(place) or Path(place).is_dir()


def _source(place: str, at: float = math.inf) -> Source:
    if _is_continuous(place):
        return Moment(open_files(store_named(place)), at)
    if at < math.inf:
        raise Invalid(f"--at is for a backup made with --follow, and {place} is no folder or bucket")
    return Path(place)


def _old_folder(profile: str | None) -> Path:
    named = profile or os.environ.get(VARIABLE)
    if named and (old := Path(named).expanduser().parent).joinpath(SECRET_FILE).exists():
        return old
    raise Invalid(
        "no backup holds secrets, so --keep-credentials needs `--profile OLD/admin.toml`, "
        f"where OLD is the folder that `init` wrote, with its {SECRET_FILE} and its CA"
    )


def _tell_revocations(tokens: file.Tokens) -> None:
    last = (
        f" The last, of token {tokens.revoked[-1]}, was made by {iso(tokens.revoked_by)}."
        if tokens.revoked
        else ""
    )
    until = max(tokens.read_at, tokens.unchanged_until)
    click.echo(
        f"The old tokens work. The backup has {counted(len(tokens.revoked), 'revocation')}, which are all "
        f"that were made until {iso(until)}, and they apply.{last} Make any later one again."
    )


def _clean_up_at_signals() -> None:
    """As at Ctrl-C, so that no draft is left."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # as under nohup
        signal.signal(signal.SIGHUP, signal.default_int_handler)


def _holes(contents: Contents) -> list[str]:
    ids = {job.id for _, job in contents.jobs}
    return [*contents.holes, *(str(loss) for job, loss in contents.losses.items() if job in ids)]


def _tell_holes(contents: Contents) -> None:
    for hole in _holes(contents):
        click.echo(f"Note: {hole}.", err=True)


def _describe(source: Source, contents: Contents) -> str:
    jobs, head = [job for _, job in contents.jobs], contents.head
    sizes = counted(len(jobs), "job"), counted(sum(job.sealed for job in jobs), "sealed round")
    when = "from a backup begun at" if isinstance(source, Path) else "as of"
    return f"{' and '.join(sizes)} of cluster {head.cluster}, {when} {head.taken}"
