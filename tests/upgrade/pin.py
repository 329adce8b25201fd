"""Pins what each format's present number means: its schemas, and what a stored log replays to.

Builds that give the same numbers may share a cluster, so they must agree on all of this. A later release must
still be able to write it: see docs/contributing/changing-formats.md.

    make formats                     pins the present code, unless its number has been released
    make formats PIN=--new-logs      first records new logs, which use the fields that have been added
    make formats PIN=--release       does that too, and marks the numbers as released
"""

import argparse
import math
import re
import sys
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from tallyhouse.catalog import commands
from tallyhouse.formats import numbers
from tallyhouse.rounds.replicated import entry
from tallyhouse.storage import history_file
from tests.upgrade import logs
from tests.upgrade.schemas import constants, modules, schemas

FOLDER = Path(__file__).with_name("formats")
RELEASED = "released: a change needs a new number"
FIRST_KEPT_CATALOG = 9
OWN_NUMBERS = re.compile(r"\w*FORMAT = |(Offer|Greeting)\.protocol:")

# Lines of a pin, old or new, whose change no mark can gate. Say beside each what gates it instead.
GATED_BY_HAND: set[str] = set()


class Format(NamedTuple):
    name: str
    number: int
    oldest: int  # that this release still writes
    describe: Callable[[float], list[str]]  # as it writes that number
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
        return self.describe(math.inf) + (self.replay(logs.read(self.logs_path)) if self.replay else [])

    def ungated(self, earlier):
        """How what it writes under an earlier number differs from that number's pin."""
        pinned = {line for line in self._replace(number=earlier).pinned() if not line.startswith("replay ")}
        written = set(self.describe(earlier))
        known = set(map(_subject_of, pinned))
        gained = {line for line in written - pinned if _subject_of(line) in known or ", tagged " in line}
        changed = (pinned - written | gained) - GATED_BY_HAND
        return sorted(line for line in changed if not OWN_NUMBERS.match(line))


def _subject_of(line):
    return re.match(r"\w+", line)[0]


def _shard(number):
    machine = modules("rounds.replicated")
    return schemas([*machine, *modules("model.seal")], number) + constants(machine)


def _catalog(number):
    return schemas(modules("catalog"), number) + constants(modules("catalog.state", "catalog.layout"))


def _history(number):
    return schemas(modules("storage.history_file", "storage.history_packs")) + _row() + history_file._SCHEMA


def _row():
    return [line for line in schemas(modules("wire.history")) if line.startswith("Row")]


def _link(number):
    # No link sends these.
    others = "wire.worker", "wire.relay", "wire.spans", "wire.transport.encryption", "wire.transport.tcp"
    return schemas(modules("wire", "model", "catalog.commands", "consensus.messages", without=others), number)


def _client(number):
    wire = "wire.api", "wire.backup", "wire.calls", "wire.recoveries", "wire.transport.link"
    return schemas(modules(*wire, "model"), number)


FORMATS = [
    Format("shard", entry.FORMAT, numbers.FIRST_KEPT_FORMAT, _shard, logs.record_shard, logs.replay_shard),
    Format(
        "catalog", commands.FORMAT, FIRST_KEPT_CATALOG, _catalog, logs.record_catalog, logs.replay_catalog
    ),
    Format("history", history_file.VERSION, history_file.VERSION, _history),
    Format("link", numbers.LINK_PROTOCOL, numbers.OLDEST_LINK_PROTOCOL, _link),
    Format("client", numbers.CLIENT_PROTOCOL, numbers.OLDEST_CLIENT_PROTOCOL, _client),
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
