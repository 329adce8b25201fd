"""What the reader of each format gives."""

from collections.abc import Iterable
from typing import Any, NamedTuple


class Record(NamedTuple):
    place: str  # such as "line 3"
    value: Any
    name: str | None = None  # its key, where the file is a map of records
    row_numbers: dict[str, int] | None = None  # the columns that were left out, as they only number the rows


def numbered(noun: str, values: Iterable[Any]) -> list[Record]:
    return [Record(f"{noun} {number}", value) for number, value in enumerate(values, 1)]
