"""Pins what each format's present number means: its schemas, and what a stored log replays to.

Builds that give the same numbers may share a cluster, so they must agree on all of this.

    make formats                     pins the present code, unless its number has been released
    make formats PIN=--new-logs      first records new logs, which use the fields that have been added
    make formats PIN=--release       does that too, and marks the numbers as released
"""

import argparse
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from tallyhouse.catalog import commands
from tallyhouse.rounds.replicated import entry
from tallyhouse.storage import history_file
from tallyhouse.wire import frames
from tests.upgrade import logs
from tests.upgrade.schemas import constants, modules, schemas

FOLDER = Path(__file__).with_name("formats")
RELEASED = "released: a change needs a new number"


class Format(NamedTuple):
    name: str
    number: int
    describe: Callable[[], list[str]]
    record: Callable[[], dict[str, list[bytes]]] | None = None
    replay: Callable[[dict[str, list[bytes]]], list[str]] | None = None

    @property
    def path(self):
        return FOLDER / f"{self.name}-{self.number}.txt"

    @property
    def logs_path(self):
        return self.path.with_suffix(".logs.xz")

    @property
    def is_released(self):
        return self.path.exists() and RELEASED in self.path.read_text().splitlines()

    def pinned(self):
        return [line for line in self.path.read_text().splitlines() if line != RELEASED]

    def present(self):
        return self.describe() + (self.replay(logs.read(self.logs_path)) if self.replay else [])


def _shard():
    machine = modules("rounds.replicated")
    return schemas([*machine, *modules("model.seal")]) + constants(machine)


def _catalog():
    return schemas(modules("catalog")) + constants(modules("catalog.state", "catalog.layout"))


def _history():
    return schemas(modules("storage.history_file", "storage.history_packs")) + _row() + history_file._SCHEMA


def _row():
    return [line for line in schemas(modules("wire.history")) if line.startswith("Row")]


def _link():
    # No link sends these.
    others = "wire.worker", "wire.relay", "wire.spans", "wire.transport.encryption", "wire.transport.tcp"
    return schemas(modules("wire", "model", "catalog.commands", "consensus.messages", without=others))


FORMATS = [
    Format("shard", entry.FORMAT, _shard, logs.record_shard, logs.replay_shard),
    Format("catalog", commands.FORMAT, _catalog, logs.record_catalog, logs.replay_catalog),
    Format("history", history_file.VERSION, _history),
    Format("link", frames.LINK_PROTOCOL, _link),
]


def pin(format, new_logs=False, release=False):
    """Returns False if it refuses."""
    if format.is_released:
        return format.present() == format.pinned()
    if format.record and (new_logs or release or not format.logs_path.exists()):
        logs.write(format.logs_path, format.record())
    format.path.write_text("".join(f"{line}\n" for line in [RELEASED] * release + format.present()))
    return True


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--new-logs", action="store_true")
    parser.add_argument("--release", action="store_true")
    options = vars(parser.parse_args())
    if refused := [format.path.stem for format in FORMATS if not pin(format, **options)]:
        sys.exit(f"released, and now different: {', '.join(refused)}. Raise the number, or undo the change.")
