"""Removes the files of replicas that have moved off this node."""

import asyncio
import fcntl
import logging
import os
import shutil
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path

from tallyhouse.config.node import NodeConfig
from tallyhouse.formats.file_names import GROUP, SEGMENT, paths_in
from tallyhouse.storage.record import HEADER_BYTES, ForeignDataError, Format, claimed_size

SWEEP_S = 2.0

log = logging.getLogger(__name__)


async def keep_sweeping(config: NodeConfig) -> None:
    """Runs on the loop that saves views, so no replica can be given back between the look and the move."""
    trash = config.data / "discarded"
    while True:
        with suppress(OSError):  # its replica is still stopping, or the disk is failing and says so elsewhere
            departed = _departed(config)
            if departed and config.requires_checksum and not has_foreign_log(config):
                for group in departed:
                    _discard(config, group, trash)
        if trash.exists():
            await asyncio.to_thread(shutil.rmtree, trash, ignore_errors=True)
        await asyncio.sleep(SWEEP_S)


def _departed(config: NodeConfig) -> list[int]:
    """The catalog lists a holder until the group's new members all vote and have whole history.

    View 0 is only what the folder was made with, and stands in for a saved view that is lost.
    """
    view = config.view()
    groups = [group for group in range(len(view.groups)) if config.name not in view.holders(group)]
    return [group for group in groups if view.version and any(map(Path.exists, config.files(group)))]


def has_foreign_log(config: NodeConfig) -> bool:
    """The folder may be another cluster's, with a view from before views named their cluster."""
    for folder in paths_in(config.data, GROUP):
        form = Format(config.cluster, int(folder.name.rpartition("-")[2]))
        for segment in paths_in(folder, SEGMENT)[:1]:
            with segment.open("rb") as file:
                data = file.read(HEADER_BYTES)
                if len(data) == HEADER_BYTES:
                    data += file.read(min(claimed_size(data), segment.stat().st_size))
            try:
                form.parse(data)
            except ForeignDataError:
                return True
    return False


def _discard(config: NodeConfig, group: int, trash: Path) -> None:
    """Each folder is moved at once, so a crash leaves it whole or absent."""
    with ExitStack() as stack:
        if config.log(group).exists():
            lock = os.open(config.log(group), os.O_RDONLY)
            stack.callback(os.close, lock)
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        trash.mkdir(exist_ok=True)
        target = Path(tempfile.mkdtemp(dir=trash))
        for path in filter(Path.exists, config.files(group)):
            path.rename(target / path.name)
    log.info("group %d has moved off this node, and its files are being removed", group)
