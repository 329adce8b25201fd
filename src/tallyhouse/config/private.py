"""Keeps secrets and users' data out of git, so that `git add -A` stages none of them.

Each function writes a `.gitignore` beside the files, and is called before they exist. The nearest such file
wins over every other, and it goes along when its folder is moved.
"""

import os
import re
from collections.abc import Iterable
from pathlib import Path

IGNORE_FILE = ".gitignore"
_COMMENT = "# Written by Tallyhouse, because these hold secrets or users' data."


def ignore_folder(folder: Path) -> None:
    """For a folder that holds only Tallyhouse's files."""
    _add_patterns(folder, ["*"])


def ignore_names(folder: Path, names: Iterable[str]) -> None:
    """For a folder that may hold the user's files too. It covers the drafts that a crash may leave."""
    literals = [re.sub(r"[\r\n]", "?", re.sub(r"[\\*?\[ ]", r"\\\g<0>", name)) for name in names]
    _add_patterns(folder, [pattern for name in literals for pattern in (f"/{name}", f"/.{name}.*")])


def ignore_in_checkout(path: Path) -> None:
    """For one file, whose folder is left alone unless it is in a git checkout."""
    folder = path.parent.resolve()
    if any(os.path.lexists(each / ".git") for each in (folder, *folder.parents)):
        ignore_names(folder, [path.name])


def _add_patterns(folder: Path, patterns: list[str]) -> None:
    path = folder / IGNORE_FILE
    old = os.fsdecode(path.read_bytes()) if path.exists() else ""
    lines = old.splitlines()
    ignores_everything = lines[-1:] == ["*"]
    missing = [pattern for pattern in patterns if pattern not in lines]
    if ignores_everything or not missing:
        return
    added = missing if _COMMENT in lines else [_COMMENT, *missing]
    separator = "\n" if old and not old.endswith("\n") else ""
    with open(path, "ab", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(os.fsencode(separator + "".join(f"{line}\n" for line in added)))
        file.flush()
        os.fsync(file)  # its name is synced with those of the files that it covers
