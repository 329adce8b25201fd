"""`tallyhouse drill` and `tallyhouse demo`."""

import asyncio
import contextlib
import shlex
import shutil
import signal
import tempfile
import time
from collections.abc import Coroutine, Iterator, Mapping
from importlib import resources
from pathlib import Path
from typing import Any, TypeVar

import click
import msgspec

from tallyhouse.config.addresses import check_address
from tallyhouse.config.profile import load_profile
from tallyhouse.drill import scenario as scenarios
from tallyhouse.drill.display import Display
from tallyhouse.drill.figures import write_rounds
from tallyhouse.drill.launch import Parcel, choose_auditors, launch, run_launched
from tallyhouse.drill.local import run_local
from tallyhouse.drill.part import Verdict
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.remote import RemotePart, Share
from tallyhouse.drill.scenario import Bound
from tallyhouse.drill.usage import USAGE_FILE
from tallyhouse.errors import Invalid
from tallyhouse.model.view import endpoint

OUTPUT = click.Path(dir_okay=False, writable=True, path_type=Path)
OUTPUTS = "report", "rounds", "usage"  # the options that name a file to write
LEAD_S = 60  # by default, from launching the parts until the warm-up

T = TypeVar("T")


@click.command()
@click.argument("file", type=click.Path(path_type=Path))
@click.option("--report", type=OUTPUT, help="Write the figures here, as JSON.")
@click.option("--rounds", type=OUTPUT, help="Write a CSV row for each round here.")
@click.option("--usage", type=OUTPUT, help="Write each process's CPU, memory and descriptors over time here.")
@click.option("--tls", is_flag=True, help="Turn TLS on in the drill's own cluster.")
@click.option(
    "--relay", type=click.IntRange(1), metavar="N", help="Put every N workers behind a relay of their own."
)
@click.option(
    "--scale",
    type=click.FloatRange(0, 100, min_open=True),
    default=1.0,
    help="Run this share of the workers and jobs.",
)
@click.option(
    "--keep",
    type=click.Path(file_okay=False, path_type=Path),
    metavar="DIR",
    help="Keep node logs and records in this new folder.",
)
@click.option("--profile", metavar="FILE", help="Use this running cluster. The profile must be admin's.")
@click.option(
    "--part", metavar="I/N", help="With --profile: this machine's share, counted from 0. Default: 0/1."
)
@click.option("--start-at", type=float, metavar="UNIX_TIME", help="With --profile: when the warm-up starts.")
@click.option(
    "--auditors", metavar="HOST:PORT,...", help="With --profile: where parts 0, 1, ... listen for records."
)
@click.option("--hosts", metavar="HOST,...", help="With --profile: run a part on each of these machines.")
@click.option(
    "--launcher", default="ssh", metavar="COMMAND", help="With --hosts: what to run as COMMAND HOST LINE."
)
@click.option(
    "--program", default="tallyhouse", metavar="COMMAND", help="With --hosts: how a host runs tallyhouse."
)
def drill(
    file: Path, report: Path | None, rounds: Path | None, usage: Path | None, tls: bool, relay: int | None,
    scale: float, keep: Path | None, profile: str | None, part: str | None, start_at: float | None,
    auditors: str | None, hosts: str | None, launcher: str, program: str,
) -> None:  # fmt: skip
    """Run a scenario against a real cluster, and audit every promise.

    Exits 0 only if no promise broke and every [expect] bound held.
    """
    scenario, display = scenarios.scaled(scenarios.load(file), scale), Display(every_s=5)
    if profile and tls:
        raise Invalid("--tls is for the drill's own cluster; with --profile, the profile decides")
    for path in report, rounds, usage:
        if path and not path.absolute().parent.is_dir():
            raise Invalid(f"cannot write {path}: there is no folder {path.parent}")
    plan = Plan(scenario, relay)
    if hosts is not None:
        if profile is None or part or keep:
            raise Invalid("--hosts needs --profile, and takes neither --part nor --keep")
        names = _hosts(hosts)
        start_at, auditors = start_at or round(time.time() + LEAD_S), auditors or choose_auditors(names, plan)
        _share(profile, f"0/{len(names)}", start_at, auditors)
        options = {"scale": scale, "relay": relay, "start-at": start_at, "auditors": auditors}
        parcels = _parcels(file, profile, options, len(names))
        display.say(f"Starting {len(names)} parts. The warm-up begins at Unix time {start_at:.0f}")
        outcome = _run(launch(_words(launcher), names, f"{program} drill-part", parcels, display))
        for name, path in zip(OUTPUTS, (report, rounds, usage), strict=True):
            if path:
                path.write_text(outcome.files[name])
        raise SystemExit(outcome.status)
    share = _share(profile, part, start_at, auditors)
    with _folder(keep) as folder:
        run = (
            RemotePart(plan, share, folder, display, keep is not None).run()
            if share
            else run_local(plan, folder, display, tls, keep is not None)
        )
        verdict = _run(run)
        if verdict and usage:
            shutil.copyfile(folder / USAGE_FILE, usage)
    if verdict is None:
        display.say("This part's records are handed over. Part 0 writes the report.")
        return
    if report:
        report.write_bytes(msgspec.json.format(msgspec.json.encode(verdict.report)) + b"\n")
    if rounds:
        write_rounds(rounds, verdict.found.rounds)
    _finish(display, verdict, scenario.expect)


