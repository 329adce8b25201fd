"""Which of a folder's entries are storage's own. It leaves alone any other, such as a spare copy."""

import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

GROUP = r"group-[0-9]+"
SEGMENT = r"log-[0-9]{16}"
SET_ASIDE_LOG = rf"damaged-(snapshot|{SEGMENT})"
BODIES = r"bodies-[0-9]{12}"
HISTORY_FILE = rf"history\.sqlite(-wal)?|{BODIES}"
DAMAGED = r"\.damaged(-[0-9]+)?"  # after the name of a history's folder,
DIFFERED = r"\.differed-[0-9]+"  # and likewise
HISTORY = rf"shard-[0-9]+({DAMAGED}|{DIFFERED}|\.incoming)?"


def own(names: Iterable[str], pattern: str) -> list[str]:
    return sorted(filter(re.compile(pattern).fullmatch, names))


def paths_in(folder: Path, pattern: str) -> list[Path]:
    """There are none if the folder is gone."""
    with suppress(FileNotFoundError, NotADirectoryError):
        return [folder / name for name in own((path.name for path in folder.iterdir()), pattern)]
    return []


def beside(history: Path, suffix: str) -> list[Path]:
    """The folders that this history has set aside under such a suffix."""
    return paths_in(history.parent, re.escape(history.name) + suffix)
