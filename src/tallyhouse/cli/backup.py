"""`backup` and `restore`."""

import signal
from pathlib import Path

import click

from tallyhouse import limits
from tallyhouse.backup import file, take
from tallyhouse.backup import restore as restoring
from tallyhouse.backup.survey import Contents, survey
from tallyhouse.cli.common import profile_option
from tallyhouse.cli.connect import connected
from tallyhouse.cli.nodes import gateways_option, layout_options, parse_nodes, replicas_option, say_how_to_run
from tallyhouse.config.init import init_cluster
from tallyhouse.errors import Invalid
from tallyhouse.text import counted

file_argument = click.argument("path", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))


@click.command()
@file_argument
@click.option("--rate", type=click.FloatRange(0.1), default=32, metavar="MIB", help="A second. Default: 32.")
@click.option("--check", is_flag=True, help="Check a backup that exists, with no cluster.")
@click.option(
    "--allow-missing", is_flag=True, help="Succeed though it lacks seals that are known to be lost."
)
@profile_option
def backup(path: Path, rate: float, check: bool, allow_missing: bool, profile: str | None) -> None:
    """Copy a running cluster's jobs, keys, seals and contributor lists into a new FILE.

    It needs an admin token. The file holds inputs and results in the clear, and no tokens or secrets.
    """
    if not check:
        _clean_up_at_signals()
        with connected(profile) as client:
            file.write(path, take.parts(take.paced(client.call, rate * limits.MIB)))
    contents = survey(path)
    if contents.holes and not allow_missing:
        raise Invalid(
            f"{path} is not whole: {'; '.join(contents.holes)}. The file is kept, and `restore` gives all "
            "the rest. If you know that they have expired or were given up, add --allow-missing."
        )
    _tell_holes(contents)
    verdict = "has all the rest" if contents.holes else "is whole"
    click.echo(f"{path} {verdict}: {_describe(contents)}, in {path.stat().st_size:,} bytes.")


@click.command()
@file_argument
@click.argument("dir", type=click.Path(file_okay=False, path_type=Path))
@layout_options
@gateways_option
@replicas_option
@click.option("--paused", is_flag=True, help="Open no round until each job is resumed.")
@click.option(
    "--same-workers",
    is_flag=True,
    help="Hand on every saved state of a backup from before 0.6.0, since no version has changed.",
)
def restore(
    path: Path,
    dir: Path,
    pairs: tuple[str, ...],
    gateway_only: tuple[str, ...],
    tls: bool | None,
    gateways: int | None,
    replicas: int | None,
    paused: bool,
    same_workers: bool,
) -> None:
    """Like `init`, but the new cluster in DIR starts with the jobs and seals in FILE.

    It has a new id, secret and CA, so workers and clients need the new profiles.
    """
    nodes = parse_nodes(pairs)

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
        )

    _clean_up_at_signals()
    contents = restoring.restore(path, dir, init, paused, same_workers)
    _tell_holes(contents)
    for job in () if same_workers else contents.with_unmarked_states:
        click.echo(
            f"Note: the backup does not say which version saved the states of job {job.name!r}, so its tasks "
            "may start afresh. If its workers are as they were, restore with --same-workers. If it was "
            "rolled back to an earlier version while they ran, cancel its open rounds and submit them again.",
            err=True,
        )
    click.echo(f"Restored {_describe(contents)}.")
    say_how_to_run(dir, nodes)


def _clean_up_at_signals() -> None:
    """As at Ctrl-C, so that no draft is left."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # as under nohup
        signal.signal(signal.SIGHUP, signal.default_int_handler)


def _tell_holes(contents: Contents) -> None:
    for hole in contents.holes:
        click.echo(f"Note: {hole}.", err=True)


def _describe(contents: Contents) -> str:
    jobs, head = [job for _, job in contents.jobs], contents.head
    sizes = counted(len(jobs), "job"), counted(sum(job.sealed for job in jobs), "sealed round")
    return f"{' and '.join(sizes)} of cluster {head.cluster}, from a backup begun at {head.taken}"
