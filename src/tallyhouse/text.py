"""Plain text for people. Workers and users wrote some of it, so none of it may steer a terminal."""

from collections.abc import Iterable, Sequence
from datetime import UTC, datetime


def printable(text: str) -> str:
    return text if text.isprintable() else "".join(c if c.isprintable() else repr(c)[1:-1] for c in text)


def columns(rows: Iterable[Sequence[object]]) -> str:
    """An aligned table. A column that holds numbers is set to the right."""
    table = list(rows)
    aligned = []
    for column in zip(*table, strict=True):
        cells = [printable(f"{cell:,}" if type(cell) is int else str(cell)) for cell in column]
        align = str.rjust if all(type(cell) is int for cell in column[1:]) else str.ljust
        width = max(map(len, cells))
        aligned.append([align(cell, width) for cell in cells])
    return "\n".join("  ".join(row).rstrip() for row in zip(*aligned, strict=True))


def counted(count: float, noun: str) -> str:
    return f"{count:,.15g} {noun}{'' if count == 1 else 's'}"


def utc(unix_time: float) -> str:
    return f"{datetime.fromtimestamp(unix_time, UTC):%Y-%m-%d %H:%M:%S} UTC"


def size(count_bytes: float) -> str:
    for unit in "B", "KiB", "MiB", "GiB":
        if count_bytes < 1024:
            return f"{count_bytes:.4g} {unit}"
        count_bytes /= 1024
    return f"{count_bytes:,.4g} TiB"
