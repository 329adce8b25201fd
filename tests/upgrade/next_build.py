"""Makes the next release: the present source, changed as docs/contributing/changing-formats.md says."""

import ast
import os
import re
import shutil
from pathlib import Path

import tallyhouse
from tallyhouse.formats import numbers

RELEASE = "next"
NUMBER = numbers.NEWEST + 1

FIELDS = [
    ("model/job.py", "JobSpec", "added_setting"),  # in calls, replies, entries and both kinds of snapshot
    ("model/job.py", "JobInfo", "added_count"),
    ("model/seal.py", "SealRecord", "added"),  # in history, whose bytes replicas compare
    ("rounds/replicated/state.py", "Queued", "added"),
    ("model/view.py", "NodeInfo", "added"),  # in notices, the catalog and the saved view
    ("wire/calls.py", "ReadSeals", "added"),
    ("wire/mesh.py", "Report", "added"),
    ("rounds/replicated/entry.py", "Entry", "added_step"),
    ("rounds/replicated/state.py", "Job", "added_count"),
]
# Once the format is in force, each job counts its shard's entries, and replicas compare the counts.
CODE = [
    (
        "rounds/leading/leader.py",
        "        entry.names |= self._names\n",
        f"        entry.added_step = int(self._machine.format >= {NUMBER})\n",
    ),
    (
        "rounds/replicated/machine.py",
        "        self.clock = entry.clock\n",
        "        for job in self.jobs.values():\n"
        "            job.added_count += entry.added_step\n"
        "            self.trace ^= job.added_count\n",
    ),
    (
        "rounds/replicated/state.py",
        "        return JobInfo(\n",
        "            added_count=self.added_count,\n",
    ),
]


def make(folder):
    """Returns the environment that runs it."""
    package = shutil.copytree(Path(tallyhouse.__file__).parent, folder / "tallyhouse")
    _set(package / "formats/numbers.py", "RELEASE", repr(RELEASE))
    for name in "SHARD_FORMAT", "CATALOG_FORMAT", "LINK_PROTOCOL", "CLIENT_PROTOCOL":
        _set(package / "formats/numbers.py", name, NUMBER)
    _set(package / "consensus/tuning.py", "    purge_s: float", 1.0)  # so that the forced snapshots come soon
    _set(package / "consensus/tuning.py", "    snapshot_entries: int", 100)  # and a busy shard's own
    for path, struct, name in FIELDS:
        _add_field(package / path, struct, name)
    for path, line, following in CODE:
        source = (package / path).read_text()
        assert source.count(line) == 1, (path, line)
        (package / path).write_text(source.replace(line, line + following))
    return os.environ | {"PYTHONPATH": str(folder)}


def _set(path, name, value):
    source, count = re.subn(rf"(?m)^{name} = \S+", f"{name} = {value}", path.read_text())
    assert count == 1, name
    path.write_text(source)


def _add_field(path, struct, name):
    source = path.read_text()
    module, lines = ast.parse(source), source.splitlines()
    [kind] = [each for each in module.body if isinstance(each, ast.ClassDef) and each.name == struct]
    last = max(each.end_lineno for each in kind.body if isinstance(each, ast.AnnAssign))
    lines.insert(last, f"    {name}: Annotated[int, Since({NUMBER})] = 0")
    imports = "from typing import Annotated; from tallyhouse.formats.older import Since"
    lines.insert(module.body[0].end_lineno, imports)
    path.write_text("\n".join(lines))