@click.command()
def drill_part() -> None:
    """What `tallyhouse drill --hosts` runs on each host."""
    run_launched()


@click.command()
def demo() -> None:
    """Watch a real three-node cluster seal rounds through a death wave and a leader kill."""
    scenario = scenarios.parse(resources.files("tallyhouse.drill").joinpath("demo.toml").read_text())
    display = Display(every_s=1)
    with _folder(None) as folder:
        verdict = _run(run_local(Plan(scenario), folder, display))
    assert verdict
    _finish(display, verdict, scenario.expect)


def _hosts(text: str) -> list[str]:
    hosts = text.replace(",", " ").split()
    if not hosts or any(host.startswith("-") for host in hosts):
        raise Invalid(f"--hosts must be a list of machines, not {text!r}")
    return hosts


def _words(launcher: str) -> list[str]:
    with contextlib.suppress(ValueError):
        if words := shlex.split(launcher):
            return words
    raise Invalid(f"--launcher must be a command, not {launcher!r}")


def _parcels(scenario: Path, profile: str, options: Mapping[str, object], parts: int) -> list[Parcel]:
    load_profile(profile)  # so that a bad one is reported once
    files = {"scenario": scenario.read_text(), "profile": Path(profile).expanduser().read_text()}
    shared = ["scenario", *(f"--{name}={name}" for name in ("profile", *OUTPUTS))]
    shared += [f"--{name}={value}" for name, value in options.items() if value is not None]
    return [Parcel([*shared, f"--part={part}/{parts}"], files) for part in range(parts)]


def _share(
    profile: str | None, part: str | None, start_at: float | None, auditors: str | None
) -> Share | None:
    if (profile, part, start_at, auditors) == (None, None, None, None):
        return None
    if profile is None or start_at is None or auditors is None:
        raise Invalid("a drill against a running cluster needs --profile, --start-at and --auditors")
    index, _, count = (part or "0/1").partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise Invalid(f"--part must be I/N with I from 0 to N - 1, not {part!r}")
    addresses = auditors.split(",")
    for address in addresses:
        check_address("--auditors", address)
    if len(addresses) > int(count):
        raise Invalid(f"--auditors lists {len(addresses)} addresses, but there are only {count} parts")
    return Share(profile, int(index), int(count), start_at, [endpoint(address, 0) for address in addresses])


@contextlib.contextmanager
def _folder(keep: Path | None) -> Iterator[Path]:
    if keep is None:
        with tempfile.TemporaryDirectory(prefix="tallyhouse-drill-") as folder:
            yield Path(folder)
        return
    try:
        keep.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise Invalid(f"cannot create {keep}: {error.strerror}") from None
    if any(keep.iterdir()):
        raise Invalid(f"--keep needs a new or empty folder, and {keep} has files in it")
    yield keep.absolute()


def _run(run: Coroutine[Any, Any, T]) -> T:
    """SIGTERM cleans up as Ctrl-C does."""

    async def until_terminated() -> T:
        task = asyncio.create_task(run)
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
        return await task

    try:
        return asyncio.run(until_terminated())
    except asyncio.CancelledError:
        raise click.Abort from None


def _finish(display: Display, verdict: Verdict, expect: dict[str, Bound]) -> None:
    found, report = verdict
    display.verdict(found, report, expect)
    missed = [name for name, bound in expect.items() if not bound.holds(getattr(report, name))]
    if report.promises_broken or missed:
        display.say(
            f"\nFAILED: {report.promises_broken:,} violations; bounds missed: {', '.join(missed) or 'none'}"
        )
        raise SystemExit(1)
    display.say(f"\nPASSED: {report.contributions_audited:,} contributions audited, and every promise kept")
