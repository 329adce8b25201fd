"""Reads a JSON Lines or CSV file of inputs. All of it is checked before any of it is submitted."""

import csv
import hashlib
import io
import re
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import click
import msgspec

from tallyhouse import values
from tallyhouse.config.files import read_text
from tallyhouse.errors import Invalid
from tallyhouse.model.job import check_name, encode_input

DELIMITERS = ",;\t|"

file_argument = click.argument(
    "file", type=click.Path(), callback=lambda _, __, name: Path("/dev/stdin" if name == "-" else name)
)


class Input(NamedTuple):
    line: int
    key: str
    value: Any


def json_lines(path: Path) -> Iterator[tuple[int, Any]]:
    """Each value with its line's number."""
    for number, line in enumerate(read_text(path).split("\n"), 1):
        try:
            if line.strip():
                yield number, msgspec.json.decode(line)
        except (msgspec.DecodeError, RecursionError) as error:
            place = re.search(r"byte (\d+)", str(error))
            found = line.encode()[int(place[1]) if place else 0 :].decode(errors="replace")
            raise Invalid(
                f"{path}, line {number}: {error}, at {found[:30]!r}. Each line must be one whole JSON value: "
                "no comments, NaN or Infinity, and no value spread over several lines"
            ) from None


def json_records(path: Path) -> list[tuple[int, Any]]:
    records = list(json_lines(path))
    match records:
        case [(_, [dict(), *_])]:
            raise Invalid(
                f"{path} is one JSON array; put each item on a line of its own, as jq -c '.[]' does"
            )
    return records


def csv_records(path: Path, delimiter: str | None) -> Iterator[tuple[int, dict[str, str]]]:
    """Each row as a dict by the header's names. Cells stay text, as only the handler knows their types."""
    rows = _csv_rows(path, delimiter)
    start, header = next(rows, (0, []))
    names = [name.strip() for name in header]
    if twice := [name for name, count in Counter(names).items() if name and count > 1]:
        raise Invalid(f"{path}, line {start}: two columns are named {twice[0]!r}; rename one")
    width = len("".join("x" if name else " " for name in names).rstrip())
    for number, cells in rows:
        stray = any(cell.strip() for at, cell in enumerate(cells) if at >= width or not names[at])
        if stray or len(cells) < width:
            raise Invalid(
                f"{path}, line {number}: its {len(cells)} cells do not fit the header on line {start} "
                f"({header!r:.100}). The first row must name every column; check quotes and --delimiter"
            )
        if cells == header:
            raise Invalid(f"{path}, line {number}: the header is repeated; remove it")
        yield number, {name: cell for name, cell in zip(names, cells, strict=False) if name}


def _csv_rows(path: Path, delimiter: str | None) -> Iterator[tuple[int, list[str]]]:
    text = read_text(path)
    first = text.lstrip("\n").partition("\n")[0]
    csv.field_size_limit(sys.maxsize)
    delimiter = delimiter or _delimiter(path, text, first)
    padded = f"{delimiter} " in first
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=padded, strict=True)
    number = 1
    try:
        for cells in reader:
            if any(map(str.strip, cells)) and not (number == 1 and first.startswith("sep=")):
                yield number, cells
            number = reader.line_num + 1
    except csv.Error as error:
        raise Invalid(f"{path}, line {number}: {error}; check its quotes") from None


def _delimiter(path: Path, text: str, first: str) -> str:
    """A title above a table would otherwise pass for the header of a single column."""
    delimiter = max(DELIMITERS, key=first.count)
    lines = [line for line in text.split("\n") if line.strip()][1:]
    for other in DELIMITERS if delimiter not in first else ():
        if 2 * sum(other in line and not line.startswith('"') for line in lines) > len(lines):
            raise Invalid(
                f"{path}: most lines have a {other!r}, but the first ({first!r:.60}) has none. Remove what "
                "is above the header or, if there is only one column, give a --delimiter that is not in it"
            )
    return delimiter


def keyed(
    path: Path, records: Iterable[tuple[int, Any]], key_field: str | None, input_field: str | None
) -> list[Input]:
    """Without a key field an input's key is its hash, so that editing the file repeats nothing else."""
    inputs: dict[str, Input] = {}
    copies: Counter[str] = Counter()
    for number, record in records:
        try:
            value = values.from_json(record if input_field is None else _field(record, input_field))
            data = encode_input(value)
            key = _hashed(data, copies) if key_field is None else _key(_field(record, key_field))
            if key in inputs:
                raise Invalid(f"key {key!r} is also on line {inputs[key].line}")
        except ValueError as error:
            raise Invalid(f"{path}, line {number}: {error}") from None
        inputs[key] = Input(number, key, value)
    if not inputs:
        raise Invalid(f"{path} has no inputs")
    return list(inputs.values())


def _hashed(data: bytes, copies: Counter[str]) -> str:
    key = hashlib.sha256(data).hexdigest()[:16]
    copies[key] += 1
    return key if copies[key] == 1 else f"{key}-{copies[key]}"


def _key(value: object) -> str:
    if type(value) not in (str, int):
        raise Invalid(f"a key must be text or a whole number, not {value!r:.40}")
    key = str(value).strip()
    check_name("a key", key)
    return key


def _field(record: Any, name: str) -> Any:
    if not isinstance(record, dict):
        raise Invalid(f"it is not an object, so it has no field {name!r}")
    if name not in record:
        raise Invalid(f"there is no field {name!r}, only {list(record)!r:.200}")
    return record[name]
