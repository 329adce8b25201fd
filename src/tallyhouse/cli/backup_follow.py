"""`backup --follow` and `backup --lag`."""

import math
import threading
import time
from contextlib import closing, suppress

import click
from prometheus_client import CollectorRegistry, Gauge, start_http_server

from tallyhouse.backup.continuous.files import open_files
from tallyhouse.backup.continuous.follow import Follower
from tallyhouse.backup.continuous.moment import iso
from tallyhouse.backup.continuous.segments import Segments, Status, read_status
from tallyhouse.backup.continuous.writer import BEAT_S, Writer
from tallyhouse.cli.connect import connected
from tallyhouse.config.addresses import check_address
from tallyhouse.config.store import make_folder
from tallyhouse.errors import Conflict, Invalid, Unavailable
from tallyhouse.model.view import View, endpoint
from tallyhouse.text import counted
from tallyhouse.wire.api import ReadView

BEHIND_S = 10.0  # past which it warns, as often
CALM_S = 60.0  # between lines otherwise
START_S = 20.0  # for which the store may be out of reach at the start, since its name may be wrong


def follow(url: str, profile: str | None, bytes_per_s: float, metrics: str | None) -> None:
    with suppress(KeyboardInterrupt), connected(profile) as client:
        client.call(ReadView(), View)  # so a token that is not an admin's makes no folder
        make_folder(url)
        with (
            closing(_begin(url, client.cluster)) as writer,
            closing(Follower(writer, client.call, client._nodes, bytes_per_s, _warn)) as follower,
        ):
            if metrics:
                _serve_metrics(metrics, writer)
            _say(f"Following cluster {client.cluster} to {url}. Stop it with Ctrl-C or SIGTERM.")
            _run(writer, follower)


def _run(writer: Writer, follower: Follower) -> None:
    passed, stop = threading.Event(), threading.Event()
    threading.Thread(target=_beat, args=(writer, passed, stop), daemon=True).start()
    threading.Thread(target=_report, args=(writer, follower, stop), daemon=True).start()
    try:
        while True:
            rest_s = follower.step()
            passed.set()
            time.sleep(rest_s)
    finally:
        stop.set()


def say_lag(url: str) -> None:
    segments = Segments(open_files(url))
    status = read_status(segments.files) or Status()
    text = f"{url} {_lag_of(status)}"
    if _lag_s(status) > BEHIND_S:
        raise Unavailable(text)
    click.echo(text)


def _begin(url: str, cluster: str) -> Writer:
    end = time.monotonic() + START_S
    while True:
        try:
            return Writer(open_files(url), cluster)
        except Unavailable:
            if time.monotonic() > end:
                raise
        time.sleep(1.0)


def _beat(writer: Writer, passed: threading.Event, stop: threading.Event) -> None:
    while not stop.is_set():
        passed.wait(BEAT_S)
        passed.clear()
        with suppress(Unavailable, Conflict):  # the next pass meets it too
            writer.beat()


def _report(writer: Writer, follower: Follower, stop: threading.Event) -> None:
    """On a thread of its own, since a pass may be stuck."""
    was_behind, due = True, time.monotonic() + BEHIND_S
    while not stop.wait(0.2):
        is_behind = _lag_s(writer.status) > BEHIND_S
        if is_behind != was_behind or time.monotonic() >= due:
            text = f"The backup {_lag_of(writer.status)}"
            if is_behind:
                _warn(f"{text} Cause: {follower.obstacle or 'a pass is taking long'}")
            else:
                _say(text)
            was_behind, due = is_behind, time.monotonic() + (BEHIND_S if is_behind else CALM_S)


def _serve_metrics(where: str, writer: Writer) -> None:
    check_address("--metrics", where, 65535)
    registry, (host, port) = CollectorRegistry(), endpoint(where, 0)
    lag = Gauge("tallyhouse_backup_lag_seconds", "How far it is behind the cluster.", registry=registry)
    lag.set_function(lambda: _lag_s(writer.status))
    lost = Gauge("tallyhouse_backup_lost_seals", "That were gone before they were copied.", registry=registry)
    lost.set_function(lambda: writer.status.lost_seals)
    try:
        start_http_server(port, host, registry)
    except OSError as error:
        raise Invalid(f"cannot serve metrics on {where}: {error.strerror}") from None


def _lag_s(status: Status) -> float:
    return math.inf if status.reached is None else max(0.0, time.time() - status.reached)


def _lag_of(status: Status) -> str:
    if status.reached is None:
        return "cannot be restored yet, as its first copy is not complete."
    lost = f" It lacks {counted(status.lost_seals, 'seal')} that expired or were trimmed first."
    return f"is {_lag_s(status):.1f} s behind, at {iso(status.reached)}.{lost if status.lost_seals else ''}"


def _say(text: str) -> None:
    click.echo(f"{iso(time.time())} {text}")


def _warn(text: str) -> None:
    click.echo(f"{iso(time.time())} Warning: {text}", err=True)
